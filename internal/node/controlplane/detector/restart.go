package detector

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// A node that has just restarted votes mainly when most of the fleet has restarted too. Every node is then busy with
// handshakes and recovery, and each false verdict adds to the load of the others.
const (
	// For restartPeriod after its join, a restarted node waits for at least restartTimeout.
	restartPeriod  = 20 * time.Second
	restartTimeout = 1200 * time.Millisecond
	// busyRestartTimeout replaces restartTimeout while the node is behind. The others then probably stall for longer, too.
	busyRestartTimeout = 3 * time.Second
	// The fleet is restarting while one in rejoinShareDivisor of its nodes joins again within each rejoinWindow.
	rejoinShareDivisor = 50
	rejoinWindow       = 2 * time.Second
)

// restartTracker follows the joins that replace the incarnations which this node has loaded from its disk.
type restartTracker struct {
	env   platform.Env
	state *controlstate.State
	// awaited holds those incarnations until their records change. It is empty unless this node was a voter.
	awaited map[string]ident.Member
	// rejoinTimes holds the latest of those joins, up to the number that prolongs the restart.
	rejoinTimes []time.Duration
	// joinedAt is when this node's own join has executed, or its start until then. The restart lasts until endTime.
	joinedAt, endTime time.Duration
	isJoined          bool
}

func newRestartTracker(env platform.Env, state *controlstate.State) *restartTracker {
	t := &restartTracker{env: env, state: state, awaited: map[string]ident.Member{}, joinedAt: env.Clock.Now()}
	if slices.ContainsFunc(state.Voters(), env.Self.HasSameDisk) {
		for _, node := range state.Nodes() {
			t.awaited[node.Member.Name] = node.Member
		}
	}
	return t
}

func (t *restartTracker) recordChange(name string) {
	now := t.env.Clock.Now()
	if !t.isJoined && t.state.IsLive(t.env.Self) {
		t.isJoined, t.joinedAt, t.endTime = true, now, now+rejoinWindow
	}
	previous, isAwaited := t.awaited[name]
	if !isAwaited || t.state.IsLive(previous) {
		return
	}
	delete(t.awaited, name)
	if node, found := t.state.Node(name); found && node.Member != previous {
		requiredCount := 1 + t.state.CountNodes()/rejoinShareDivisor
		t.rejoinTimes = append(t.rejoinTimes[max(0, len(t.rejoinTimes)+1-requiredCount):], now)
		if len(t.rejoinTimes) == requiredCount && now < t.endTime {
			t.endTime = max(t.endTime, t.rejoinTimes[0]+rejoinWindow)
		}
	}
}

// isAwaited reports whether the fleet is restarting, and the named node has not joined again yet.
func (t *restartTracker) isAwaited(name string) bool {
	_, found := t.awaited[name]
	return found && t.env.Clock.Now() < t.endTime
}

// isRecovering reports whether this node has joined again within restartPeriod.
func (t *restartTracker) isRecovering(now time.Duration) bool {
	own, found := t.state.Node(t.env.Self.Name)
	return found && own.JoinCount > 1 && now-t.joinedAt < restartPeriod
}

// mayBeRecovering reports whether the verdict on a suspect has to wait. One that an audit has found has sent no heartbeat
// since the restart.
func (t *restartTracker) mayBeRecovering(current *investigation, now time.Duration) bool {
	if current.observerCount == 0 {
		return t.isAwaited(current.node.Member.Name)
	}
	return t.isRecovering(now) && current.getSilence(now) < restartTimeout || t.mayBeStalled(current, now)
}

// mayBeStalled reports whether the announcement of a suspicion has to wait, too. The scheduler avoids a suspect as an owner,
// and its standbys fetch their inputs.
func (t *restartTracker) mayBeStalled(current *investigation, now time.Duration) bool {
	return t.isRecovering(now) && current.getSilence(now) < busyRestartTimeout && t.env.Budget.IsBehind()
}
