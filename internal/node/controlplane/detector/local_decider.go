package detector

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/platform"
)

const (
	// The upstream owners are told imminenceHopCount one-way delays before the verdict: for the notice, their change of
	// followers, its fsync, and the delivery of an input.
	imminenceHopCount = 5
	// finalProbeCount probes are answered before the verdict if the silence has ended.
	finalProbeCount = 6
)

// localDecider investigates the suspects whose tasks this node would take over, so that no takeover waits for a voter.
//
// It reaches a verdict only while every observer of the suspect is reporting, or all but one that has been asked to probe it. An
// observer that still hears the suspect thus prevents it, and so does a partition between this node and two observers. All
// other cases are left to the voters, which can tell failed routes from failed nodes.
type localDecider struct {
	env      platform.Env
	state    *controlstate.State
	timing   *timing
	health   *healthTable
	observer *observer
	// restart and learnFromSilence are those of the node's decider.
	restart          *restartTracker
	learnFromSilence func(current *investigation, now time.Duration, limits thresholds)

	investigations []*investigation
	// alarm is pending only while there are investigations.
	alarm *platform.Alarm
	// nextReplyAt limits the answers of this node to all of its own local deciders.
	nextReplyAt time.Duration
}

func newLocalDecider(voter *decider, observer *observer) *localDecider {
	d := &localDecider{
		env: voter.env, state: voter.state, timing: voter.timing, health: voter.health, observer: observer,
		restart: voter.restart, learnFromSilence: voter.learnFromSilence,
	}
	d.alarm = platform.NewAlarm(d.env.Clock, d.advanceInvestigations)
	d.health.localVerdictListeners = append(d.health.localVerdictListeners, d.scheduleVerdictCheck)
	return d
}

// getThresholds uses the observers' timeouts too. The first verdict of any standby counts, so each would otherwise add the error of its own estimate.
func (d *localDecider) getThresholds(current *investigation) thresholds {
	return d.timing.computeThresholds(max(d.timing.getTimeout(), current.getReportedTimeout()), len(d.investigations))
}

func (d *localDecider) handleReport(from ident.Member, report *detectorpb.Report) {
	suspect := ident.DecodeMember(report.GetSuspect())
	if suspect.Name == d.env.Self.Name || !d.state.IsLive(suspect) || d.health.hasVoterVerdict(suspect.Name) {
		return
	}
	now := d.env.Clock.Now()
	node, _ := d.state.Node(suspect.Name)
	current := findInvestigation(d.investigations, suspect.Name)
	if current == nil || !isSameJoin(current.node, node) {
		d.investigations = slices.DeleteFunc(d.investigations, func(other *investigation) bool { return other == current })
		current = new(newInvestigation(node, 0, now))
		current.isSecondary = report.GetRole() != detectorpb.Role_ROLE_FIRST_LOCAL
		d.investigations = append(d.investigations, current)
	}
	current.addReport(d.env, from, report, d.getThresholds(current), from != d.env.Self)
	d.advanceInvestigation(current, now)
}

// handleSignOfLife ends the investigation of a suspect that this node or another one has just heard.
func (d *localDecider) handleSignOfLife(suspect ident.Member) {
	current := findInvestigation(d.investigations, suspect.Name)
	if current == nil || current.node.Member != suspect || current.phase == phaseRefuted {
		return
	}
	now, limits := d.env.Clock.Now(), d.getThresholds(current)
	d.learnFromSilence(current, now, limits)
	if current.isAnnounced {
		d.announceHealth(current, Alive)
	}
	current.phase, current.closeAt = phaseRefuted, now+maxObserverCount*current.heartbeatInterval+limits.responseTime
}

