package detector

import (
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

// heldNotice is an unexpired Suspected or Failed notice.
type heldNotice struct {
	node   *controlstate.Node
	health Health
	expiry platform.Timer
	// silence is how long the node had been silent when the notice was sent, or zero if that is unknown.
	silence time.Duration
}

// healthTable combines notices with the control state, and tells listeners when the result changes.
type healthTable struct {
	clock     platform.Clock
	state     *controlstate.State
	listeners []func(name string, health Health)
	notices   map[string]heldNotice
	// published holds the health that listeners last saw. Nodes without an entry are Failed.
	published map[string]Health
}

func newHealthTable(clock platform.Clock, state *controlstate.State) *healthTable {
	table := &healthTable{clock: clock, state: state, notices: map[string]heldNotice{}, published: map[string]Health{}}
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

// handleNotice ignores a notice about another join than the one in this node's view.
func (t *healthTable) handleNotice(notice *detectorpb.Notice) {
	member := ident.DecodeMember(notice.GetMember())
	node, found := t.state.Node(member.Name)
	if !found || node.Member != member || node.JoinCount != notice.GetJoinCount() || notice.GetHealth() > uint32(Failed) {
		return
	}
	if health := Health(notice.GetHealth()); health != Suspected || t.getHealth(member.Name) != Failed {
		t.storeNotice(node, health, decodeMilliseconds(notice.GetSilenceMs()))
	}
}

func (t *healthTable) storeNotice(node *controlstate.Node, health Health, silence time.Duration) {
	name := node.Member.Name
	if previous, found := t.notices[name]; found {
		previous.expiry.Stop()
		delete(t.notices, name)
	}
	if health != Alive {
		expiry := t.clock.AfterFunc(noticeLifetime, func() { t.storeNotice(node, Alive, 0) })
		t.notices[name] = heldNotice{node: node, health: health, expiry: expiry, silence: silence}
	}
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
