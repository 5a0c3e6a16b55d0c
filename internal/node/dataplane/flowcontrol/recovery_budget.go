package flowcontrol

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
)

// RecoveryPriority orders the transfers of recovery data to a node, most urgent first.
type RecoveryPriority uint8

const (
	// PriorityTakeover is the log and the inputs for which a new owner waits.
	PriorityTakeover RecoveryPriority = iota
	// PriorityRepair is a copy of entries that have fewer than three live replicas.
	PriorityRepair
	// PriorityCatchUp is the inputs that a standby replays to become hot.
	PriorityCatchUp
	// PriorityMove is a copy of entries that have three live replicas.
	PriorityMove
)

const (
	// recoveryWindowTime is the latency, queue included, at which the window of copies on a full link stops growing.
	recoveryWindowTime = 75 * time.Millisecond
	// A window holds at least minRecoveryWindowBytes, and one round trip at minRecoveryBytesPerSecond. On a slower link, it
	// holds what that carries in one round trip and recoveryWindowTime.
	minRecoveryWindowBytes    = 96 << 10
	minRecoveryBytesPerSecond = 1 << 20
)

// RecoveryWindow bounds the copies in flight on one link by what the link has delivered in about recoveryWindowTime.
// Reacting to congestion is left to the transport. The zero value has delivered nothing.
type RecoveryWindow struct {
	deliveredBytes float64
	updateTime     time.Duration
}

// RecordDelivery adds byteCount, which may be 0, and returns the size of the window.
func (w *RecoveryWindow) RecordDelivery(byteCount int, linkBytesPerSecond int64, roundTripTime, now time.Duration) (windowBytes int) {
	w.deliveredBytes = w.deliveredBytes/(1+float64(now-w.updateTime)/float64(recoveryWindowTime)) + float64(byteCount)
	w.updateTime = now
	roundTripTime = min(roundTripTime, time.Second)
	initialBytes := max(minRecoveryWindowBytes, roundTripTime.Seconds()*minRecoveryBytesPerSecond)
	return int(max(1, w.deliveredBytes, min(initialBytes, (roundTripTime+recoveryWindowTime).Seconds()*float64(linkBytesPerSecond))))
}

// RecoveryBudget divides the recovery window of one node's downlink equally among the transfers of the most urgent
// priority. Only the receiver knows all of them. The zero value has no transfers.
type RecoveryBudget struct{ transfers []recoveryTransfer }

type recoveryTransfer struct {
	task     ident.TaskID
	priority RecoveryPriority
	deadline time.Duration
}

// RecordTransfer counts a transfer as active until deadline. task distinguishes those of one priority.
func (b *RecoveryBudget) RecordTransfer(task ident.TaskID, priority RecoveryPriority, now, deadline time.Duration) {
	b.transfers = slices.DeleteFunc(b.transfers, func(active recoveryTransfer) bool {
		return now >= active.deadline || active.task == task && active.priority == priority
	})
	b.transfers = append(b.transfers, recoveryTransfer{task: task, priority: priority, deadline: deadline})
}

// IsPreempted reports whether a transfer more urgent than priority is active.
func (b *RecoveryBudget) IsPreempted(priority RecoveryPriority, now time.Duration) bool {
	return slices.ContainsFunc(b.transfers, func(active recoveryTransfer) bool { return active.priority < priority && now < active.deadline })
}

// ComputeShare returns the part of windowBytes that one transfer of priority may have in flight.
func (b *RecoveryBudget) ComputeShare(priority RecoveryPriority, windowBytes int, now time.Duration) int {
	if b.IsPreempted(priority, now) {
		return 0
	}
	count := 0
	for _, active := range b.transfers {
		if active.priority == priority && now < active.deadline {
			count++
		}
	}
	return windowBytes / max(count, 1)
}
