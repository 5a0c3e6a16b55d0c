// Package placement chooses nodes for roles.
//
// A Planner chooses the owners and standbys that the scheduler proposes; it is a pure function of the control state.
// A Policy chooses the followers and witnesses of this node's own logs; it needs no quorum and tolerates a stale view.
//
// On a flat network both spread the copies of a task over three zones. On a mesh they keep two in the pipeline's home, and one in
// an adjacent cell. Otherwise they prefer the nodes whose radios carry the least.
package placement

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/platform"
)

// Control is the part of control.Service that a Policy uses.
type Control interface {
	State() *controlstate.State
	Watch(listener func(controlstate.Change))
}

// Detector is the part of detector.Detector that a Policy uses.
type Detector interface {
	Health(name string) detector.Health
}

// Policy chooses the followers and witnesses of the logs that this node owns.
type Policy struct {
	env       platform.Env
	state     *controlstate.State
	detector  Detector
	witnesses *witnessChooser

	// The remaining fields are derived from the membership on first use after it has changed.
	isMembershipChanged bool
	hasSeveralZones     bool
	hasSeveralCells     bool
}

// New returns this node's Policy. Call it before other listeners of control use the Policy.
func New(env platform.Env, control Control, detector Detector) *Policy {
	policy := &Policy{env: env, state: control.State(), detector: detector, isMembershipChanged: true}
	policy.witnesses = newWitnessChooser(policy.state)
	control.Watch(func(change controlstate.Change) {
		policy.witnesses.handleChange(change)
		policy.isMembershipChanged = policy.isMembershipChanged || len(change.Nodes) > 0 || change.Voters
	})
	return policy
}

func (p *Policy) refreshMembership() {
	if !p.isMembershipChanged {
		return
	}
	p.isMembershipChanged = false
	upNodes := ListUpNodes(p.state)
	p.hasSeveralZones = spansSeveralZones(upNodes)
	p.hasSeveralCells = p.state.HasGeography() && slices.ContainsFunc(upNodes, func(node *controlstate.Node) bool { return !p.state.ShareCell(upNodes[0], node) })
}

// CanOwn reports whether this node meets the requirements of task.
func (p *Policy) CanOwn(task *controlstate.Task) bool {
	own, found := p.state.Node(p.env.Self.Name)
	planner := NewPlanner(p.state, func(string) Condition { return Stable })
	return found && planner.FindUnmetRequirement(task, []*controlstate.Node{own}) == ""
}

// ListUpNodes returns the nodes that may be given roles, sorted by name.
func ListUpNodes(state *controlstate.State) []*controlstate.Node {
	nodes := make([]*controlstate.Node, 0, len(state.Nodes()))
	for _, node := range state.Nodes() {
		if node.Status == controlstate.NodeUp {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// CountWithinZoneLimit counts nodes, but at most zoneLimit in each zone.
func CountWithinZoneLimit(nodes []*controlstate.Node, zoneLimit int) (count int) {
	zoneCounts := map[string]int{}
	for _, node := range nodes {
		if zoneCounts[node.Zone]++; zoneCounts[node.Zone] <= zoneLimit {
			count++
		}
	}
	return count
}

func spansSeveralZones(nodes []*controlstate.Node) bool {
	for _, node := range nodes {
		if node.Zone != nodes[0].Zone {
			return true
		}
	}
	return false
}

// costIf returns cost if condition holds, and otherwise zero.
func costIf(condition bool, cost int) int {
	if condition {
		return cost
	}
	return 0
}

// cheapest tracks the node with the lowest cost, and among equal costs the lowest tiebreak.
type cheapest struct {
	node     *controlstate.Node
	cost     int
	tiebreak uint64
}

func (c *cheapest) offer(node *controlstate.Node, cost int, tiebreak uint64) {
	if c.node == nil || cost < c.cost || cost == c.cost && tiebreak < c.tiebreak {
		*c = cheapest{node: node, cost: cost, tiebreak: tiebreak}
	}
}
