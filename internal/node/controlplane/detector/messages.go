package detector

import (
	"time"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/platform"
)

// sendDatagram sends without retransmission: the detector's messages describe the present, and mislead when late.
func sendDatagram(env platform.Env, envelope *detectorpb.Envelope, recipients ...string) {
	for _, name := range recipients {
		env.Network.Send(name, platform.ServiceDetector, platform.ClassHeartbeat, envelope)
	}
}

func newHeartbeat(observerCount int, interval time.Duration) *detectorpb.Envelope {
	heartbeat := &detectorpb.Heartbeat{ObserverCount: uint32(observerCount), IntervalMs: encodeInterval(interval, baseHeartbeatInterval)}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Heartbeat{Heartbeat: heartbeat}}
}

// newReport describes silent, whose next report follows after reportInterval.
func newReport(silent *subject, silence, reportInterval time.Duration, role detectorpb.Role, timeout time.Duration) *detectorpb.Envelope {
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Report{Report: &detectorpb.Report{
		Suspect:             silent.member.Encode(),
		SilenceMs:           uint32(silence.Milliseconds()),
		ObserverCount:       uint32(silent.observerCount),
		HeartbeatIntervalMs: encodeInterval(silent.interval, baseHeartbeatInterval),
		ReportIntervalMs:    encodeInterval(reportInterval, baseReportInterval),
		Role:                role,
		TimeoutMs:           uint32(timeout.Milliseconds()),
	}}}
}

func newFade(name string, duration time.Duration) *detectorpb.Envelope {
	fade := &detectorpb.Fade{Node: name, DurationMs: uint32(duration.Milliseconds())}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Fade{Fade: fade}}
}

func newRefutation(suspect ident.Member, isIndirect bool) *detectorpb.Envelope {
	refutation := &detectorpb.Refutation{Suspect: suspect.Encode(), IsIndirect: isIndirect}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Refutation{Refutation: refutation}}
}

func newProbe(target ident.Member, learnedTimeout time.Duration) *detectorpb.Envelope {
	probe := &detectorpb.Probe{Incarnation: target.Incarnation, LearnedTimeoutMs: uint32(learnedTimeout.Milliseconds())}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Probe{Probe: probe}}
}

func newProbeRequest(suspect ident.Member) *detectorpb.Envelope {
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_ProbeRequest{ProbeRequest: &detectorpb.ProbeRequest{Suspect: suspect.Encode()}}}
}

func newProbeReply(probe *detectorpb.Probe) *detectorpb.Envelope {
	reply := &detectorpb.ProbeReply{Incarnation: probe.GetIncarnation(), Requester: probe.GetRequester()}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_ProbeReply{ProbeReply: reply}}
}

func newNotice(current *investigation, health Health, now time.Duration) *detectorpb.Notice {
	return &detectorpb.Notice{
		Member: current.node.Member.Encode(), JoinCount: current.node.JoinCount, Health: uint32(health),
		SilenceMs: uint32(max(0, current.getSilence(now).Milliseconds())),
	}
}

func decodeMilliseconds(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// encodeInterval omits an interval that is not above baseInterval.
func encodeInterval(interval, baseInterval time.Duration) uint32 {
	if interval <= baseInterval {
		return 0
	}
	return uint32(interval.Milliseconds())
}

// decodeInterval returns at least baseInterval, and at most what that becomes at the longest timeout, with backoff.
func decodeInterval(milliseconds uint32, baseInterval time.Duration) time.Duration {
	return min(max(baseInterval, decodeMilliseconds(milliseconds)), 2*timescale.New(maxTimeout).ScaleInterval(baseInterval))
}
