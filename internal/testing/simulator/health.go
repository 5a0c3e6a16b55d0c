package simulator

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/scheduler"
)

// WaitUntilHealthy runs the world until the cluster can take any two further losses: every active node is a member,
// all voters with a possible replacement are active, and every task runs with three replicas and its witnesses.
func (c *Cluster) WaitUntilHealthy() error { return c.WaitUntil(c.checkHealth) }

func (c *Cluster) checkHealth() error {
	active := c.ListActiveNodes()
	state := active[0].Control.State()
	var zones, upZones []string
	for _, member := range active {
		if self := member.Env.Self; !member.Control.IsMember() || !state.IsLive(self) {
			return fmt.Errorf("node %v is not a member", self)
		}
		if epoch := member.Control.State().ConfigEpoch(); epoch != state.ConfigEpoch() {
			return fmt.Errorf("node %v is in configuration %d, and %v in %d", member.Env.Self, epoch, active[0].Env.Self, state.ConfigEpoch())
		}
		record, _ := state.Node(member.Env.Self.Name)
		zones = append(zones, record.Zone)
		// A node whose capacity was lowered while it ran counts as full, and stays degraded.
		if record.Status != controlstate.NodeDegraded || !slices.Contains(c.nodesWithReducedCapacity, member) {
			upZones = append(upZones, record.Zone)
		}
	}
	voters := listExpectedVoters(state)
	if minimum := min(countRequiredVoters(zones, len(zones)), countRequiredVoters(upZones, len(zones))); len(voters) < minimum {
		return fmt.Errorf("voters are %v; expected at least %d", voters, minimum)
	}
	for _, voter := range voters {
		if !c.isActiveMember(voter) || !c.nodes[voter.Name].Control.IsVoter() {
			return fmt.Errorf("voter %v of %v does not vote", voter, voters)
		}
	}
	for _, pipeline := range state.Pipelines() {
		for _, record := range state.TasksOfPipeline(pipeline.ID) {
			if err := c.checkTaskHealth(record); err != nil {
				return err
			}
		}
	}
	return nil
}

// countRequiredVoters returns the minimum voter count, given the zone of each eligible node. It is the largest count from five up at
// which no zone needs a majority, or the full count if there is none. It does not call the scheduler's zone rule, which it checks.
func countRequiredVoters(zones []string, nodeCount int) int {
	zoneSizes := map[string]int{}
	for _, zone := range zones {
		zoneSizes[zone]++
	}
	fullCount := min(9, scheduler.CountVoters(nodeCount))
	for count := fullCount; count >= 5; count -= 2 {
		eligibleCount := 0
		for _, size := range zoneSizes {
			eligibleCount += min(size, count/2)
		}
		if eligibleCount >= count {
			return count
		}
	}
	return fullCount
}

// listExpectedVoters omits the absent voters that no node can replace.
func listExpectedVoters(state *controlstate.State) []ident.Member {
	return slices.DeleteFunc(slices.Clone(state.Voters()), func(voter ident.Member) bool { return scheduler.IsRetainedVoter(state, voter) })
}

func (c *Cluster) checkTaskHealth(record *controlstate.Task) error {
	status := c.GetTaskStatus(record.ID)
	if err := c.checkDamageRepaired(record.ID, status.Replicas); err != nil {
		return err
	}
	if status.State != "running" || status.IsUnderReplicated {
		return fmt.Errorf("task %+v has status %+v", record, status)
	}
	if c.countInactive(record.Witnesses.Members) > 1 {
		return fmt.Errorf("task %+v has lost two witnesses", record)
	}
	return nil
}

func (c *Cluster) countInactive(members []ident.Member) (count int) {
	for _, member := range members {
		if !c.isActiveMember(member) {
			count++
		}
	}
	return count
}
