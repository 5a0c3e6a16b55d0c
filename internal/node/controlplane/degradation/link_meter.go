package degradation

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// A link is full if most samples of a window have a standing queue or fullLinkLag. Below that, its rate would understate its capacity.
	samplesPerWindow = 10
	fullLinkLag      = 100 * time.Millisecond
	// On a mesh that must last for meshFullWindowCount windows, in which a full cell or backhaul link would have been reported.
	meshFullWindowCount = 10
	// The link counts as full until fullLinkMemory has passed without such a window.
	fullLinkMemory = 5 * time.Second
	// It becomes busy when its mean rate over busyTimeConstant is busyShare of its capacity, and it is slower than others or has been full
	// for minFullDuration, which a failover does not cause. A saturated link needs only idleShare.
	// It stays so for busyLinkMemory after the last time above idleShare,
	// and its capacity is forgotten after capacityMemory.
	busyTimeConstant     = 10 * time.Second
	busyShare, idleShare = 0.6, 0.4
	minFullDuration      = 8 * time.Second
	busyLinkMemory       = time.Minute
	capacityMemory       = time.Hour
	// A rate is worth a report if it is reportedRateFactor times the recorded one.
	reportedRateFactor = 1.15
	// For peakRateMemory, a rate without lag shows that another link is slower. A link with spare capacity seldom has such a peak.
	peakRateMemory = 30 * time.Second
	// A link that fills again at less than weakenedRateShare of its capacity has become slower. A fade lowers a rate less.
	weakenedRateShare = 0.7
	// A link is slower if another carries minSlowdown times its capacity. A measurement is no more exact.
	minSlowdown = 1.4
	// The fleet is overloaded while over a third of its links, or maxFullLinkCount, are full, and for overloadMemory afterwards, in which its
	// nodes drain their queues at different times. Nodes beyond that count stay silent.
	maxFullLinkCount = 64
	overloadMemory   = 30 * time.Second
	// The time between two reports of one node doubles up to maxReportInterval.
	maxReportInterval = 20 * time.Second
)

// linkMeter keeps this node's LinkReport in the control state. A link that is full without being much slower than its peers'
// needs fewer roles, not none.
type linkMeter struct {
	env     platform.Env
	control Control
	state   *controlstate.State

	// first is the last sample before the present window.
	first                     sample
	sampleCount, laggingCount int
	fullWindowCount           int
	// isSaturated is platform.LinkLoad.IsSaturated of either direction.
	isSaturated bool
	// These are rates of the busier direction, in KiB per second. lagFreeRate is that of the last window, or 0 if it had lag.
	// peakRate is the highest since the last window with lag, at peakTime.
	meanRate, lagFreeRate, peakRate              float64
	peakTime                                     time.Duration
	report                                       controlstate.LinkReport
	startTime, fullStartTime, fullTime, busyTime time.Duration
	// slowerTime is when IsSlower was set. overloadEndTime is when it can be set again.
	slowerTime, overloadEndTime    time.Duration
	reportInterval, nextReportTime time.Duration
}

func newLinkMeter(env platform.Env, control Control) linkMeter {
	now := env.Clock.Now()
	return linkMeter{
		env: env, control: control, state: control.State(), startTime: now, first: sample{time: now}, report: controlstate.LinkReport{Node: env.Self.Name},
	}
}