func (d *localDecider) handleProbeReply(from ident.Member, reply *detectorpb.ProbeReply) {
	current := findInvestigation(d.investigations, from.Name)
	if current != nil && from != current.node.Member && reply.GetIncarnation() == current.node.Member.Incarnation && current.phase < phaseDecided {
		current.phase, current.closeAt = phaseRefuted, d.env.Clock.Now()+d.timing.getTimeout() // The join of the restarted node moves its tasks.
	}
	d.handleSignOfLife(from)
	if node, isFailed := d.health.findLocalVerdict(from.Name); isFailed && node.Member == from {
		d.health.storeNotice(heldNotice{node: node, health: Alive, isLocal: true})
	}
}

// scheduleVerdictCheck makes a standby probe the named node once per timeout, while only local deciders have declared it failed. The
// retraction of such a verdict may be lost, overtake it, or follow the end of the investigation. The successor would then wait for
// the voters until the notice expires, and the live owner would renew its assignment first.
func (d *localDecider) scheduleVerdictCheck(name string) {
	isSuccessor := func(task *controlstate.Task) bool {
		return task.Standby == d.env.Self.Name || task.SecondStandby == d.env.Self.Name
	}
	if !slices.ContainsFunc(d.state.TasksOwnedBy(name), isSuccessor) {
		return
	}
	d.env.Clock.AfterFunc(d.timing.getTimeout(), func() {
		if node, isFailed := d.health.findLocalVerdict(name); isFailed {
			d.sendProbe(node.Member)
			d.scheduleVerdictCheck(name)
		}
	})
}

func (d *localDecider) sendProbe(suspect ident.Member) {
	probe := &detectorpb.Probe{Incarnation: suspect.Incarnation, IsLocal: true}
	sendDatagram(d.env, &detectorpb.Envelope{Message: &detectorpb.Envelope_Probe{Probe: probe}}, suspect.Name)
}

func (d *localDecider) advanceInvestigations() {
	now := d.env.Clock.Now()
	d.investigations = slices.DeleteFunc(d.investigations, func(current *investigation) bool {
		if current.phase >= phaseDecided {
			return now >= current.closeAt && !current.isAccusedNow(now)
		}
		// The reports end soon after the timeout. If they end earlier, their refutations were lost, or this node is cut off.
		// During and just after a fade of this node, its preparations stay for the voters' verdict.
		mayBeFade := d.observer.mayBeFading(now) && current.getSilence(now) < 2*d.timing.getTimeout()
		hasLapsed, name := current.countAccusers(now) == 0 && !mayBeFade, current.node.Member.Name
		if hasLapsed && current.isAnnounced && current.getSilence(current.accusedAt) < d.timing.getTimeout() && d.health.getHealth(name) != Failed {
			d.announceHealth(current, Alive)
		}
		return hasLapsed || d.health.hasVoterVerdict(name) || !d.state.IsLive(current.node.Member)
	})
	for _, current := range d.investigations {
		d.advanceInvestigation(current, now)
	}
}

