package replog

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	loadInterval = 5 * time.Second
	// The usual rate is the mean of about maxMeanCount intervals. A rise by stepFactor starts a new mean, and a fall
	// by that factor is a stall.
	maxMeanCount = 12
	stepFactor   = 2
	// reportFactor is the ratio to the recorded load from which the usual rate is worth a consensus command.
	reportFactor = 1.3
	// loadNoise is the difference in KiB/s that a few messages more or less cause in an interval.
	loadNoise = 8
	// maxDisturbedCount is the number of intervals after which a stall or a catch-up counts as usual.
	maxDisturbedCount = 120
)

// loadEstimator estimates the usual rate of a log, in KiB/s. It leaves out a stall and the catch-up after it: a backlog
// needs the placement and the share of the link that the usual rate gives it.
type loadEstimator struct {
	usualRate float64
	meanCount int
	// deficit is the sum of usualRate less the measured rate over the last disturbedCount intervals.
	deficit        float64
	disturbedCount int
}

// addInterval records a measurement. isLimited means that the log's disks or its link, and not its inputs, set the rate.
func (e *loadEstimator) addInterval(rate float64, isLimited bool) {
	isStep := differsByFactor(rate, e.usualRate, stepFactor)
	isDisturbed := e.usualRate > loadNoise && (isLimited || e.deficit > 0 || isStep && rate < e.usualRate)
	if isDisturbed && e.disturbedCount < maxDisturbedCount {
		e.deficit = max(0, e.deficit+e.usualRate-rate)
		e.disturbedCount++
		return
	}
	if isStep {
		e.meanCount = 0
	}
	meanCount := min(e.meanCount+1, maxMeanCount)
	*e = loadEstimator{usualRate: e.usualRate + (rate-e.usualRate)/float64(meanCount), meanCount: meanCount}
}

func differsByFactor(a, b, factor float64) bool { return max(a, b) > factor*min(a, b)+loadNoise }

// loadMeter is the estimator of a log, and the interval that is being measured.
type loadMeter struct {
	loadEstimator
	isMeasuring bool
	byteCount   int64
}

// AddLoad counts byteCount towards the log's rate. The caller spreads a checkpoint over the steps that cause it, because
// in one interval it would look like a high rate, and cause the move of the very task that is most expensive to move.
func (l *Log) AddLoad(byteCount int64) { l.load.byteCount += byteCount }

// getLoad returns the log's usual rate in KiB/s. Before this owner has measured it, that is the recorded one.
func (l *Log) getLoad() int64 {
	if l.load.meanCount > 0 {
		return int64(l.load.usualRate)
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
			if load := log.getLoad(); differsByFactor(float64(load), float64(log.getRecordedLoad()), reportFactor) {
				operations = append(operations, controlstate.SetLoad{Task: log.task, Epoch: log.epoch, KiBPerSecond: uint32(load)})
			}
		}
		if len(operations) > 0 && !isProposing {
			isProposing = true
			control.Propose(0, operations, proposalTimeout, func([]error, error) { isProposing = false })
		}
	})
	alarm.Reset(time.Duration(env.Random.Int64N(int64(loadInterval))))
}

// finishLoadInterval skips the time before the first full interval, in which a new owner commits the failover's backlog.
func (l *Log) finishLoadInterval() {
	meter := &l.load
	if meter.isMeasuring {
		if meter.meanCount == 0 {
			meter.loadEstimator = loadEstimator{usualRate: float64(l.getRecordedLoad()), meanCount: 1}
		}
		rate := min(float64(meter.byteCount)/1024/loadInterval.Seconds(), controlstate.MaxLoad)
		meter.addInterval(rate, l.IsDiskPressured() || l.capacity.backlog.hasBacklog(l.env.Clock.Now()))
	}
	meter.isMeasuring, meter.byteCount = l.phase == phaseOpen, 0
}
