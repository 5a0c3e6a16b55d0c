package detector

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// majorityCheck tells a decider whether it is on the majority side of any partition. Without it, the voters of a
// minority would propose the failure of every node that they cannot reach, and those proposals would commit when the
// partition heals. It probes the other voters, and only while the decider has a suspect.
type majorityCheck struct {
	env    platform.Env
	state  *controlstate.State
	timing *timing

	// repliedAt holds the time of each voter's last reply. It is nil while the check is stopped.
	repliedAt   map[string]time.Duration
	startedAt   time.Duration
	nextRoundAt time.Duration
	// reachedAt is when the replies last became a majority.
	reachedAt time.Duration
}

// getWindow returns how long a reply counts: long enough for two rounds, and shorter than the timeout, so that no
// reply from before a partition supports a verdict after it.
func (c *majorityCheck) getWindow() time.Duration { return c.timing.getTimeout() * 2 / 3 }

// probeIfDue starts the check or keeps it running.
func (c *majorityCheck) probeIfDue(now time.Duration) {
	if c.repliedAt == nil {
		c.repliedAt, c.startedAt, c.nextRoundAt = map[string]time.Duration{}, now, now
	}
	if now < c.nextRoundAt {
		return
	}
	c.nextRoundAt = now + c.timing.getTimeout()/4
	for _, voter := range c.state.Voters() {
		if voter.Name != c.env.Self.Name {
			sendDatagram(c.env, newProbe(voter, c.timing.learnedTimeout), voter.Name)
		}
	}
}

func (c *majorityCheck) stop() { c.repliedAt = nil }

func (c *majorityCheck) recordReply(name string, now time.Duration) {
	if c.repliedAt == nil {
		return
	}
	if !c.hearsMajority(now) {
		c.reachedAt = now
	}
	c.repliedAt[name] = now
}

// isConfirmed reports whether a majority has been heard for several probe intervals. When a partition heals, the
// voters' replies may arrive just before the suspect's.
func (c *majorityCheck) isConfirmed(now time.Duration) bool {
	return c.hearsMajority(now) && now-c.reachedAt >= c.timing.getTimeout()/5
}

func (c *majorityCheck) hearsMajority(now time.Duration) bool {
	window, replyCount := c.getWindow(), 0
	for _, voter := range c.state.Voters() {
		if repliedAt, found := c.repliedAt[voter.Name]; voter == c.env.Self || found && now-repliedAt <= window {
			replyCount++
		}
	}
	return 2*replyCount > len(c.state.Voters())
}

// lacksSeveralVoters reports whether more live voters have failed to reply than one fade and packet loss explain.
func (c *majorityCheck) lacksSeveralVoters(now time.Duration) bool {
	if c.repliedAt == nil || now-c.startedAt < c.timing.getResponseTime()+c.timing.getJitterAllowance() {
		return false
	}
	silentCount := 0
	for _, voter := range c.state.Voters() {
		if repliedAt, found := c.repliedAt[voter.Name]; voter != c.env.Self && c.state.IsLive(voter) && (!found || now-repliedAt > c.getWindow()) {
			silentCount++
		}
	}
	expectedLossCount := 2 * c.timing.lossRate * float64(len(c.state.Voters()))
	return silentCount >= 2+int(2*expectedLossCount)
}

// hasFailed reports whether a majority has had the time to reply, and has not.
func (c *majorityCheck) hasFailed(now time.Duration) bool {
	return c.repliedAt != nil && now-c.startedAt > c.getWindow() && !c.hearsMajority(now)
}
