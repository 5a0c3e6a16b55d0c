package epaxos

import "slices"

// prefixSet is a set of instances: for each coordinator, all of its instances through an index. A dependency on an
// instance thus implies one on each earlier instance of that coordinator, conflicting or not, in every rule.
type prefixSet []uint64

func (s prefixSet) contains(id InstanceID) bool { return id.Index <= s[id.Coordinator] }

func (s prefixSet) containsAll(other prefixSet) bool {
	for coordinator, index := range other {
		if index > s[coordinator] {
			return false
		}
	}
	return true
}

func (s prefixSet) add(id InstanceID) { s[id.Coordinator] = max(s[id.Coordinator], id.Index) }

func (s prefixSet) addAll(other prefixSet) {
	for coordinator, index := range other {
		s[coordinator] = max(s[coordinator], index)
	}
}

func (s prefixSet) addSparse(other sparsePrefixSet) {
	for _, id := range other {
		s.add(id)
	}
}

// sparsePrefixSet is a prefixSet as the last instance of each coordinator that has any. Most keys have only one.
type sparsePrefixSet []InstanceID

func (s sparsePrefixSet) add(id InstanceID) sparsePrefixSet {
	index := slices.IndexFunc(s, func(last InstanceID) bool { return last.Coordinator == id.Coordinator })
	if index < 0 {
		return append(s, id)
	}
	s[index].Index = max(s[index].Index, id.Index)
	return s
}

// conflictIndex finds the known instances that conflict with a command. It never forgets an instance, even if the
// instance is aborted: recovery relies on a voter reporting every conflict that it has ever seen.
type conflictIndex struct {
	readers, writers map[uint64]sparsePrefixSet
	// universal holds the instances that conflict with every command: Nop and Reconfigure.
	universal prefixSet
	all       prefixSet
}

func newConflictIndex(voterCount int) *conflictIndex {
	return &conflictIndex{
		readers:   map[uint64]sparsePrefixSet{},
		writers:   map[uint64]sparsePrefixSet{},
		universal: make(prefixSet, voterCount),
		all:       make(prefixSet, voterCount),
	}
}

func (c *conflictIndex) addUniversal(id InstanceID) {
	c.all.add(id)
	c.universal.add(id)
}

func (c *conflictIndex) addCommand(id InstanceID, command Command) {
	if command.IsReconfigure() {
		c.addUniversal(id)
		return
	}
	c.all.add(id)
	c.addKeys(c.readers, command.Reads, id)
	c.addKeys(c.writers, command.Writes, id)
}

func (c *conflictIndex) addKeys(instancesByKey map[uint64]sparsePrefixSet, keys []uint64, id InstanceID) {
	for _, key := range keys {
		instancesByKey[key] = instancesByKey[key].add(id)
	}
}

// findConflicts returns a new set that contains every indexed instance that conflicts with command.
func (c *conflictIndex) findConflicts(command Command) prefixSet {
	if command.IsReconfigure() {
		return slices.Clone(c.all)
	}
	conflicts := slices.Clone(c.universal)
	for _, key := range command.Reads {
		conflicts.addSparse(c.writers[key])
	}
	for _, key := range command.Writes {
		conflicts.addSparse(c.writers[key])
		conflicts.addSparse(c.readers[key])
	}
	return conflicts
}

// newConflictPredicate returns a function that reports whether its argument conflicts with command.
func newConflictPredicate(command Command) func(Command) bool {
	isWrittenByKey := make(map[uint64]bool, len(command.Reads)+len(command.Writes))
	for _, key := range command.Reads {
		isWrittenByKey[key] = false
	}
	for _, key := range command.Writes {
		isWrittenByKey[key] = true
	}
	isWritten := func(key uint64) bool { return isWrittenByKey[key] }
	isAccessed := func(key uint64) bool {
		_, found := isWrittenByKey[key]
		return found
	}
	return func(other Command) bool {
		return command.IsReconfigure() || other.IsReconfigure() ||
			slices.ContainsFunc(other.Reads, isWritten) || slices.ContainsFunc(other.Writes, isAccessed)
	}
}
