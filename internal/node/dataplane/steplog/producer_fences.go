package steplog

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// Beyond maxProducerFences, all but the newest minProducerFences are evicted. A fence is needed only while requests of
// the runs that it has ended can still arrive.
const (
	maxProducerFences = 4096
	minProducerFences = 3072
)

// fenceTable holds, by producer name, which runs may no longer publish.
type fenceTable struct {
	byName                map[string]*steplogpb.ProducerFence
	maxEvictedIncarnation uint64
}

func (t *fenceTable) raiseFences(fences []*steplogpb.ProducerFence) {
	for _, fence := range fences {
		previous := t.byName[fence.Name]
		t.byName[fence.Name] = &steplogpb.ProducerFence{
			Name: fence.Name, MinRunId: max(fence.MinRunId, previous.GetMinRunId()), MaxDeletedRunId: max(fence.MaxDeletedRunId, previous.GetMaxDeletedRunId()),
		}
	}
	if len(t.byName) <= maxProducerFences {
		return
	}
	oldestFirst := platform.ListSortedValues(t.byName)
	slices.SortStableFunc(oldestFirst, func(a, b *steplogpb.ProducerFence) int {
		return cmp.Compare(max(a.MinRunId, a.MaxDeletedRunId), max(b.MinRunId, b.MaxDeletedRunId))
	})
	for _, fence := range oldestFirst[:len(oldestFirst)-minProducerFences] {
		t.maxEvictedIncarnation = max(t.maxEvictedIncarnation, fence.MaxDeletedRunId)
		delete(t.byName, fence.Name)
	}
}

// GetProducerFence returns the fence of the named producer, or nil.
func (s *State) GetProducerFence(name string) *steplogpb.ProducerFence {
	return s.producers.fences.byName[name]
}

// GetNextIncarnation returns the incarnation for the first message of the named producer. It exceeds those before the
// producer's deletions, and is the same if that message is sent again after a failover.
func (s *State) GetNextIncarnation(name string) uint64 {
	return cmp.Or(s.GetProducerFence(name).GetMaxDeletedRunId(), s.producers.fences.maxEvictedIncarnation)
}
