package degradation

import (
	"time"

	"furrow.example/furrow/internal/base/decay"
	"furrow.example/furrow/internal/node/controlplane/degradation/degradationpb"
)

const (
	// A lag is excessive beyond toleratedLag. It is worse than a peer's beyond toleratedLag plus peerLagFactor times that.
	toleratedLag  = 100 * time.Millisecond
	peerLagFactor = 4
	// maxLag caps a sample, so that one pause of the process proves nothing, and no node is worse than slow peers.
	maxLag = time.Second
	// maxExcessLag is the sum of excessive lag at which it is sustained. Without any progress, that takes 0.7 s.
	maxExcessLag = 2 * time.Second
	// historyTimeConstant is the time over which the recent lag is averaged. After an overload of the whole fleet, the
	// last node to drain its queues is not at fault.
	historyTimeConstant = 6 * time.Second

	// A node whose link is full of its own traffic, such as a repair, lags as any other would. So a peer is faster only if it
	// has sent peerRateFactor times as much. Every node is assumed to be able to send minPeakRate bytes per second.
	peerRateFactor = 3
	minPeakRate    = 384 << 10
	// A peer that has loss or lag itself assumes at least minReportedRate, because a report of loss has no rate.
	minReportedRate = 48 << 10
	// Congestion control keeps the loss that load causes below maxLossRateOfLoad.
	maxLossRateOfLoad = 0.2
)

// sample is one measurement of this node.
type sample struct {
	time, diskLag, echoLag time.Duration
	// sentBytes and receivedBytes are running totals.
	sentBytes, receivedBytes int64
	lossRate                 float64
	// fadeTimeout is how long a fade and the retransmission after it may delay a message.
	fadeTimeout time.Duration
}

// episode sums the samples since the excess lag was last zero.
type episode struct {
	sampleCount              int
	diskLag, lag             time.Duration
	sentBytes, receivedBytes int64
	// fadeTimeout precedes the lag, which changes it.
	fadeTimeout time.Duration
}

func (e episode) getDuration() time.Duration { return time.Duration(e.sampleCount) * sampleInterval }

func (e episode) computeMeanLag() time.Duration { return e.lag / time.Duration(max(1, e.sampleCount)) }

func (e episode) hasDiskLag() bool { return e.diskLag > toleratedLag*time.Duration(e.sampleCount) }

// computeTransferRate returns the bytes per second in the busier direction.
func (e episode) computeTransferRate() uint64 {
	return uint64(float64(max(0, e.sentBytes, e.receivedBytes)) / max(sampleInterval, e.getDuration()).Seconds())
}

// judge finds sustained lag with a cumulative sum (CUSUM) test, which reacts to a large lag soon and to a small one only
// if it lasts.
type judge struct {
	excessLag time.Duration
	episode   episode
	last      sample
	// recentLag averages over historyTimeConstant.
	recentLag    decay.Sum
	sendRate     decay.Sum
	peakSendRate int64
}

func (j *judge) addSample(added sample) {
	lag := min(added.diskLag+added.echoLag, maxLag)
	if j.excessLag == 0 {
		j.episode = episode{fadeTimeout: added.fadeTimeout}
	}
	j.excessLag = min(max(0, j.excessLag+lag-toleratedLag), maxExcessLag)
	j.episode.sampleCount++
	j.episode.diskLag += added.diskLag
	j.episode.lag += lag
	j.episode.sentBytes += added.sentBytes - j.last.sentBytes
	j.episode.receivedBytes += added.receivedBytes - j.last.receivedBytes
	j.recentLag.AddWithTimeConstant(int64(lag), added.time, historyTimeConstant)
	j.sendRate.Add(added.sentBytes-j.last.sentBytes, added.time)
	j.peakSendRate, j.last = max(j.peakSendRate, j.sendRate.Value()), added
}

func (j *judge) hasSustainedLag() bool {
	return j.excessLag == maxExcessLag && j.episode.getDuration() >= j.episode.fadeTimeout
}

func (j *judge) hasPacketLoss() bool { return j.last.lossRate >= maxLossRateOfLoad }

// describeLag returns the measurements of the present episode.
func (j *judge) describeLag() *degradationpb.LagReport {
	report := &degradationpb.LagReport{
		LagMs: uint32(j.episode.computeMeanLag().Milliseconds()), HasDiskLag: j.episode.hasDiskLag(), HasPacketLoss: j.hasPacketLoss(),
	}
	if !report.HasDiskLag && !report.HasPacketLoss {
		report.TransferRate = j.episode.computeTransferRate()
	}
	return report
}

// isMuchWorse compares the report of another node with the present and the recent lag of this one, and with its peak rate.
func (j *judge) isMuchWorse(other *degradationpb.LagReport, presentLag time.Duration) bool {
	recentLag := time.Duration(j.recentLag.Value()) / (historyTimeConstant / sampleInterval)
	ownLag := max(presentLag, recentLag)
	factor, ownRate, otherRate := time.Duration(peerLagFactor), max(minPeakRate, j.peakSendRate), other.GetTransferRate()
	switch isImpaired := j.hasPacketLoss() || ownLag >= toleratedLag/2; {
	case isImpaired && !other.GetHasDiskLag():
		// This node may have the same fault, and lag less only because it has less to send. Its past rates prove nothing.
		ownRate, otherRate = j.sendRate.Value(), max(otherRate, minReportedRate)
	case !isImpaired && other.GetHasPacketLoss():
		// Loss delays a message of many packets far more than an echo. But an overload of the whole fleet causes loss too.
		factor = 1
	}
	return time.Duration(other.GetLagMs())*time.Millisecond > toleratedLag+factor*ownLag && otherRate < uint64(ownRate)/peerRateFactor
}
