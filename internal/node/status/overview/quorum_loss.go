package overview

import (
	"time"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// connectionCheckInterval is how often a timeline checks that it has a quorum. Only two consecutive failures count,
	// because a new voter is not connected until its first polls are answered.
	connectionCheckInterval = time.Second
	// A node does not observe a loss of the quorum that ends within unobservedLossTime of its start, as it does if it restores the quorum.
	unobservedLossTime = 2 * connectionCheckInterval
	// reconnectionPeriod is how long after the return of a quorum the failures of the time without one are still recorded.
	reconnectionPeriod = 10 * time.Second
)

// quorumLoss is a time in which this node had no contact with a quorum, and so learned of no failure.
type quorumLoss struct {
	// startTime is that of the last successful check, and endTime that of the last failed one.
	startTime, endTime time.Duration
	// includesStart means that this node started without a quorum, which may have been lost earlier.
	includesStart bool
	isOngoing     bool
}

// connectionWatcher records the losses of the quorum.
type connectionWatcher struct {
	timeline *timeline
	control  Control
	// connectionTime is that of the last successful check, or of the start if hasConnected is false.
	connectionTime time.Duration
	hasConnected   bool
	failureCount   int
}

func (t *timeline) watchConnection(control Control) {
	watcher := &connectionWatcher{timeline: t, control: control, connectionTime: t.env.Clock.Now()}
	watcher.checkConnection()
}

func (w *connectionWatcher) checkConnection() {
	t, now := w.timeline, w.timeline.env.Clock.Now()
	t.env.Clock.AfterFunc(connectionCheckInterval, w.checkConnection)
	if isConnected := w.control.IsConnected(); isConnected || len(t.state.Voters()) == 0 {
		if t.lastLoss != nil {
			t.lastLoss.isOngoing = false
		}
		w.connectionTime, w.hasConnected, w.failureCount = now, w.hasConnected || isConnected, 0
		return
	}
	if w.failureCount++; w.failureCount == 2 {
		t.lastLoss = &quorumLoss{startTime: w.connectionTime, includesStart: !w.hasConnected, isOngoing: true}
	}
	if w.failureCount >= 2 {
		t.lastLoss.endTime = now
	}
	// An ordinary start takes a few checks to join, which is no event.
	if w.hasConnected && w.failureCount == 2 || !w.hasConnected && w.failureCount == int(reconnectionPeriod/connectionCheckInterval) {
		t.addEvent(kindDetached, t.env.Self).time = t.lastLoss.startTime
	}
}

// findRecentLoss returns the loss in which an event of the present time may have happened, or nil.
func (t *timeline) findRecentLoss() *quorumLoss {
	if t.lastLoss != nil && t.env.Clock.Now() < t.lastLoss.endTime+reconnectionPeriod {
		return t.lastLoss
	}
	return nil
}

func (l *quorumLoss) describeLoss() *furrowv1.QuorumLoss {
	return &furrowv1.QuorumLoss{DurationMs: uint64((l.endTime - l.startTime).Milliseconds()), IsPartial: l.includesStart || l.isOngoing}
}

// precedesOngoingLoss reports whether a sample is from before the present loss. No verdict would replace it if its node failed.
func (t *timeline) precedesOngoingLoss(sampleTime time.Duration) bool {
	return t.lastLoss != nil && t.lastLoss.isOngoing && sampleTime < t.lastLoss.startTime
}
