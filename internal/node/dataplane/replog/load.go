package replog

import (
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/platform"
)

const loadInterval = 5 * time.Second

// loadMeter is the estimator of a log, and the interval that is being measured.
type loadMeter struct {
	flowcontrol.RateEstimator
	isMeasuring bool
	byteCount   int64
	// inputBacklogBytes is the last value of SetInputBacklog.
	inputBacklogBytes int64
}

// AddLoad counts byteCount towards the log's rate. The caller spreads a checkpoint over the steps that cause it, because
// in one interval it would look like a high rate, and cause the move of the very task that is most expensive to move.
func (l *Log) AddLoad(byteCount int64) { l.load.byteCount += byteCount }

// SetInputBacklog records how much the task would append for the inputs that wait in its upstream logs.
// Its growth counts towards the log's rate, which thus follows the inputs even while the window limits the log.
func (l *Log) SetInputBacklog(byteCount int64) {
	l.AddLoad(byteCount - l.load.inputBacklogBytes)
	l.load.inputBacklogBytes = byteCount
}

// getLoad returns the log's baseline rate in KiB/s. Before this owner has measured it, that is the recorded one.
func (l *Log) getLoad() int64 {
	if rate, isMeasured := l.load.GetBaselineRate(); isMeasured {
		return rate
	}
	return l.getRecordedLoad()
}

func (l *Log) getRecordedLoad() int64 {
	if record, found := l.service.control.State().Task(l.task); found {
		return int64(record.KiBPerSecond)
	}
	return 0
}

// startLoadReporter keeps the rates of this node's logs in the control state, so that placement can balance the radios.
func startLoadReporter(env platform.Env, control Control, listLogs func() []*Log) {
	var alarm *platform.Alarm
	isProposing := false
	alarm = platform.NewAlarm(env.Clock, func() {
		alarm.Reset(loadInterval)
		var operations []controlstate.Operation
		for _, log := range listLogs() {
			log.finishLoadInterval()
			if load := log.getLoad(); flowcontrol.ShouldReportRate(load, log.getRecordedLoad()) {
				operations = append(operations, controlstate.SetLoad{Task: log.task, Epoch: log.assignedEpoch, KiBPerSecond: uint32(load)})
			}
		}
		if len(operations) > 0 && !isProposing {
			isProposing = true
			control.ProposeDeferred(operations, proposalTimeout, func([]error, error) { isProposing = false })
		}
	})
	alarm.Reset(time.Duration(env.Random.Int64N(int64(loadInterval))))
}

// finishLoadInterval skips the time before the first full interval, in which a new owner commits the failover's backlog.
func (l *Log) finishLoadInterval() {
	meter := &l.load
	if meter.isMeasuring {
		if _, isMeasured := meter.GetBaselineRate(); !isMeasured {
			meter.RateEstimator = flowcontrol.NewRateEstimator(l.getRecordedLoad())
		}
		rate := min(float64(max(0, meter.byteCount))/1024/loadInterval.Seconds(), controlstate.MaxLoad)
		meter.AddInterval(rate, l.IsDiskPressured() || meter.inputBacklogBytes == 0 && l.window.HasBacklog(l.env.Clock.Now()))
	}
	meter.isMeasuring, meter.byteCount = l.phase == phaseOpen, 0
}

// MeasureReplica returns the size of this node's replica of a log, or 0 if it has none.
func (s *Service) MeasureReplica(task ident.TaskID) int64 {
	if local, found := s.replicas.Find(task); found {
		return local.ByteCount()
	}
	return 0
}
