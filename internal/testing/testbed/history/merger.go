package history

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/checker"
)

// clockErrorMargin exceeds the error of the clock offset between two machines.
const clockErrorMargin = 50 * time.Millisecond

// Merger orders the records of all machines by time, so that each record follows its causes.
//
// A record is readable before any of its effects happens. So once every machine has been read after time t, the
// causes of all records up to t have arrived.
type Merger struct {
	watermarks []time.Duration
	pending    []checker.Record
	// lastTimes keeps the records of one source in order when a clock or its estimated offset steps back.
	lastTimes map[source]time.Duration
	released  time.Duration
}

type source struct {
	machine int
	node    string
}

// NewMerger returns a Merger for the records of machineCount machines.
func NewMerger(machineCount int) *Merger {
	return &Merger{watermarks: make([]time.Duration, machineCount), lastTimes: map[source]time.Duration{}}
}

// AddBatch adds records of a machine. With the earlier batches, they include all that were readable at watermark.
func (m *Merger) AddBatch(machine int, records []checker.Record, watermark time.Duration) {
	for _, record := range records {
		key := source{machine, record.Node}
		record.Time = max(record.Time, m.lastTimes[key])
		m.lastTimes[key] = record.Time
		m.Add(record)
	}
	m.watermarks[machine] = watermark
}

// Add adds one record. If its writer was descheduled for so long that later records have been released, it gets the
// time of those.
func (m *Merger) Add(record checker.Record) {
	record.Time = max(record.Time, m.released)
	m.pending = append(m.pending, record)
}

// Release removes and returns, in order, the records up to the returned time. No earlier record will follow.
func (m *Merger) Release() ([]checker.Record, time.Duration) {
	m.released = max(m.released, slices.Min(m.watermarks)-clockErrorMargin)
	var ready []checker.Record
	m.pending = slices.DeleteFunc(m.pending, func(record checker.Record) bool {
		if record.Time <= m.released {
			ready = append(ready, record)
		}
		return record.Time <= m.released
	})
	slices.SortStableFunc(ready, func(a, b checker.Record) int { return cmp.Compare(a.Time, b.Time) })
	return ready, m.released
}
