package steplog

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

// watermarkTable is the fold of the Watermarks of all steps. Package watermark gives them their meaning.
type watermarkTable struct {
	inputs map[string]*steplogpb.WatermarkInput
	// closedTimes is sorted, and never modified in place.
	closedTimes []*steplogpb.ClosedTime
}

func (t *watermarkTable) apply(changes *steplogpb.Watermarks) {
	if changes == nil {
		return
	}
	if t.inputs == nil || changes.ReplacesInputs {
		t.inputs = map[string]*steplogpb.WatermarkInput{}
	}
	for _, input := range changes.Inputs {
		t.inputs[input.Name] = input
	}
	if len(changes.ClosedTimes) > 0 {
		comparePartitions := func(a, b *steplogpb.ClosedTime) int {
			return cmp.Or(cmp.Compare(a.Parallelism, b.Parallelism), cmp.Compare(a.Partition, b.Partition))
		}
		merged := slices.Concat(t.closedTimes, changes.ClosedTimes)
		slices.SortFunc(merged, func(a, b *steplogpb.ClosedTime) int {
			return cmp.Or(comparePartitions(a, b), cmp.Compare(b.UnixNanoseconds, a.UnixNanoseconds))
		})
		t.closedTimes = slices.CompactFunc(merged, func(a, b *steplogpb.ClosedTime) bool { return comparePartitions(a, b) == 0 })
	}
}

// removeImported removes the closed times of an earlier import.
func (t *watermarkTable) removeImported() {
	t.closedTimes = slices.DeleteFunc(slices.Clone(t.closedTimes), (*steplogpb.ClosedTime).GetIsImported)
}

// GetWatermarks returns the last logged value of each input, and the latest closed time of each partition. It is nil if there are none.
func (s *State) GetWatermarks() *steplogpb.Watermarks {
	if len(s.watermarks.inputs)+len(s.watermarks.closedTimes) == 0 {
		return nil
	}
	return &steplogpb.Watermarks{Inputs: platform.ListSortedValues(s.watermarks.inputs), ClosedTimes: s.watermarks.closedTimes}
}
