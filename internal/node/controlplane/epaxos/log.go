package epaxos

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// proposalWindow bounds a coordinator's unexecuted instances: it proposes index i+proposalWindow only after it has
// executed its instances through i. This bounds dependency cycles, and tells a restarted coordinator which indexes its
// earlier incarnations may have used. All voters must therefore use the same value.
const proposalWindow = 16

// instanceLog holds the instances of one configuration, in memory and in the store. It never calls Sync.
type instanceLog struct {
	store     platform.Store
	epoch     uint64
	instances map[InstanceID]*instance
	conflicts *conflictIndex
	// known holds the instances known to be in use. Each of them commits eventually, if only as Nop.
	known prefixSet
	// committed and executed are the longest prefixes without a gap. Later instances may be committed or executed too.
	committed, executed prefixSet
	reconfigures        []*instance
	commandBytes        int64
}

// loadInstanceLog returns the stored instances of config, none of them executed.
func loadInstanceLog(store platform.Store, config Config) *instanceLog {
	voterCount := len(config.Voters)
	log := &instanceLog{
		store:     store,
		epoch:     config.Epoch,
		instances: map[InstanceID]*instance{},
		conflicts: newConflictIndex(voterCount),
		known:     make(prefixSet, voterCount),
		committed: make(prefixSet, voterCount),
		executed:  make(prefixSet, voterCount),
	}
	for coordinator := range voterCount {
		for _, index := range store.ListIndexes(newStream(streamCommands, config.Epoch, coordinator)) {
			id := InstanceID{coordinator, index}
			log.setCommand(log.getOrCreate(id), log.readCommand(id))
		}
		records := newStream(streamRecords, config.Epoch, coordinator)
		for _, index := range store.ListIndexes(records) {
			loaded := log.getOrCreate(InstanceID{coordinator, index})
			loaded.record = decodeRecord(readMessage[epaxospb.Record](store, records, index))
			log.indexRecord(loaded)
		}
	}
	return log
}

func (l *instanceLog) getOrCreate(id InstanceID) *instance {
	if l.instances[id] == nil {
		l.instances[id] = &instance{id: id}
		l.known.add(id)
	}
	return l.instances[id]
}

// findCommitted returns nil unless the instance is committed.
func (l *instanceLog) findCommitted(id InstanceID) *instance {
	if found := l.instances[id]; found != nil && found.isCommitted() {
		return found
	}
	return nil
}

// saveCommand sets and writes the command of target, unless it is already known or encoded is nil.
func (l *instanceLog) saveCommand(target *instance, encoded *epaxospb.Command) {
	if target.command != nil || encoded == nil {
		return
	}
	l.writeCommand(target.id, encoded)
	l.setCommand(target, encoded)
}

func (l *instanceLog) setCommand(target *instance, encoded *epaxospb.Command) {
	command := decodeCommand(encoded)
	target.command = &command
	l.commandBytes += int64(encoded.SizeVT())
	if command.IsReconfigure() {
		l.reconfigures = append(l.reconfigures, target)
	}
}

// saveRecord writes the changed record of target.
func (l *instanceLog) saveRecord(target *instance) {
	target.assertInvariants()
	if target.value.dependencies != nil && target.command == nil {
		panic(fmt.Sprintf("epaxos: instance %v of epoch %d has a value but no command", target.id, l.epoch))
	}
	stream := newStream(streamRecords, l.epoch, target.id.Coordinator)
	l.store.Put(stream, target.id.Index, platform.Encode(target.encode()))
	l.indexRecord(target)
}

func (l *instanceLog) indexRecord(target *instance) {
	l.known.addAll(target.value.dependencies)
	if target.value.isNop {
		l.conflicts.addUniversal(target.id)
	}
	// A command is indexed with the first record that refers to it, so that it does not conflict with itself.
	if !target.isIndexed && (target.initialDependencies != nil || target.value.dependencies != nil) {
		target.isIndexed = true
		l.conflicts.addCommand(target.id, *target.command)
	}
	l.extendPrefix(l.committed, target.id.Coordinator, (*instance).isCommitted)
}

func (l *instanceLog) markExecuted(target *instance) {
	target.isExecuted = true
	l.extendPrefix(l.executed, target.id.Coordinator, func(next *instance) bool { return next.isExecuted })
}

func (l *instanceLog) extendPrefix(prefix prefixSet, coordinator int, isIncluded func(*instance) bool) {
	for {
		next := l.instances[InstanceID{coordinator, prefix[coordinator] + 1}]
		if next == nil || !isIncluded(next) {
			return
		}
		prefix[coordinator]++
	}
}

// listUncommitted returns the known, uncommitted instances in the first proposalWindow after each committed prefix.
// If a later one has been proposed, the first is already committed elsewhere, and so the window advances.
func (l *instanceLog) listUncommitted() []*instance {
	var uncommitted []*instance
	for coordinator, last := range l.committed {
		for index := last + 1; index <= min(l.known[coordinator], last+proposalWindow); index++ {
			if candidate := l.getOrCreate(InstanceID{coordinator, index}); !candidate.isCommitted() {
				uncommitted = append(uncommitted, candidate)
			}
		}
	}
	return uncommitted
}

// listUnorderedConflicts returns the instances that would violate visibility if they kept their dependencies and
// target committed with the given ones.
func (l *instanceLog) listUnorderedConflicts(target *instance, dependencies prefixSet) []*instance {
	isConflicting := newConflictPredicate(*target.command)
	var conflicts []*instance
	for coordinator, last := range dependencies {
		for index := last + 1; index <= l.known[coordinator]; index++ {
			other := l.instances[InstanceID{coordinator, index}]
			if other != nil && other != target && other.mayOmit(target.id) && isConflicting(*other.command) {
				conflicts = append(conflicts, other)
			}
		}
	}
	return conflicts
}

func (l *instanceLog) hasBarrier() bool {
	return slices.ContainsFunc(l.reconfigures, (*instance).isBarrier)
}