func (l *linkMeter) addSample(own *controlstate.Node, taken sample, answeredLag time.Duration) {
	threshold := taken.scale.ScaleInterval(fullLinkLag)
	link := l.env.Network.MeasureUplink()
	l.isSaturated = link.Inbound.IsSaturated || link.Outbound.IsSaturated
	if (answeredLag > threshold || link.Inbound.IsFull || link.Outbound.IsFull) && platform.GetExcessQueueDelay(l.env.Network) <= 0 && l.env.Network.InboxDelay() < threshold/2 {
		l.laggingCount++
	}
	if taken.lossRate >= maxLossRateOfLoad { // The rate of a lossy link is not its capacity.
		l.laggingCount = 0
	}
	if l.sampleCount++; time.Duration(l.sampleCount)*sampleInterval >= taken.scale.ScaleInterval(samplesPerWindow*sampleInterval) {
		l.finishWindow(own, taken)
	}
	if l.isLagFreeRateInformative() {
		l.report.LagFreeKiBPerSecond = uint32(l.lagFreeRate)
	}
	fullCount := 0
	for _, report := range l.state.LinkReports() {
		if report.IsFull() && !l.state.IsDown(report.Node) {
			fullCount++
		}
	}
	l.reviewSlowdown(fullCount)
	if recorded := l.state.LinkReport(own.Member.Name); isWorthReport(recorded, l.report) && (fullCount < maxFullLinkCount || recorded.Node != "") {
		l.proposeReport(taken)
	}
}

func (l *linkMeter) proposeReport(taken sample) {
	if !l.state.HasProtocol4() || taken.time < l.nextReportTime {
		return
	}
	if taken.time-l.nextReportTime > maxReportInterval {
		l.reportInterval = 0
	}
	l.reportInterval = backoff.DoubleDelay(l.reportInterval, 2*taken.scale.FailureTimeout(), maxReportInterval)
	l.nextReportTime = taken.time + l.reportInterval
	l.control.ProposeDeferred([]controlstate.Operation{controlstate.SetLinkReport{Report: l.report}}, proposalTimeout, func([]error, error) {})
}

// reviewSlowdown updates IsSlower. The first links that fill in an overload of the fleet take it back.
func (l *linkMeter) reviewSlowdown(fullCount int) {
	now, report := l.env.Clock.Now(), &l.report
	if 3*fullCount > l.state.CountNodes() || fullCount >= maxFullLinkCount {
		l.overloadEndTime = now + overloadMemory
		report.IsSlower = report.IsSlower && now-l.slowerTime > fullLinkMemory
	}
	switch slowdown := l.state.CompareCapacity(report.CapacityKiBPerSecond); {
	case slowdown < 1:
		report.IsSlower = false
	case !report.IsSlower && slowdown >= minSlowdown && l.fullWindowCount >= 2 && now >= l.overloadEndTime &&
		l.meanRate >= busyShare*float64(report.CapacityKiBPerSecond):
		report.IsSlower, report.IsBusy, l.slowerTime = true, true, now
	}
}

func (l *linkMeter) finishWindow(own *controlstate.Node, taken sample) {
	duration, sentBytes, receivedBytes := taken.time-l.first.time, taken.sentBytes-l.first.sentBytes, taken.receivedBytes-l.first.receivedBytes
	rate := float64(max(0, sentBytes, receivedBytes)) / 1024 / duration.Seconds()
	l.meanRate += (rate - l.meanRate) * min(1, float64(duration)/float64(busyTimeConstant))
	if l.laggingCount == 0 && taken.echoLag <= taken.scale.ScaleInterval(fullLinkLag) {
		l.recordLagFreeWindow(rate)
	} else {
		l.lagFreeRate, l.peakRate = 0, 0
	}
	sharesFullHop := !l.state.CellReport(own.GetCell()).Equal(controlstate.CellReport{})
	if l.fullWindowCount++; 4*l.laggingCount < 3*l.sampleCount || rate*1024 < minBusyRate || sharesFullHop || taken.time-l.startTime < busyTimeConstant {
		l.fullWindowCount = 0
	}
	l.first, l.sampleCount, l.laggingCount = taken, 0, 0

	switch {
	case l.fullWindowCount >= meshFullWindowCount || l.fullWindowCount > 0 && !l.state.HasGeography():
		l.recordFullWindow(rate, sentBytes > receivedBytes)
	case rate > reportedRateFactor*float64(l.report.CapacityKiBPerSecond):
		l.report = controlstate.LinkReport{Node: l.report.Node, LagFreeKiBPerSecond: l.report.LagFreeKiBPerSecond}
	case taken.time-l.fullTime > taken.scale.ScaleInterval(fullLinkMemory):
		l.report.IsUplinkFull, l.report.IsDownlinkFull = false, false
	}
	l.reviewUse()
}

