package ident

// Priority is the priority of a pipeline. The values are those of furrowv1.Priority, and are part of the wire format.
type Priority uint8

// The priorities.
const (
	PriorityNormal Priority = iota
	PriorityRealtime
	PriorityBulk
	// PriorityCount is the number of priorities.
	PriorityCount
)

// DecodePriority takes an unknown value for PriorityNormal.
func DecodePriority(value uint32) Priority {
	if value >= uint32(PriorityCount) {
		return PriorityNormal
	}
	return Priority(value)
}

// GetRank returns 0 for the priority that is served first, and PriorityCount-1 for the last.
func (p Priority) GetRank() int {
	return [PriorityCount]int{PriorityRealtime: 0, PriorityNormal: 1, PriorityBulk: 2}[p]
}

// Flow identifies the payloads of one task on the network, which shares each link among flows by priority, and then in turn.
// The zero value stands for messages that belong to no flow.
type Flow struct {
	Task     TaskID
	Priority Priority
	// IsDelivery separates deliveries from the writes of the log, so that a reference to a committed entry waits for no later one.
	IsDelivery bool
}
