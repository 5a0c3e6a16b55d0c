package epaxos

import (
	"cmp"
	"slices"
)

// takeExecutable returns the strongly connected components of the dependency graph whose transitive dependencies are
// all committed, in execution order, and marks their instances as executed.
func takeExecutable(log *instanceLog) [][]*instance {
	search := componentSearch{log: log, stackIndexes: map[*instance]int{}, blocked: map[*instance]bool{}}
	for coordinator := range log.known {
		// An instance beyond the window means that this voter lags. It can wait until the window reaches it.
		for index := log.executed[coordinator] + 1; index <= log.executed[coordinator]+proposalWindow; index++ {
			if root := log.findCommitted(InstanceID{coordinator, index}); root != nil && !root.isExecuted {
				search.visitRoot(root)
			}
		}
	}
	return search.components
}

// componentSearch is Tarjan's algorithm, which yields each component after all those on which it depends.
type componentSearch struct {
	log          *instanceLog
	stack        []*instance
	stackIndexes map[*instance]int
	// blocked holds the instances that depend transitively on an uncommitted one.
	blocked    map[*instance]bool
	components [][]*instance
}

func (s *componentSearch) visitRoot(root *instance) {
	s.visitInstance(root)
	// Whatever remains on the stack has a path to the instance at which the search stopped.
	for _, remaining := range s.stack {
		s.blocked[remaining] = true
	}
	s.stack = nil
	clear(s.stackIndexes)
}

// visitInstance returns the lowest stack index that current reaches. It stops at the first uncommitted dependency, which
// is passed as nil.
func (s *componentSearch) visitInstance(current *instance) (lowLink int, isExecutable bool) {
	if current == nil || s.blocked[current] {
		return 0, false
	}
	if current.isExecuted {
		return len(s.stack), true
	}
	if stackIndex, isOnStack := s.stackIndexes[current]; isOnStack {
		return stackIndex, true
	}
	stackIndex := len(s.stack)
	s.stack = append(s.stack, current)
	s.stackIndexes[current] = stackIndex

	lowLink = stackIndex
	for coordinator, last := range current.value.dependencies {
		for index := s.log.executed[coordinator] + 1; index <= last; index++ {
			link, isExecutable := s.visitInstance(s.log.findCommitted(InstanceID{coordinator, index}))
			if !isExecutable {
				return 0, false
			}
			lowLink = min(lowLink, link)
		}
	}
	if lowLink == stackIndex {
		s.popComponent(stackIndex)
	}
	return lowLink, true
}

func (s *componentSearch) popComponent(stackIndex int) {
	component := slices.SortedFunc(slices.Values(s.stack[stackIndex:]), compareWithinComponent)
	s.stack = s.stack[:stackIndex]
	for _, member := range component {
		s.log.markExecuted(member)
	}
	s.components = append(s.components, component)
}

// compareWithinComponent orders by ID, but puts a Reconfigure last so that it discards none of the other commands.
func compareWithinComponent(a, b *instance) int {
	switch {
	case a.isBarrier() == b.isBarrier():
		return cmp.Or(cmp.Compare(a.id.Index, b.id.Index), cmp.Compare(a.id.Coordinator, b.id.Coordinator))
	case a.isBarrier():
		return 1
	default:
		return -1
	}
}
