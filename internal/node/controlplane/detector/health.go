package detector

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/platform"
)

// noticeLifetime is how long a notice holds. A true one is confirmed by the control state or repeated before then.
const noticeLifetime = 3 * time.Second

// Health is what this node knows about another node.
type Health uint8

const (
	// Alive means that nothing suggests a failure.
	Alive Health = iota
	// Suspected means that the node has been silent for nearly the timeout, and half of it at least. Most such silences are fades.
	Suspected
	// Failed means that a decider has reached a verdict, or that the node is Down or absent in the control state.
	Failed
)

func (h Health) String() string { return [...]string{"alive", "suspected", "failed"}[h] }

// heldNotice is an unexpired notice.
type heldNotice struct {
	node   *controlstate.Node
	health Health
	expiry platform.Timer
	// silence is how long the node had been silent when the notice was sent, or zero if that is unknown.
	silence time.Duration
	// isLocal means that only local deciders have sent it.
	isLocal, isImminent bool
}

// healthTable combines notices with the control state, and tells listeners when the result changes.
type healthTable struct {
	clock     platform.Clock
	state     *controlstate.State
	timing    *timing
	listeners []func(name string, health Health)
	// localVerdictListeners and imminenceListeners run after listeners.
	localVerdictListeners, imminenceListeners []func(name string)

	notices map[string]heldNotice
	// published holds the health that listeners last saw. Nodes without an entry are Failed.
	published map[string]Health
}

func newHealthTable(clock platform.Clock, state *controlstate.State, timing *timing) *healthTable {
	table := &healthTable{clock: clock, state: state, timing: timing, notices: map[string]heldNotice{}, published: map[string]Health{}}
	for _, node := range state.Nodes() {
		table.publishHealth(node.Member.Name)
	}
	return table
}

func (t *healthTable) getHealth(name string) Health {
	node, found := t.state.Node(name)
	if !found || node.Status == controlstate.NodeDown {
		return Failed
	}
	if notice, found := t.notices[name]; found && isSameJoin(notice.node, node) {
		return notice.health
	}
	return Alive
}

// hasVoterVerdict reports whether a voter has announced the failure of the named node, or consensus has recorded it.
func (t *healthTable) hasVoterVerdict(name string) bool {
	node, found := t.state.Node(name)
	return !found || node.Status == controlstate.NodeDown || t.getHealth(name) == Failed && !t.notices[name].isLocal
}

// findLocalVerdict returns the record of the named node if it is Failed by the verdicts of local deciders alone.
func (t *healthTable) findLocalVerdict(name string) (node *controlstate.Node, found bool) {
	return t.notices[name].node, t.getHealth(name) == Failed && !t.hasVoterVerdict(name)
}

func (t *healthTable) isVerdictImminent(name string) bool {
	return t.getHealth(name) == Suspected && t.notices[name].isImminent
}

// announceNotice sends a notice of this node to recipients, and applies it.
func (t *healthTable) announceNotice(env platform.Env, notice *detectorpb.Notice, recipients []string) {
	envelope, class := &detectorpb.Envelope{Message: &detectorpb.Envelope_Notice{Notice: notice}}, platform.ClassHeartbeat
	if Health(notice.Health) == Failed {
		class = platform.ClassUrgent
	}
	slices.Sort(recipients)
	for _, name := range slices.Compact(recipients) {
		if name != notice.Member.Name && name != env.Self.Name && t.getHealth(name) != Failed {
			env.Network.Send(name, platform.ServiceDetector, class, envelope)
		}
	}
	t.handleNotice(notice)
}

// handleNotice ignores a notice about another join than the one in this node's view.
func (t *healthTable) handleNotice(notice *detectorpb.Notice) {
	member := ident.DecodeMember(notice.GetMember())
	node, found := t.state.Node(member.Name)
	if !found || node.Member != member || node.JoinCount != notice.GetJoinCount() || notice.GetHealth() > uint32(Failed) {
		return
	}
	name, health := member.Name, Health(notice.GetHealth())
	hadFailed, wasImminent := t.getHealth(name) == Failed, t.isVerdictImminent(name)
	// A suspicion that arrives just after a sign of life describes the silence that this has ended.
	if held, isHeld := t.notices[name]; health == Suspected && (hadFailed || isHeld && held.health == Alive) ||
		notice.GetIsLocal() && t.hasVoterVerdict(name) {
		return
	}
	t.storeNotice(heldNotice{
		node: node, health: health, silence: decodeMilliseconds(notice.GetSilenceMs()),
		isLocal: notice.GetIsLocal(), isImminent: wasImminent || notice.GetIsImminent(),
	})
	var listeners []func(string)
	if health == Failed && notice.GetIsLocal() && !hadFailed {
		listeners = t.localVerdictListeners
	} else if !wasImminent && t.isVerdictImminent(name) {
		listeners = t.imminenceListeners
	}
	for _, listener := range listeners {
		listener(name)
	}
}

func (t *healthTable) storeNotice(notice heldNotice) {
	name, lifetime := notice.node.Member.Name, noticeLifetime
	if notice.health == Alive {
		lifetime, notice.silence = t.timing.getResponseTime(), 0
	} else if notice.health == Suspected && notice.isImminent {
		lifetime = min(lifetime, 3*t.timing.getTimeout()) // Its retraction may be lost.
	}
	if previous, found := t.notices[name]; found {
		previous.expiry.Stop()
	}
	notice.expiry = t.clock.AfterFunc(lifetime, func() {
		delete(t.notices, name)
		t.publishHealth(name)
	})
	t.notices[name] = notice
	t.publishHealth(name)
}

func (t *healthTable) publishHealth(name string) {
	previous, found := t.published[name]
	if !found {
		previous = Failed
	}
	health := t.getHealth(name)
	switch health {
	case previous:
		return
	case Failed:
		delete(t.published, name)
	default:
		t.published[name] = health
	}
	for _, listener := range t.listeners {
		listener(name, health)
	}
}

func isSameJoin(a, b *controlstate.Node) bool {
	return a.Member == b.Member && a.JoinCount == b.JoinCount
}