func (d *localDecider) advanceInvestigation(current *investigation, now time.Duration) {
	limits, silence := d.getThresholds(current), current.getSilence(now)
	if current.phase >= phaseDecided {
		d.alarm.FireWithin(max(current.closeAt-now, baseReportInterval))
		return
	}
	d.alarm.FireWithin(limits.probeInterval)
	if current.phase == phaseOpen && current.supportsSuspicion(now, limits) && current.countAccusers(now) >= current.observerCount-1 &&
		!d.restart.mayBeStalled(current, now) {
		current.phase, current.isAnnounced = phaseSuspected, true
		d.env.Logger.Info("node suspected", "node", current.node.Member.Name)
		d.announceHealth(current, Suspected)
	}
	if current.phase != phaseSuspected {
		return
	}
	// The observers report an earlier end of the silence, and any end that no verdict of this node can precede.
	// The slack of half an interval keeps timer noise from skipping a probe.
	isNearVerdict := silence >= limits.timeout-limits.responseTime-finalProbeCount*limits.probeInterval || limits.isLossy
	isUnanimous := current.isConclusive(d.state, now, 0)
	lacksOneObserver := !isUnanimous && current.observerCount == maxObserverCount && !limits.isLossy && current.isConclusive(d.state, now, 1)
	if lacksOneObserver {
		d.askMissingObserver(current, now, limits)
	}
	isConclusive := isUnanimous || lacksOneObserver && current.hasRequestedProbes && !current.awaitsIndirectProbes(now, limits)
	if now >= current.nextProbeAt && isNearVerdict && (isUnanimous || lacksOneObserver || !current.areReportsDue(now, limits)) {
		current.firstProbeAt, current.nextProbeAt = cmp.Or(current.firstProbeAt, now), now+limits.probeInterval/2
		d.sendProbe(current.node.Member)
	}
	hasProbed := current.firstProbeAt != 0 && now-current.firstProbeAt >= limits.responseTime+limits.jitterAllowance+limits.probeInterval
	switch {
	case d.restart.mayBeRecovering(current, now):
	case hasProbed && isConclusive && current.supportsVerdict(now, limits) && current.outlastsChannelQueue(d.env.Network, now, limits) &&
		current.getSilence(current.informedAt+limits.probeInterval) >= limits.timeout: // The prefetch of inputs may fill this node's downlink.
		current.phase, current.closeAt = phaseDecided, now+limits.timeout
		d.env.Logger.Info("node failed", "node", current.node.Member.Name)
		d.announceHealth(current, Failed)
	case !current.isImminent && silence >= limits.timeout-imminenceHopCount*limits.responseTime/2:
		current.isImminent = true
		d.announceHealth(current, Suspected)
	case silence < limits.timeout:
		d.alarm.FireWithin(limits.timeout - silence)
	}
}

// askMissingObserver sends probe requests from when the answer of an observer that hears the suspect just precedes the timeout.
func (d *localDecider) askMissingObserver(current *investigation, now time.Duration, limits thresholds) {
	answerTime := 2*limits.responseTime + limits.jitterAllowance + limits.probeInterval
	if now < current.nextRequestAt || current.getSilence(now) < limits.timeout-answerTime {
		return
	}
	current.nextRequestAt = now + limits.timeout
	if !current.hasRequestedProbes { // The second request makes up for loss.
		current.hasRequestedProbes, current.earliestVerdictAt, current.nextRequestAt = true, now+answerTime, now+limits.probeInterval/2
	}
	missing := slices.DeleteFunc(listObserverNames(d.state, current.node.Member.Name), func(name string) bool {
		index := current.findAccusation(name)
		return index >= 0 && now <= current.accusations[index].expiresAt
	})
	sendDatagram(d.env, newProbeRequest(current.node.Member), missing...)
}

// handleProbe tells all local deciders of this node that it is alive. Whichever probe first passes the end of a fade thus
// serves them all.
func (d *localDecider) handleProbe(from ident.Member) {
	now := d.env.Clock.Now()
	if now < d.nextReplyAt {
		return
	}
	d.nextReplyAt = now + d.timing.computeThresholds(d.timing.getTimeout(), 0).probeInterval
	others := slices.DeleteFunc(listLocalDeciders(d.state, d.env.Self), func(name string) bool { return name == from.Name })
	sendDatagram(d.env, newRefutation(d.env.Self, false), others...)
}

// announceHealth sends a notice to this node, and to those that have to act on it before the voters do.
func (d *localDecider) announceHealth(current *investigation, health Health) {
	notice, name := newNotice(current, health, d.env.Clock.Now()), current.node.Member.Name
	notice.IsLocal, notice.IsImminent = true, current.isImminent
	var recipients []string
	if current.phase == phaseDecided && !current.isSecondary {
		recipients = listDependents(d.state, name, true)
	} else if current.phase == phaseDecided || current.isImminent {
		recipients = listUpstreamOwners(d.state, name, d.env.Self.Name)
	}
	if !current.isSecondary {
		recipients = append(recipients, listSecondStandbys(d.state, name)...)
	}
	d.health.announceNotice(d.env, notice, recipients)
}
