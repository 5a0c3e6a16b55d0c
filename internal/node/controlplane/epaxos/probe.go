package epaxos

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// CheckQuorum reports whether a quorum of voters answers within timeout. Two of three count, although they first wait
// for the third. It proposes nothing, and works on any node that knows a configuration.
func (g *Group) CheckQuorum(timeout time.Duration, done func(hasQuorum bool)) {
	g.CountResponders(0, timeout, func(_ int, hasQuorum bool) { done(hasQuorum) })
}

// CountResponders is CheckQuorum that also waits for minCount voters.
func (g *Group) CountResponders(minCount int, timeout time.Duration, done func(responderCount int, hasQuorum bool)) {
	isSufficient := func(result *probeResult) bool { return result.hasQuorum() && len(result.replies) >= minCount }
	g.beginProbe(g.Config, newFixedTimeout(timeout), isSufficient, func(result *probeResult) { done(len(result.replies), result.hasQuorum()) })
}

// FindSilentVoters is CheckQuorum that also waits for each voter that isExpected, and reports those without a reply.
func (g *Group) FindSilentVoters(isExpected func(ident.Member) bool, timeout time.Duration, done func(silent []ident.Member, hasQuorum bool)) {
	// These outlast a change of the configuration, which restarts the probe's result.
	hasRepliedByDisk, hasQuorum := map[uint64]bool{}, false
	listSilent := func() []ident.Member {
		return slices.DeleteFunc(slices.Clone(g.config.Voters), func(member ident.Member) bool { return hasRepliedByDisk[member.Disk] })
	}
	isSufficient := func(result *probeResult) bool {
		for _, member := range result.listResponders() {
			hasRepliedByDisk[member.Disk] = true
		}
		hasQuorum = hasQuorum || result.hasQuorum()
		return hasQuorum && !slices.ContainsFunc(listSilent(), isExpected)
	}
	g.beginProbe(g.Config, newFixedTimeout(timeout), isSufficient, func(*probeResult) { done(listSilent(), hasQuorum) })
}

// probeAllVoters waits until all voters of config have answered, or the result of computeTimeout has passed.
func (g *Group) probeAllVoters(config Config, computeTimeout func() time.Duration, done func(*probeResult)) {
	hasAllReplies := func(result *probeResult) bool { return len(result.replies) == len(config.Voters) }
	g.beginProbe(func() Config { return config }, computeTimeout, hasAllReplies, done)
}

// progress is the durable state of a voter at some time after the start of a probe.
type progress struct {
	member           ident.Member
	committed, known prefixSet
}

// probeResult holds the replies of the voters of one configuration. It is the zero value until the first reply.
type probeResult struct {
	config     Config
	responders tally
	// replies is keyed by the index of the voter.
	replies map[int]progress
}

// listResponders returns the incarnations that have replied, in the order of the configuration.
func (r *probeResult) listResponders() (members []ident.Member) {
	for index := range r.config.Voters {
		if reply, hasReplied := r.replies[index]; hasReplied {
			members = append(members, reply.member)
		}
	}
	return members
}

func (r *probeResult) hasQuorum() bool {
	sizes := newQuorums(len(r.config.Voters))
	sizes.regular = sizes.majority
	return len(r.replies) > 0 && sizes.isQuorum(r.responders)
}

// probe polls the voters of a configuration until their replies suffice or its deadline passes.
type probe struct {
	// getConfig returns that configuration. The result starts over when it changes.
	getConfig                func() Config
	result                   probeResult
	isSufficient             func(*probeResult) bool
	done                     func(*probeResult)
	retransmission, deadline *platform.Alarm
}

func (g *Group) beginProbe(
	getConfig func() Config, computeTimeout func() time.Duration, isSufficient func(*probeResult) bool, done func(*probeResult),
) {
	// A random nonce excludes the replies to earlier incarnations.
	nonce, retryCount, startTime := g.env.Random.Uint64(), 0, g.env.Clock.Now()
	started := &probe{getConfig: getConfig, isSufficient: isSufficient, done: done}
	broadcast := func() {
		config, body := getConfig(), &epaxospb.Envelope_Probe{Probe: &epaxospb.Probe{Nonce: nonce}}
		for index, member := range config.Voters {
			if started.result.config.Epoch == config.Epoch && started.result.responders.all.contains(index) {
				continue
			}
			if retryCount == 0 || !platform.IsRepetitionRedundant(g.env.Network, member.Name, g.env.Clock.Now()-startTime) {
				g.sendMessage(member.Name, platform.ClassUrgent, &epaxospb.Envelope{Epoch: config.Epoch, Body: body})
			}
		}
		started.retransmission.ResetTimeout(g.env.Network, newRetryTimeout(g.env, retryCount))
		retryCount++
	}
	started.retransmission = platform.NewAlarm(g.env.Clock, broadcast)
	started.deadline = platform.NewAlarm(g.env.Clock, func() { g.endProbe(nonce) })
	started.deadline.ResetTimeout(g.env.Network, computeTimeout)
	g.probes[nonce] = started
	broadcast()
}

func (g *Group) endProbe(nonce uint64) {
	ended := g.probes[nonce]
	delete(g.probes, nonce)
	ended.retransmission.Stop()
	ended.deadline.Stop()
	ended.done(&ended.result)
}

func (g *Group) answerProbe(to string, request *epaxospb.Probe) {
	log := g.replica.log
	if g.replica.self.isRestarted && !g.application.CanResume(log.epoch) {
		return
	}
	reply := &epaxospb.ProbeReply{Nonce: request.GetNonce(), Committed: slices.Clone(log.committed), Known: slices.Clone(log.known)}
	envelope := &epaxospb.Envelope{Epoch: log.epoch, Body: &epaxospb.Envelope_ProbeReply{ProbeReply: reply}}
	g.env.Store.Sync(func() { g.sendMessage(to, platform.ClassUrgent, envelope) })
}

func (g *Group) handleProbeReply(sender ident.Member, epoch uint64, reply *epaxospb.ProbeReply) {
	current := g.probes[reply.GetNonce()]
	if current == nil {
		return
	}
	config := current.getConfig()
	from, isVoter := config.findVoter(sender)
	if epoch != config.Epoch || !isVoter ||
		len(reply.GetCommitted()) != len(config.Voters) || len(reply.GetKnown()) != len(config.Voters) {
		return
	}
	result := &current.result
	if result.config.Epoch != epoch {
		*result = probeResult{config: config, replies: map[int]progress{}}
	}
	result.responders.add(from)
	result.replies[from.index] = progress{member: sender, committed: reply.GetCommitted(), known: reply.GetKnown()}
	if current.isSufficient(result) {
		g.endProbe(reply.GetNonce())
	}
}
