package epaxos

import "time"

const (
	absenceProbeTimeout = time.Second
	// absenceProbeCount consecutive probes take the 7 s after which an absent node counts as a loss.
	absenceProbeCount = 7
)

// absenceCheck lets two of three voters continue without the third, which they could otherwise never replace.
//
// A voter that has been silent for absenceProbeCount probes is one of the maxRollbacks losses, so one of the other two
// keeps its state. Each of those probes needs the replies of both: a voter that is itself isolated proves nothing.
// The first message of the third voter ends the exception. Quorums are majorities even after a wrong verdict.
type absenceCheck struct {
	group   *Group
	replica *replica

	isProbing bool
	// responders are the only voters that have answered the last probeCount probes.
	responders voterSet
	probeCount int
}

// start is called while instances stay uncommitted.
func (c *absenceCheck) start() {
	if q := c.replica.quorums; q.regular > q.majority && !c.isProbing {
		c.isProbing = true
		c.group.probeAllVoters(c.replica.config, absenceProbeTimeout, c.handleProbeResult)
	}
}

func (c *absenceCheck) handleProbeResult(result *probeResult) {
	r, responders := c.replica, result.responders.all
	c.isProbing = false
	if responders != c.responders {
		c.responders, c.probeCount = responders, 0
	}
	if r.isClosed || responders.count() != r.quorums.majority {
		return
	}
	if c.probeCount++; c.probeCount < absenceProbeCount {
		c.start()
		return
	}
	r.env.Logger.Warn("voting without an absent voter", "epoch", r.config.Epoch)
	r.quorums.regular = r.quorums.majority
	r.restartAttempts()
}

// noteMessage also takes the probe replies that a slow disk has delayed beyond absenceProbeTimeout. Other messages do
// not interrupt the probes, because a voter that sends but does not receive never votes.
func (c *absenceCheck) noteMessage(from voter, isProbeReply bool) {
	if !c.responders.contains(from.index) && (isProbeReply || c.probeCount == absenceProbeCount) {
		c.probeCount = 0
		c.replica.quorums.regular = newQuorums(len(c.replica.config.Voters)).regular
	}
}
