package standby

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/platform"
)

const (
	downlinkPollInterval = 50 * time.Millisecond
	// A transfer delays others for at most transferTimeoutRoundTrips, because its source may be unreachable.
	transferTimeoutRoundTrips = 60
)

// downlinkScheduler orders the large transfers to this node. Senders share a full downlink equally, and a failure
// can make a node the standby of a dozen tasks, which would leave a takeover a small fraction of it. So repairs are
// throttled during takeovers, and hot standbys catch up afterwards, one at a time.
type downlinkScheduler struct {
	env    platform.Env
	budget *flowcontrol.RecoveryBudget
	alarm  *platform.Alarm

	takeovers, catchUps []inboundTransfer
	// waiting holds the standbys that need to become hot, oldest first.
	waiting []*standby
}

type inboundTransfer struct {
	isActive func() bool
	deadline time.Duration
}

func newDownlinkScheduler(env platform.Env, budget *flowcontrol.RecoveryBudget) *downlinkScheduler {
	d := &downlinkScheduler{env: env, budget: budget}
	d.alarm = platform.NewAlarm(env.Clock, d.advance)
	return d
}

// addTakeover reserves the downlink until isActive first returns false.
func (d *downlinkScheduler) addTakeover(isActive func() bool) {
	d.takeovers = append(d.takeovers, d.newTransfer(isActive))
	d.alarm.FireWithin(0)
}

func (d *downlinkScheduler) queueCatchUp(queued *standby) {
	if !slices.Contains(d.waiting, queued) {
		d.waiting = append(d.waiting, queued)
		d.alarm.FireWithin(0)
	}
}

func (d *downlinkScheduler) newTransfer(isActive func() bool) inboundTransfer {
	return inboundTransfer{isActive: isActive, deadline: d.env.Clock.Now() + transferTimeoutRoundTrips*d.env.Network.RoundTripTime("")}
}

func (d *downlinkScheduler) advance() {
	hasEnded := func(transfer inboundTransfer) bool {
		return d.env.Clock.Now() >= transfer.deadline || !transfer.isActive()
	}
	d.takeovers, d.catchUps = slices.DeleteFunc(d.takeovers, hasEnded), slices.DeleteFunc(d.catchUps, hasEnded)
	now := d.env.Clock.Now()
	if len(d.takeovers) > 0 {
		d.budget.RecordTransfer(0, flowcontrol.PriorityTakeover, now, now+2*downlinkPollInterval)
		d.env.Network.ThrottleInboundBulk(2 * downlinkPollInterval)
	}
	for d.isIdle() && len(d.waiting) > 0 {
		next := d.waiting[0]
		d.waiting = slices.Delete(d.waiting, 0, 1)
		if !next.hasEnded && next.followCheckpoints(true) {
			d.catchUps = append(d.catchUps, d.newTransfer(next.isCatchingUp))
		}
	}
	if len(d.catchUps) > 0 {
		d.budget.RecordTransfer(0, flowcontrol.PriorityCatchUp, now, now+2*downlinkPollInterval)
	}
	if !d.isIdle() {
		d.alarm.Reset(downlinkPollInterval)
	}
}

func (d *downlinkScheduler) isIdle() bool { return len(d.takeovers)+len(d.catchUps) == 0 }
