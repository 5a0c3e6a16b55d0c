package measure

import (
	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// The events in this file are the fault log: what the coordinator did, as records of the history.

// MeasurementStarted is recorded at the end of warmup.
type MeasurementStarted struct{}

// Fault is a scheduled fault or a leave. Its identity is its address, and it is immutable.
type Fault struct {
	// Index is the fault's index in the scenario file, or LeaveIndex.
	Index  int
	Action scenario.Action
	Return scenario.Return
	Nodes  []string
	// Pipelines is set for an action that targets pipelines.
	Pipelines []int
}

// LeaveIndex is the Index of a Fault that churn caused.
const LeaveIndex = -1

// FaultStarted is recorded before a fault is injected.
type FaultStarted struct{ Fault *Fault }

// FaultEnded is recorded before a fault is removed.
type FaultEnded struct{ Fault *Fault }

// NodeAdded is recorded before the first process of the Record's Node starts.
type NodeAdded struct{ Zone string }

// NodeLost is recorded before the Record's Node becomes silent, or is separated from the side with the most voters.
type NodeLost struct {
	Cause *Fault
	// HasNotice means that the node was drained of all its tasks first.
	HasNotice bool
	// ProbedTasks are the tasks to which a probe is published as soon as the node is lost.
	ProbedTasks []checker.EndpointID
}

// NodeReturned ends the period that NodeLost began.
type NodeReturned struct{ IsDiskAltered bool }

// FleetChanged follows each group of simultaneous NodeLost and NodeReturned records.
type FleetChanged struct{ HasQuorum bool }
