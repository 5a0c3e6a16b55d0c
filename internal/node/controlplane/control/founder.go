package control

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// founderCheck keeps a restarted founder from founding the cluster a second time.
//
// Until a cluster has three voters, its founder is a quorum by itself, and so is every copy of its disk from that time.
// Nothing on a disk can show that the cluster has not grown since. The permission to vote alone is therefore never
// stored. An incarnation has it from an operator's bootstrap or forced recovery, or from a survey: the recorded members,
// this node's join addresses, and the join addresses of all those in turn must answer, and know no later configuration.
type founderCheck struct {
	local
	addresses *addressBook
	prober    *prober

	isSurveying, isConfirmed bool
	// pendingAddresses have not confirmed the last survey.
	pendingAddresses []string
}

// isSuspended reports whether this node must not vote in the configuration of epoch.
func (c *founderCheck) isSuspended(epoch uint64) bool {
	return ident.IsFoundingConfigEpoch(epoch) && !c.isConfirmed
}

// isWaiting reports whether the view shows this node as a restarted founder, which may not vote yet.
func (c *founderCheck) isWaiting() bool {
	return c.isSuspended(c.state.ConfigEpoch()) && slices.ContainsFunc(c.state.Voters(), c.env.Self.IsRestartOf)
}

// start must follow each change of the voters.
func (c *founderCheck) start() {
	if c.isSurveying || !c.isWaiting() {
		return
	}
	targets := slices.Clone(c.addresses.joinAddresses)
	for _, node := range c.state.Nodes() {
		if node.Member.Name != c.env.Self.Name {
			targets = append(targets, node.Address)
		}
	}
	c.pendingAddresses = c.selectOtherAddresses(targets)
	c.env.Logger.Warn("waiting for a confirmation to vote alone", "reason", c.explainWait())
	if len(c.pendingAddresses) > 0 {
		c.isSurveying = true
		c.surveyAddresses(c.pendingAddresses)
	}
}

// selectOtherAddresses returns addresses in order, without duplicates and without this node's own.
func (c *founderCheck) selectOtherAddresses(addresses []string) []string {
	isOwn := func(address string) bool { return address == c.addresses.ownAddress }
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), isOwn)
}

func (c *founderCheck) surveyAddresses(targets []string) {
	c.prober.start(&survey{
		targets:       targets,
		send:          c.sendToAddress,
		isBootstrap:   true,
		requiredCount: len(targets),
		deadline:      c.env.Clock.Now() + surveyTimeout,
		done:          func(replies map[string]surveyReply) { c.handleReplies(targets, replies) },
	})
}

func (c *founderCheck) handleReplies(targets []string, replies map[string]surveyReply) {
	if !c.isWaiting() {
		c.isSurveying = false
		return
	}
	known, hasOtherNode := slices.Clone(targets), false
	for _, target := range targets {
		reply, hasReplied := replies[target]
		known = append(known, reply.joinAddresses...)
		hasOtherNode = hasOtherNode || hasReplied && reply.member.Name != c.env.Self.Name
	}
	known = c.selectOtherAddresses(known)
	c.pendingAddresses = slices.DeleteFunc(slices.Clone(known), func(address string) bool {
		reply, hasReplied := replies[address]
		return hasReplied && reply.position.Epoch() <= c.state.ConfigEpoch()
	})
	if len(c.pendingAddresses) == 0 && hasOtherNode {
		c.isConfirmed = true
		return
	}
	c.env.Clock.AfterFunc(c.getReplyTimeout(), func() { c.surveyAddresses(known) })
}

// explainWait returns, for the operator, why isWaiting holds.
func (c *founderCheck) explainWait() string {
	cause := "it has no join address to ask"
	if len(c.pendingAddresses) > 0 {
		cause = fmt.Sprintf("it waits for the nodes at %v", c.pendingAddresses)
	}
	return fmt.Sprintf("node %q has restarted as the only voter, and its disk may be an old copy; %s. "+
		"Only if it has had no fellow voters since its bootstrap or forced recovery, run `furrow cluster bootstrap` on it",
		c.env.Self.Name, cause)
}
