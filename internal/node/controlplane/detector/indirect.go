package detector

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/detector/detectorpb"
	"furrow.example/furrow/internal/platform"
)

// When a link of a mesh fails, a decider and some observers lose their routes to a node that the others still hear. The
// decider then lacks the report of an observer, or the replies of several voters. In that case it asks the other observers
// and the voters to probe the suspect, and delays its verdict until they could have answered. A node that fails alone
// causes neither these messages nor this delay.

// routeBacklogDuration is how long links with a quarter of spare capacity need for the backlog of a route failure.
const routeBacklogDuration = 3 * platform.RouteRepairTimeout

// suspectCensus counts a decider's undecided investigations that have current reports.
type suspectCensus struct {
	// Of accusedCount suspects, dueCount should have been reported by all observers, and partialCount of those lack two reports.
	accusedCount, dueCount, partialCount int
}

func (c *suspectCensus) addInvestigation(current *investigation, now time.Duration, limits thresholds) {
	if current.phase >= phaseDecided || !current.isAccusedNow(now) && !current.isWaiting(now, limits) {
		return
	}
	c.accusedCount++
	if current.areReportsDue(now, limits) {
		c.dueCount++
		if len(current.accusations) < current.observerCount-1 {
			c.partialCount++
		}
	}
}

// suggestsFailedRoutes reports whether most of several suspects are probably still heard by several observers. The loss of
// about half of all nodes looks the same, so this justifies only a longer wait for the proof.
func (c suspectCensus) suggestsFailedRoutes() bool {
	return c.partialCount > maxObserverCount/2 && 2*c.partialCount >= c.dueCount
}

// requestProbesIfDue sends a round of probe requests if the evidence against a suspect is incomplete.
func (d *decider) requestProbesIfDue(current *investigation, now time.Duration, limits thresholds) {
	if !d.state.HasProtocol4() || !current.areReportsDue(now, limits) || now < current.nextRequestAt ||
		d.health.hasVoterVerdict(current.node.Member.Name) ||
		len(current.accusations) >= current.observerCount && !d.majority.lacksSeveralVoters(now) || d.isDecidedLocally(current, now) {
		return
	}
	suspect := current.node.Member
	recipients := RankVoters(d.state, suspect.Name)
	if len(current.accusations) < current.observerCount {
		recipients = append(recipients, listObserverNames(d.state, suspect.Name)...)
	}
	slices.Sort(recipients)
	recipients = slices.DeleteFunc(slices.Compact(recipients), func(name string) bool {
		return name == d.env.Self.Name || current.findAccusation(name) >= 0
	})
	sendDatagram(d.env, newProbeRequest(suspect), recipients...)

	current.nextRequestAt = now + limits.timeout
	if !current.hasRequestedProbes && len(recipients) > 0 {
		current.hasRequestedProbes, current.earliestVerdictAt = true, now+2*limits.responseTime+2*limits.jitterAllowance
		if current.hasLocalDeciders {
			current.earliestVerdictAt -= current.getRankDelay(limits) // It has passed before the suspicion.
		}
	}
}

// isDecidedLocally reports whether the evidence suffices for the suspect's standbys, so that waiting would prevent no failover.
func (d *decider) isDecidedLocally(current *investigation, now time.Duration) bool {
	return current.hasLocalDeciders && current.isConclusive(d.state, now, 0)
}

// handleProbeRequest keeps no state: the probe and its reply name the requester.
func handleProbeRequest(env platform.Env, from ident.Member, request *detectorpb.ProbeRequest) {
	if suspect := ident.DecodeMember(request.GetSuspect()); env.Network.HasSession(suspect.Name) {
		probe := &detectorpb.Probe{Incarnation: suspect.Incarnation, Requester: from.Name}
		sendDatagram(env, &detectorpb.Envelope{Message: &detectorpb.Envelope_Probe{Probe: probe}}, suspect.Name)
	}
}

// nodesPerIndirectReply raises the proof of failed routes on a flat network. Among thousands of nodes, two stalled ones
// often answer another node first.
const nodesPerIndirectReply = 100

// routeEvidence holds the proof that routes have failed: several suspects have answered other nodes before this decider. When a
// fade ends, the decider's own probes are answered first.
type routeEvidence struct {
	// repliedAt holds the times of those answers within platform.RouteRepairTimeout.
	repliedAt map[string]time.Duration
	// doubtedUntil follows the last census that suggested failed routes. Refutations soon remove its suspects.
	doubtedUntil time.Duration
	// failedUntil is when the routes should have been repaired.
	failedUntil time.Duration
}

// recordIndirectReply passes a new proof on to the other voters, which may reach no node that hears their suspects.
func (d *decider) recordIndirectReply(suspect string, now time.Duration) {
	e, requiredCount := &d.routes, 2
	if !d.state.HasGeography() {
		requiredCount += d.state.CountNodes() / nodesPerIndirectReply
	}
	maps.DeleteFunc(e.repliedAt, func(_ string, repliedAt time.Duration) bool { return now-repliedAt >= platform.RouteRepairTimeout })
	if e.repliedAt[suspect] = now; len(e.repliedAt) >= requiredCount && !e.haveFailed(now) {
		d.env.Logger.Info("routes have failed", "node", suspect)
		notice := &detectorpb.Envelope{Message: &detectorpb.Envelope_RouteFailure{RouteFailure: &detectorpb.RouteFailure{}}}
		sendDatagram(d.env, notice, RankVoters(d.state, d.env.Self.Name)...)
		e.recordFailure(now)
	}
}

func (e *routeEvidence) recordFailure(now time.Duration) {
	e.failedUntil = now + platform.RouteRepairTimeout
}

// haveFailed reports whether a suspect may be silent only for lack of a route, even if no node within reach hears it.
func (e *routeEvidence) haveFailed(now time.Duration) bool { return now < e.failedUntil }
