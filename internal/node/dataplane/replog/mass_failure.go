package replog

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	// A mass failure is that of minMassFailureCount nodes, and one in nodesPerMassFailure, within one failure timeout of each other.
	minMassFailureCount = 3
	nodesPerMassFailure = 50
	// Its failovers have the links to themselves for massFailoverReplyCount reply timeouts, and at most maxMassFailoverTimeoutCount
	// failure timeouts.
	massFailoverReplyCount      = 10
	maxMassFailoverTimeoutCount = 3
	// On a mesh they share a few cells, and take longer.
	meshMassFailoverTimeoutCount = 6
)

// massFailureDetector lets takeovers precede copies where all nodes share the links. A node's own recovery budget cannot do
// that, because it counts only the transfers to that node.
type massFailureDetector struct {
	env platform.Env
	// failureTimes holds the recent verdicts, oldest first.
	failureTimes []time.Duration
	// endTime is when the failovers of the last mass failure have had their time.
	endTime time.Duration
	// nextWriteTime is when sendPacedRepair may send again.
	nextWriteTime time.Duration
	isMesh        bool
}

// recordFailure never extends endTime, and leaves as much time between two periods, so that no repair is slowed for long.
func (d *massFailureDetector) recordFailure(nodeCount int, isMesh bool) {
	now, timeout := d.env.Clock.Now(), getFailureTimeout(d.env)
	d.failureTimes = append(slices.DeleteFunc(d.failureTimes, func(earlier time.Duration) bool { return now-earlier > timeout }), now)
	duration := min(massFailoverReplyCount*computeReplyTimeout(d.env, ""), maxMassFailoverTimeoutCount*timeout, maxTransferAllowance)
	if isMesh {
		duration = meshMassFailoverTimeoutCount * timeout
	}
	if len(d.failureTimes) >= max(minMassFailureCount, nodeCount/nodesPerMassFailure) && (d.endTime == 0 || now >= d.endTime+duration) {
		d.endTime, d.isMesh = now+duration, isMesh
	}
}

// getPacingEnd leaves time for the planned changes of followers, which make some repairs unnecessary.
func (d *massFailureDetector) getPacingEnd() time.Duration {
	return d.endTime + min(2*computeReplyTimeout(d.env, ""), getFailureTimeout(d.env))
}

// isPacingRepairs exempts a log with one copy, except on a mesh: there the lost cell had two copies of every log that is failing over.
func (d *massFailureDetector) isPacingRepairs(copyCount int) bool {
	return (copyCount > 1 || d.isMesh) && d.endTime != 0 && d.env.Clock.Now() < d.getPacingEnd()
}

// sendPacedRepair sends one write of this node per failure timeout. The least window, one per round trip on every node, would fill a cell.
func (d *massFailureDetector) sendPacedRepair(log *Log) {
	if previousBytes := log.countRepairBytes(); d.env.Clock.Now() >= d.nextWriteTime {
		if log.sendRepair(1); log.countRepairBytes() > previousBytes {
			d.nextWriteTime = d.env.Clock.Now() + getFailureTimeout(d.env)
		}
	}
	if now := d.env.Clock.Now(); now < d.nextWriteTime {
		log.alarm.FireWithin(min(d.nextWriteTime, d.getPacingEnd()) - now)
	}
}
