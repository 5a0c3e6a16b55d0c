package statefile

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const closedTimeFormat = "furrow.closed/%d/%d/%d"

// ClosedTime is the event time up to which a window or a join has closed the keys of one partition. It is exported as the name
// of an entry of the key "", and an import gives it to every partition. Any other stage may use such a name for its own entries.
type ClosedTime struct {
	Parallelism, Partition uint32
	UnixNanoseconds        int64
}

// Encode returns the entry of c.
func (c ClosedTime) Encode() *furrowv1.StateEntry {
	return &furrowv1.StateEntry{Name: fmt.Appendf(nil, closedTimeFormat, c.Parallelism, c.Partition, c.UnixNanoseconds)}
}

// DecodeClosedTime reports false unless entry is a result of Encode.
func DecodeClosedTime(entry *furrowv1.StateEntry) (c ClosedTime, found bool) {
	if len(entry.GetKey()) > 0 {
		return c, false
	}
	_, err := fmt.Sscanf(string(entry.GetName()), closedTimeFormat, &c.Parallelism, &c.Partition, &c.UnixNanoseconds)
	return c, err == nil && c.Partition < c.Parallelism && c.Parallelism <= ident.MaxParallelism
}