// recordLagFreeWindow offers an earlier peak only to a lasting overload of another link. A fault of all links would have shown here by then.
func (l *linkMeter) recordLagFreeWindow(rate float64) {
	if now := l.env.Clock.Now(); rate > l.peakRate || now-l.peakTime > peakRateMemory {
		l.peakRate, l.peakTime = rate, now
	}
	l.lagFreeRate = rate
	if slices.ContainsFunc(l.state.LinkReports(), func(other controlstate.LinkReport) bool { return other.IsBusy && other.IsFull() }) {
		l.lagFreeRate = l.peakRate
	}
}

func (l *linkMeter) recordFullWindow(rate float64, isUplink bool) {
	report, capacity := &l.report, float64(l.report.CapacityKiBPerSecond)
	if !report.IsFull() {
		l.fullStartTime = l.env.Clock.Now()
		l.env.Logger.Info("link is full", "kib_per_second", int(rate), "is_uplink", isUplink)
	}
	if rate > capacity || !report.IsFull() && rate < weakenedRateShare*capacity {
		report.CapacityKiBPerSecond = uint32(rate)
	}
	if report.LagFreeKiBPerSecond > report.CapacityKiBPerSecond {
		report.LagFreeKiBPerSecond = 0
	}
	report.IsUplinkFull, report.IsDownlinkFull, l.fullTime = isUplink, !isUplink, l.env.Clock.Now()
}

// reviewUse updates IsBusy, and forgets the rates of a link that has long been far below them.
func (l *linkMeter) reviewUse() {
	now, report := l.env.Clock.Now(), &l.report
	share := l.meanRate / float64(max(1, report.CapacityKiBPerSecond, report.LagFreeKiBPerSecond))
	if share >= idleShare {
		l.busyTime = now
	}
	isLasting := l.fullTime-l.fullStartTime >= l.first.scale.ScaleInterval(minFullDuration)
	isLastingOverload := report.IsFull() && (isLasting && share >= busyShare || l.isSaturated && share >= idleShare)
	report.IsBusy = report.CapacityKiBPerSecond > 0 && (isLastingOverload || report.IsBusy && now-l.busyTime < busyLinkMemory)
	if now-max(l.busyTime, l.fullTime) > capacityMemory {
		*report = controlstate.LinkReport{Node: report.Node}
	}
}

// isLagFreeRateInformative reports whether lagFreeRate exceeds the capacity of some link, and all that others have reported.
func (l *linkMeter) isLagFreeRateInformative() (exceedsCapacity bool) {
	for _, other := range l.state.LinkReports() {
		if l.lagFreeRate <= reportedRateFactor*float64(max(other.LagFreeKiBPerSecond, l.report.LagFreeKiBPerSecond)) {
			return false
		}
		exceedsCapacity = exceedsCapacity || other.CapacityKiBPerSecond > 0 && l.lagFreeRate > float64(other.CapacityKiBPerSecond)
	}
	return exceedsCapacity
}

func isWorthReport(recorded, current controlstate.LinkReport) bool {
	differ := func(a, b uint32) bool { return float64(max(a, b)) > reportedRateFactor*float64(min(a, b)) }
	return recorded.IsSlower != current.IsSlower || recorded.IsBusy != current.IsBusy || recorded.IsFull() != current.IsFull() ||
		differ(recorded.CapacityKiBPerSecond, current.CapacityKiBPerSecond) || differ(recorded.LagFreeKiBPerSecond, current.LagFreeKiBPerSecond)
}
