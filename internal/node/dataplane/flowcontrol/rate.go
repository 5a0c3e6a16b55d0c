package flowcontrol

const (
	// The baseline rate is the mean of about maxMeanCount intervals. A rise by stepFactor starts a new mean, and a fall
	// by that factor is a stall.
	maxMeanCount = 12
	stepFactor   = 2
	// reportFactor is the ratio to the recorded load from which the baseline rate is worth a consensus command.
	reportFactor = 1.3
	// rateNoise is the difference in KiB/s that a few messages more or less cause in an interval.
	rateNoise = 8
	// maxDisturbedCount is the number of intervals after which a stall or a catch-up counts as usual.
	maxDisturbedCount = 120
)

// RateEstimator estimates the baseline rate of a log, in KiB/s. It leaves out a stall and the catch-up after it: a backlog
// needs the placement and the share of the link that the baseline rate gives it.
type RateEstimator struct {
	baselineRate float64
	meanCount    int
	// deficit is the sum of baselineRate less the measured rate over the last disturbedCount intervals.
	deficit        float64
	disturbedCount int
}

// AddInterval records a measurement. isLimited means that the log's disks or its link, and not its inputs, set the rate.
func (e *RateEstimator) AddInterval(rate float64, isLimited bool) {
	isStep := differsByFactor(rate, e.baselineRate, stepFactor)
	isDisturbed := e.baselineRate > rateNoise && (isLimited || e.deficit > 0 || isStep && rate < e.baselineRate)
	if isDisturbed && e.disturbedCount < maxDisturbedCount {
		e.deficit = max(0, e.deficit+e.baselineRate-rate)
		e.disturbedCount++
		return
	}
	if isStep {
		e.meanCount = 0
	}
	meanCount := min(e.meanCount+1, maxMeanCount)
	*e = RateEstimator{baselineRate: e.baselineRate + (rate-e.baselineRate)/float64(meanCount), meanCount: meanCount}
}

func differsByFactor(a, b, factor float64) bool { return max(a, b) > factor*min(a, b)+rateNoise }

// NewRateEstimator returns an estimator whose first measurement is rate.
func NewRateEstimator(rate int64) RateEstimator {
	return RateEstimator{baselineRate: float64(rate), meanCount: 1}
}

// GetBaselineRate returns the estimate, if there has been a measurement.
func (e *RateEstimator) GetBaselineRate() (rate int64, isMeasured bool) {
	return int64(e.baselineRate), e.meanCount > 0
}

// GetDeficit returns by how much the log is behind its baseline rate, in KiB/s times intervals.
func (e *RateEstimator) GetDeficit() float64 { return e.deficit }

// ShouldReportRate reports whether rate differs enough from recordedRate to replace it.
func ShouldReportRate(rate, recordedRate int64) bool {
	return differsByFactor(float64(rate), float64(recordedRate), reportFactor)
}
