package epaxos

import (
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	// TolerantVoterCount is the smallest configuration that keeps a quorum after maxRollbacks losses.
	TolerantVoterCount = 2*maxRollbacks + 1
	// restartProbeRounds is how long a restarted voter waits for the other voters before it counts them as absent.
	restartProbeRounds = 10
	// restartPauseRounds separates its probes.
	restartPauseRounds = 6
	// maxOmittedProbes consecutive probes are omitted while another voter reconfigures, which would have to answer them.
	maxOmittedProbes = 16
)

// restart runs on a restarted voter until its configuration ends.
//
// The voter's disk may be an old copy, so it does not vote while a quorum of unrestarted voters answers: those
// can replace it. Otherwise it waits for an enlarged quorum, copies all commits of that quorum, and only then votes.
// The only command that it proposes is a Reconfigure to the voters that answer, under their current incarnations, and
// to as many of the others as TolerantVoterCount requires.
// A configuration thus resumes unattended after all of its voters have lost power; see absence.go if some do not return.
type restart struct {
	group   *Group
	replica *replica
	// eligibleCount counts the probes after which this voter could have proposed the Reconfigure.
	eligibleCount     int
	hasSkippedIndexes bool
	// restarted holds the voters that have answered any probe as restarted ones. One that reconfigures is often too busy to answer.
	restarted           voterSet
	omissibleProbeCount int
	// nextVoters is not nil while a Reconfigure waits for the proposal window.
	nextVoters []ident.Member
}

func newRestart(g *Group) *restart {
	s := &restart{group: g, replica: g.replica}
	g.env.Clock.AfterFunc(0, s.probeVoters)
	return s
}

func (s *restart) probeVoters() {
	g := s.group
	if g.restart != s {
		return
	}
	if s.omissibleProbeCount > 0 && s.isAnotherVoterResuming() {
		s.omissibleProbeCount--
		s.scheduleProbe()
		return
	}
	g.probeAllVoters(s.replica.config, newRoundsTimeout(g.env, restartProbeRounds), func(result *probeResult) {
		if g.restart == s {
			s.handleProbeResult(result)
			s.scheduleProbe()
		}
	})
}

func (s *restart) scheduleProbe() {
	platform.RunAfterTimeout(s.group.env, newRoundsTimeout(s.group.env, restartPauseRounds), s.probeVoters)
}

func (s *restart) handleProbeResult(result *probeResult) {
	r := s.replica
	s.nextVoters, s.omissibleProbeCount = nil, 0
	s.restarted |= result.responders.all &^ result.responders.unrestarted
	if !r.quorums.isQuorum(result.responders) {
		s.group.absence.start()
		return
	}
	if result.responders.unrestarted.count() >= r.quorums.regular || !s.mergeProgress(result) {
		return
	}
	if !r.isVoting {
		r.env.Logger.Info("voting as a restarted voter", "epoch", r.config.Epoch, "responders", len(result.replies))
		r.counters.RestartActivations++
		r.isVoting = true
	}
	r.monitor.schedule()

	// The restarted voters propose one probe apart, in the order of the configuration, so that usually only one does.
	var voters []ident.Member
	retained := s.selectRetainedVoters(result.responders.all)
	for index, member := range r.config.Voters {
		reply, hasReplied := result.replies[index]
		if !hasReplied {
			if retained.contains(index) {
				voters = append(voters, member)
			}
			continue
		}
		voters = append(voters, reply.member)
	}
	s.omissibleProbeCount = maxOmittedProbes
	if s.isAnotherVoterResuming() {
		return
	}
	s.eligibleCount++
	if s.eligibleCount > s.getRank() {
		s.skipUsedIndexes()
		s.nextVoters = voters
		s.submitReconfigure()
	}
}

// getRank returns the number of restarted voters that precede this one.
func (s *restart) getRank() int { return (s.restarted & (1<<s.replica.self.index - 1)).count() }

// isAnotherVoterResuming reports whether a Reconfigure, or the recoveries that precede it, are in progress. They outlast many
// probes on busy voters, and each further voter that begins adds proposalWindow recoveries and aborts those of the others.
// The monitor decides those instances if their voter makes no progress.
func (s *restart) isAnotherVoterResuming() bool {
	if s.hasSkippedIndexes {
		return false
	}
	r := s.replica
	return slices.ContainsFunc(r.log.listUncommitted(), func(pending *instance) bool {
		isSkippedIndex := s.restarted.contains(pending.id.Coordinator) && (s.getRank() > 0 || !pending.promisedBallot.isInitial())
		return (isSkippedIndex || r.log.hasBarrier()) && !r.isSilent(pending.getBallotOwner())
	})
}

// selectRetainedVoters extends responders to TolerantVoterCount, first with the voters that may still have their disks.
func (s *restart) selectRetainedVoters(responders voterSet) voterSet {
	retained := responders
	for _, isWiped := range []bool{false, true} {
		for index := range s.replica.config.Voters {
			if retained.count() < TolerantVoterCount && s.replica.quorums.wiped.contains(index) == isWiped {
				retained = retained.with(index)
			}
		}
	}
	return retained
}

// mergeProgress requests the commits of the responders. Once this voter has them all, it also adopts their knowledge
// of the uncommitted instances.
func (s *restart) mergeProgress(result *probeResult) (isCaughtUp bool) {
	r := s.replica
	requested, known := slices.Clone(r.log.committed), slices.Clone(r.log.known)
	for _, index := range slices.Sorted(maps.Keys(result.replies)) {
		reply := result.replies[index]
		known.addAll(reply.known)
		if !requested.containsAll(reply.committed) {
			requested.addAll(reply.committed)
			r.catchUp.sendStatus(index, true)
		}
	}
	if !r.log.committed.containsAll(requested) || !r.log.isValidPrefixSet(known) {
		return false
	}
	r.log.known = known
	return true
}

// skipUsedIndexes moves this voter's next index beyond all that its earlier incarnations may have used. Whatever
// they executed is known to the quorum just merged, and they proposed at most proposalWindow further. The skipped
// instances must commit before the window admits a proposal, which extends the argument to later incarnations.
func (s *restart) skipUsedIndexes() {
	if s.hasSkippedIndexes {
		return
	}
	s.hasSkippedIndexes = true
	r := s.replica
	r.log.known[r.self.index] += proposalWindow
	for _, pending := range r.log.listUncommitted() {
		if pending.attempt == nil {
			r.beginRecovery(pending)
		}
	}
	r.monitor.schedule()
}

func (s *restart) submitReconfigure() {
	if s.nextVoters != nil && s.replica.canPropose() {
		s.replica.proposeCommand(Command{Voters: s.nextVoters})
		s.nextVoters = nil
	}
}
