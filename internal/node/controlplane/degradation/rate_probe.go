package degradation

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/node/controlplane/degradation/degradationpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// A probe lasts for probeRoundTrips at the rate that it should prove, so that one retransmission does not decide it.
	probeRoundTrips  = 3
	minProbeDuration = 2 * toleratedLag
	maxProbeBytes    = 256 << 10
	// The interval between two probes doubles, because each may fill a narrow link for a second.
	minProbeInterval = 2 * time.Second
)

// rateProbe measures this node's uplink with one padded echo. A node that has been idle cannot otherwise tell whether it would
// carry the load of a lagging one any better.
type rateProbe struct {
	env platform.Env
	// provenRate is the highest measured rate, in bytes per second.
	provenRate int64
	// The last probe had byteCount bytes, and went to target at sendTime. target is nil after its reply.
	target                       *peer
	sendTime, duration, interval time.Duration
	byteCount                    int64
	onReply                      func()
}

// start sends enough to prove rate to one of peers other than excluded, unless the last probe was recent. onReply may follow.
func (r *rateProbe) start(rate int64, peers []*peer, excluded string, onReply func()) {
	now := r.env.Clock.Now()
	candidates := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool {
		return p.node.Member.Name == excluded || p.measureEchoLag(now) > toleratedLag
	})
	if now < r.sendTime+r.interval || len(candidates) == 0 {
		return
	}
	if now-r.sendTime > 2*maxProbation {
		r.interval = 0
	}
	r.target, r.onReply = candidates[r.env.Random.IntN(len(candidates))], onReply
	r.sendTime, r.interval = now, backoff.DoubleDelay(r.interval, minProbeInterval, maxProbation)
	r.duration = max(minProbeDuration, probeRoundTrips*r.target.minRoundTripTime)
	r.byteCount = min(int64(float64(rate)*r.duration.Seconds()), maxProbeBytes)
	echo := &degradationpb.Echo{SendTimeNs: int64(now), Padding: make([]byte, r.byteCount), IsRateProbe: true}
	r.env.Network.Send(r.target.node.Member.Name, platform.ServiceDegradation, platform.ClassBulk,
		&degradationpb.Envelope{Message: &degradationpb.Envelope_Echo{Echo: echo}})
}

func (r *rateProbe) handleReply(from string, echo *degradationpb.Echo) {
	if r.target == nil || r.target.node.Member.Name != from || time.Duration(echo.GetSendTimeNs()) != r.sendTime {
		return
	}
	transferTime := max(time.Millisecond, r.env.Clock.Now()-r.sendTime-r.target.minRoundTripTime)
	if transferTime > 2*r.duration { // No retransmission explains that, so the link is narrow.
		r.interval = min(8*r.interval, maxProbation)
	}
	r.provenRate, r.target = max(r.provenRate, int64(float64(r.byteCount)/transferTime.Seconds())), nil
	r.onReply()
}
