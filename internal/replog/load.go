package replog

import (
	"time"

	"furrow.example/furrow/internal/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	loadInterval = 5 * time.Second
	// loadChangeFactor is the ratio to the recorded load from which a measurement is worth a consensus command.
	loadChangeFactor = 1.6
	// The rate of a stall or a catch-up is reported only after maxStalledCount measurements. A backlog needs the placement
	// and the share of the link that the usual rate gives it.
	maxStalledCount = 60
	// A measurement lasts one interval for each retainedBytesPerInterval of the log. A large checkpoint would otherwise
	// look like a high rate, and cause the move of the very task that is most expensive to move.
	retainedBytesPerInterval = 1 << 20
)

type loadSample struct {
	isSet          bool
	committedBytes int64
	intervalCount  int64
	stalledCount   int
}

// startLoadReporter keeps the rates of this node's logs in the control state, so that placement can balance the radios.
func startLoadReporter(env platform.Env, control Control, listLogs func() []*Log) {
	var alarm *platform.Alarm
	alarm = platform.NewAlarm(env.Clock, func() {
		alarm.Reset(loadInterval)
		var operations []controlstate.Operation
		for _, log := range listLogs() {
			if operation, hasChanged := log.measureLoad(); hasChanged {
				operations = append(operations, operation)
			}
		}
		if len(operations) > 0 {
			control.Propose(0, operations, loadInterval/2, func([]error, error) {}) // The next interval is the retry.
		}
	})
	alarm.Reset(time.Duration(env.Random.Int64N(int64(loadInterval))))
}

// measureLoad ends one interval. The time before the first full interval is skipped, because a new owner commits a backlog.
// So is the time on a filling disk, where the rate follows the free space and not the demand.
func (l *Log) measureLoad() (operation controlstate.SetLoad, hasChanged bool) {
	l.loadSample.intervalCount++
	previous := l.loadSample
	if previous.isSet && previous.intervalCount < l.RetainedBytes()/retainedBytesPerInterval && !l.IsDiskPressured() {
		return operation, false
	}
	l.loadSample = loadSample{isSet: l.phase == phaseOpen && !l.IsDiskPressured(), committedBytes: l.committedBytes}
	record, found := l.service.control.State().Task(l.task)
	if !found || !previous.isSet || !l.loadSample.isSet {
		return operation, false
	}
	recorded := float64(record.Load())
	measured := float64(l.committedBytes-previous.committedBytes) / 1024 / loadInterval.Seconds() / float64(previous.intervalCount)
	measured = min(max(measured, controlstate.MinLoad), controlstate.MaxLoad)
	isCatchingUp := recorded > controlstate.MinLoad && l.capacity.backlog.hasBacklog(l.env.Clock.Now())
	if (measured < recorded/4 || isCatchingUp) && previous.stalledCount < maxStalledCount {
		l.loadSample.stalledCount = previous.stalledCount + 1
		return operation, false
	}
	// One interval may hold a burst or a checkpoint, so the record moves only part of the way.
	operation = controlstate.SetLoad{Task: l.task, Epoch: l.epoch, KiBPerSecond: uint32((2*measured + recorded) / 3)}
	return operation, max(measured, recorded) > loadChangeFactor*min(measured, recorded)+controlstate.MinLoad
}
