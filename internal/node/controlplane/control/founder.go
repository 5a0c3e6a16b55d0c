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
// stored. An incarnation has it from an operator's bootstrap or forced recovery. No answer of a peer can
// replace that: the peer may have lost its state too, or may have been away while the cluster grew.
type founderCheck struct {
	local
	isConfirmed bool
}

// isSuspended reports whether this node must not vote in the configuration of epoch.
func (c *founderCheck) isSuspended(epoch uint64) bool {
	return ident.IsFoundingConfigEpoch(epoch) && !c.isConfirmed
}

// isWaiting reports whether the view shows this node as a restarted founder, which may not vote yet.
func (c *founderCheck) isWaiting() bool {
	return c.isSuspended(c.state.ConfigEpoch()) && slices.ContainsFunc(c.state.Voters(), c.env.Self.IsRestartOf)
}

// explainWait returns, for the operator, why isWaiting holds.
func (c *founderCheck) explainWait() string {
	origin, command := "bootstrap", "bootstrap"
	if c.state.Generation() > 0 { // A bootstrap would wait for the join addresses that the recovery has given up.
		origin, command = "forced recovery", "recover --force"
	}
	return fmt.Sprintf("node %q has restarted as the only voter, and its disk may be an old copy. "+
		"Only if it has had no fellow voters since its %s, run `furrow cluster %s` on it", c.env.Self.Name, origin, command)
}
