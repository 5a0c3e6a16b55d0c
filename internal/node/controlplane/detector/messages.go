package detector

import (
	"time"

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

func newHeartbeat(observerCount int) *detectorpb.Envelope {
	heartbeat := &detectorpb.Heartbeat{ObserverCount: uint32(observerCount)}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Heartbeat{Heartbeat: heartbeat}}
}

func newReport(suspect ident.Member, silence time.Duration, observerCount int) *detectorpb.Envelope {
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Report{Report: &detectorpb.Report{
		Suspect:       suspect.Encode(),
		SilenceMs:     uint32(silence.Milliseconds()),
		ObserverCount: uint32(observerCount),
	}}}
}

func newRefutation(suspect ident.Member) *detectorpb.Envelope {
	refutation := &detectorpb.Refutation{Suspect: suspect.Encode()}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Refutation{Refutation: refutation}}
}

func newProbe(target ident.Member, learnedTimeout time.Duration) *detectorpb.Envelope {
	probe := &detectorpb.Probe{Incarnation: target.Incarnation, LearnedTimeoutMs: uint32(learnedTimeout.Milliseconds())}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_Probe{Probe: probe}}
}

func newProbeReply(probe *detectorpb.Probe) *detectorpb.Envelope {
	reply := &detectorpb.ProbeReply{Incarnation: probe.GetIncarnation()}
	return &detectorpb.Envelope{Message: &detectorpb.Envelope_ProbeReply{ProbeReply: reply}}
}

func decodeMilliseconds(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
