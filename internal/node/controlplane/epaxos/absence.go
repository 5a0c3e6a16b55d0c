package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/diskmark"
)

// absenceProbeCount consecutive probes take the time after which an absent node counts as a loss.
const absenceProbeCount = 7

// absenceCheck lets a majority that is no quorum continue without the other voters, which it could otherwise never
// replace.
//
// A voter that has been silent for absenceProbeCount probes is one of the maxRollbacks losses, so fewer of the responders
// can have lost state. Each of those probes needs the replies of the same majority: a voter that is itself isolated
// proves nothing. There are three exceptions to the quorum sizes:
//
//   - Two of three unrestarted voters are a regular quorum.
//   - Absent voters complete an enlarged quorum as wiped ones do, if disk marks leave a regular quorum of intact
//     responders. Only as many are counted as are missing, so every decision needs every responder.
//   - So do the voters that consensus has marked Down, if all others answer. A configuration of up to TolerantVoterCount
//     keeps such voters, and must still tolerate the rollbacks that it would without them.
//
// The first message of another voter or incarnation ends the exception. Quorums are majorities even after a wrong verdict.
type absenceCheck struct {
	group   *Group
	replica *replica

	isProbing         bool
	hasRestartedVoter bool
	// responders are the only voters that have answered the last probeCount probes.
	responders []ident.Member
	probeCount int
}

// start is called while instances stay uncommitted, or a restarted voter finds no quorum.
func (c *absenceCheck) start() {
	if q := c.replica.quorums; (q.regular > q.majority || c.hasRestartedVoter) && !c.isProbing {
		c.isProbing = true
		timeout := c.group.env.Network.TimeScale().AbsenceTimeout() / absenceProbeCount
		c.group.probeAllVoters(c.replica.config, newFixedTimeout(timeout), c.handleProbeResult)
	}
}

func (c *absenceCheck) handleProbeResult(result *probeResult) {
	r, q := c.replica, &c.replica.quorums
	c.isProbing = false
	if responders := result.listResponders(); !slices.Equal(responders, c.responders) {
		c.responders, c.probeCount, q.absent = responders, 0, 0
	}
	if r.isClosed || len(c.responders) < q.majority || q.isQuorum(result.responders) {
		return
	}
	intactCount := c.countIntactResponders(result) // The observers are queried during all probes.
	c.probeCount = min(c.probeCount+1, absenceProbeCount)
	switch hasWaited := c.probeCount == absenceProbeCount; {
	case hasWaited && result.responders.unrestarted.count() >= q.majority:
		q.regular = q.majority
	case hasWaited && (intactCount >= max(q.majority, maxRollbacks+1) || c.areOnlyRetainedVotersSilent(result)):
		q.completeWithAbsentVoters(result.responders.all)
	default:
		c.start()
		return
	}
	r.env.Logger.Warn("voting without an absent voter", "epoch", r.config.Epoch, "responders", c.responders)
	r.counters.AbsenceExceptions++
	r.restartAttempts()
}

// areOnlyRetainedVotersSilent reports whether the responders would be an enlarged quorum without the voters that are Down.
func (c *absenceCheck) areOnlyRetainedVotersSilent(result *probeResult) bool {
	voters, answering := c.replica.config.Voters, result.responders.all|c.replica.quorums.wiped
	for index, member := range voters {
		if !answering.contains(index) && !c.isRetained(member) {
			return false
		}
	}
	return len(result.replies) > maxRollbacks
}

// isRetained reports whether voter is Down in a configuration that keeps such voters.
func (c *absenceCheck) isRetained(voter ident.Member) bool {
	return len(c.replica.config.Voters) <= TolerantVoterCount && c.group.application.IsDown(voter.Name)
}

// countIntactResponders returns how many responders may be relied on to have all their votes.
//
// If all have restarted, the observers of their disks may be as absent as the other voters, and it must suffice that no
// reachable one knows of a rollback. But an unrestarted responder may be on the minority side of a partition, which one
// rolled-back voter must not turn into a majority. Then a majority of its observers has to confirm each restarted disk.
// That does not apply to a retained voter, whose observers may have left with it. The silent voters are then the losses.
func (c *absenceCheck) countIntactResponders(result *probeResult) int {
	unrestartedCount := result.responders.unrestarted.count()
	count := unrestartedCount
	for index, earlier := range c.replica.config.Voters {
		if reply, hasReplied := result.replies[index]; hasReplied && reply.member != earlier {
			verdict := c.group.marks.VerifyDisk(earlier, reply.member)
			if verdict == diskmark.Intact || verdict == diskmark.Unknown && (unrestartedCount == 0 || c.isRetained(earlier)) {
				count++
			}
		}
	}
	return count
}

// noteMessage also takes the probe replies that a slow disk has delayed beyond the timeout of a probe. Other messages do
// not interrupt the probes, because a voter that sends but does not receive never votes.
func (c *absenceCheck) noteMessage(sender ident.Member, isRestarted, isProbeReply bool) {
	c.hasRestartedVoter = c.hasRestartedVoter || isRestarted
	if !slices.Contains(c.responders, sender) && (isProbeReply || c.probeCount == absenceProbeCount) {
		q := &c.replica.quorums
		c.probeCount, q.regular, q.absent = 0, newQuorums(len(c.replica.config.Voters)).regular, 0
	}
}
