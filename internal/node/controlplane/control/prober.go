package control

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/control/view"
	"furrow.example/furrow/internal/platform"
)

const (
	// minProbeInterval leaves time for the receiver's fsync.
	minProbeInterval = 30 * time.Millisecond
	// Beyond maxHeldProbeCount, a probe is answered only when it is repeated.
	maxHeldProbeCount = 256
)

// heldProbe asks about a request that the view has not executed yet. Its sender repeats it before deadline.
type heldProbe struct {
	sender   string
	probe    *controlpb.Probe
	deadline time.Duration
}

// survey probes targets until requiredCount of them have replied or deadline has passed.
type survey struct {
	// targets holds names or addresses, whichever send expects.
	targets []string
	// firstTargets, if not nil, replaces targets for the first reply timeout.
	firstTargets []string
	send         func(target string, envelope *controlpb.Envelope)
	// requestID and isBootstrap are the fields of controlpb.Probe.
	requestID     uint64
	isBootstrap   bool
	requiredCount int
	deadline      time.Duration
	// done receives the replies by target.
	done func(replies map[string]surveyReply)

	id       uint64
	replies  map[string]surveyReply
	interval time.Duration
	alarm    *platform.Alarm
}

type surveyReply struct {
	member ident.Member
	// position is durable on member.
	position view.Position
	// founder answers a bootstrap probe.
	founder string
}

// prober runs surveys and answers those of other nodes.
type prober struct {
	local
	addresses  *addressBook
	surveys    map[uint64]*survey
	heldProbes []heldProbe
	// founder is the only node that this one permits to bootstrap until founderDeadline.
	founder         string
	founderDeadline time.Duration
}

func newProber(shared local, addresses *addressBook) *prober {
	return &prober{local: shared, addresses: addresses, surveys: map[uint64]*survey{}}
}

func (p *prober) start(s *survey) {
	s.targets = slices.Compact(slices.Sorted(slices.Values(s.targets)))
	s.id, s.replies = p.env.Random.Uint64(), map[string]surveyReply{}
	s.interval = minProbeInterval + 2*platform.EstimateResponseTime(p.env.Network, "")
	if s.firstTargets != nil {
		s.interval = p.getReplyTimeout()
	}
	s.alarm = platform.NewAlarm(p.env.Clock, func() { p.advanceSurvey(s) })
	s.alarm.Reset(0)
	p.surveys[s.id] = s
}

func (p *prober) advanceSurvey(s *survey) {
	remaining := s.deadline - p.env.Clock.Now()
	if len(s.replies) >= s.requiredCount || remaining <= 0 {
		delete(p.surveys, s.id)
		s.done(s.replies)
		return
	}
	for _, target := range s.targets {
		if _, hasReplied := s.replies[target]; !hasReplied && (s.firstTargets == nil || slices.Contains(s.firstTargets, target)) {
			probe := &controlpb.Probe{Id: s.id, Target: target, RequestId: s.requestID, IsBootstrap: s.isBootstrap}
			s.send(target, &controlpb.Envelope{Body: &controlpb.Envelope_Probe{Probe: probe}})
		}
	}
	s.firstTargets = nil
	s.alarm.Reset(min(remaining, s.interval))
	s.interval = backoff.DoubleDelay(s.interval, 0, 2*p.getReplyTimeout())
}

func (p *prober) handleProbe(from string, probe *controlpb.Probe) {
	if id := probe.GetRequestId(); id != 0 && !p.state.HasExecuted(id) {
		isRepetition := func(held heldProbe) bool { return held.probe.GetId() == probe.GetId() }
		if p.heldProbes = slices.DeleteFunc(p.heldProbes, isRepetition); len(p.heldProbes) < maxHeldProbeCount {
			p.heldProbes = append(p.heldProbes, heldProbe{from, probe, p.env.Clock.Now() + 2*p.getReplyTimeout()})
		}
		return
	}
	reply := &controlpb.ProbeReply{Id: probe.GetId(), Target: probe.GetTarget(), Position: p.view.Position().Encode()}
	if probe.GetIsBootstrap() {
		reply.Founder, reply.JoinAddresses = p.reserveFounder(from), p.addresses.joinAddresses
	}
	p.env.Store.Sync(func() {
		p.sendUrgent(from, &controlpb.Envelope{Body: &controlpb.Envelope_ProbeReply{ProbeReply: reply}})
	})
}

// answerHeldProbes must follow each change of the view.
func (p *prober) answerHeldProbes() {
	p.heldProbes = slices.DeleteFunc(p.heldProbes, func(held heldProbe) bool {
		hasExecuted := p.state.HasExecuted(held.probe.GetRequestId())
		if hasExecuted {
			p.handleProbe(held.sender, held.probe)
		}
		return hasExecuted || p.env.Clock.Now() >= held.deadline
	})
}

func (p *prober) handleProbeReply(from ident.Member, reply *controlpb.ProbeReply) {
	s := p.surveys[reply.GetId()]
	if s == nil || !slices.Contains(s.targets, reply.GetTarget()) {
		return
	}
	s.replies[reply.GetTarget()] = surveyReply{from, view.DecodePosition(reply.GetPosition()), reply.GetFounder()}
	if len(s.replies) >= s.requiredCount {
		s.alarm.Reset(0)
	}
}

// reserveFounder permits candidate to bootstrap unless another node holds that permission, and returns the holder.
// Of two concurrent bootstraps that probe a common node, at most one succeeds.
func (p *prober) reserveFounder(candidate string) string {
	if now := p.env.Clock.Now(); p.founder == "" || p.founder == candidate || now >= p.founderDeadline {
		p.founder, p.founderDeadline = candidate, now+2*surveyTimeout
	}
	return p.founder
}
