package controlstate

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
)

// DrainRetentionProtocolVersion introduced Node.WasDraining.
const DrainRetentionProtocolVersion = 3

// Join creates or replaces the record of a node. The node becomes Up, unless Node.Status is NodeDraining or NodeDegraded.
// A live member that joins again, to change its address, keeps its status: it may not have seen the latest one.
// For the same reason, the state decides whether a member that was Down or removed is still draining.
// A non-zero Node.JoinCount must be the next join count, so that a delayed Join cannot displace a later incarnation.
type Join struct{ Node Node }

func (o Join) String() string             { return fmt.Sprintf("join node %s", o.Node.Member) }
func (o Join) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Node.Member.Name)) }

func (o Join) apply(state *State) verdict {
	node := o.Node
	previous, found := state.Node(node.Member.Name)
	if !found {
		drained, _ := state.drainedMembers.get(node.Member.Name)
		previous = &Node{Member: node.Member, WasDraining: drained == node.Member}
	}
	switch {
	case node.Member.Name == "":
		return invalidArgument
	case state.IsRevoked(node.Member.Name):
		return nodeRevoked
	case node.ProtocolVersion() < state.ProtocolVersion():
		return nodeOutdated
	case node.JoinCount != 0 && node.JoinCount != previous.JoinCount+1:
		return nodeRejoined
	}
	isDrainRecorded := state.ProtocolVersion() >= DrainRetentionProtocolVersion && previous.Member == node.Member
	switch {
	case state.ProtocolVersion() > FirstProtocolVersion && state.IsLive(node.Member):
		node.Status = previous.Status
	case isDrainRecorded && previous.WasDraining:
		node.Status = NodeDraining
	case node.Status != NodeDegraded && (node.Status != NodeDraining || isDrainRecorded):
		node.Status = NodeUp
	}
	node.JoinCount, node.Version, node.MeasuredCell = previous.JoinCount+1, previous.Version, ""
	if node.Zone == previous.Zone {
		node.MeasuredCell = previous.MeasuredCell
	}
	state.drainedMembers.remove(node.Member.Name)
	state.linkReports.remove(node.Member.Name)
	state.storeNode(node)
	return succeeded
}

// MarkDown declares one join of a member failed. It succeeds without effect if that join is already Down.
type MarkDown struct {
	Member    ident.Member
	JoinCount uint64
}

func (o MarkDown) String() string {
	return fmt.Sprintf("mark node %s down at join count %d", o.Member, o.JoinCount)
}
func (o MarkDown) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Member.Name)) }

func (o MarkDown) apply(state *State) verdict {
	node, result := state.matchNode(o.Member, o.JoinCount)
	if result == succeeded {
		state.setNodeStatus(*node, NodeDown)
	}
	return result
}

// Drain starts the planned departure of a member that is not Down.
type Drain struct{ Member ident.Member }

func (o Drain) String() string             { return fmt.Sprintf("drain node %s", o.Member) }
func (o Drain) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Member.Name)) }

func (o Drain) apply(state *State) verdict {
	node, result := state.matchLiveNode(o.Member)
	if result == succeeded {
		state.setNodeStatus(*node, NodeDraining)
	}
	return result
}

// CancelDrain makes a Draining member Up. It succeeds without effect if the member is Up or Degraded.
type CancelDrain struct{ Member ident.Member }

func (o CancelDrain) String() string             { return fmt.Sprintf("cancel the drain of node %s", o.Member) }
func (o CancelDrain) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Member.Name)) }

func (o CancelDrain) apply(state *State) verdict {
	node, result := state.matchLiveNode(o.Member)
	if result == succeeded && node.Status == NodeDraining {
		state.setNodeStatus(*node, NodeUp)
	}
	return result
}

// SetDegraded changes a member from Up to Degraded or back. It succeeds without effect if the member has another
// status, or if its record is no longer at Version.
type SetDegraded struct {
	Member     ident.Member
	Version    uint64
	IsDegraded bool
	IsStopping bool
}

func (o SetDegraded) String() string {
	return fmt.Sprintf("set node %s to degraded=%t at version %d", o.Member, o.IsDegraded, o.Version)
}
func (o SetDegraded) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Member.Name)) }

func (o SetDegraded) apply(state *State) verdict {
	node, found := state.Node(o.Member.Name)
	switch {
	case !found:
		return nodeNotFound
	case node.Member != o.Member:
		return nodeRejoined
	case node.Version != o.Version:
	case o.IsDegraded && node.Status == NodeUp:
		degraded := *node
		degraded.IsStopping = o.IsStopping
		state.setNodeStatus(degraded, NodeDegraded)
	case !o.IsDegraded && node.Status == NodeDegraded:
		state.setNodeStatus(*node, NodeUp)
	}
	return succeeded
}

// Remove deletes the record of one join of a member that is Down or Draining. Tasks that name it are unchanged.
type Remove struct {
	Member    ident.Member
	JoinCount uint64
}

func (o Remove) String() string {
	return fmt.Sprintf("remove node %s at join count %d", o.Member, o.JoinCount)
}
func (o Remove) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Member.Name)) }

func (o Remove) apply(state *State) verdict {
	node, result := state.matchNode(o.Member, o.JoinCount)
	switch {
	case result != succeeded:
		return result
	case node.Status == NodeUp, node.Status == NodeDegraded:
		return nodeIsUp
	}
	if node.WasDraining || node.Status == NodeDraining && state.ProtocolVersion() >= DrainRetentionProtocolVersion {
		state.drainedMembers.put(o.Member.Name, o.Member)
	}
	state.nodes.remove(o.Member.Name)
	state.nodesByCell = nil
	state.linkReports.remove(o.Member.Name)
	state.change.Nodes = append(state.change.Nodes, o.Member.Name)
	return succeeded
}

// Revoke locks a name out of the cluster permanently, and marks its node Down if it has a record.
type Revoke struct{ Name string }

func (o Revoke) String() string             { return fmt.Sprintf("revoke node %q", o.Name) }
func (o Revoke) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Name)) }

func (o Revoke) apply(state *State) verdict {
	if o.Name == "" {
		return invalidArgument
	}
	state.revokedNames.put(o.Name, struct{}{})
	state.spoolDisks.remove(o.Name)
	state.change.Nodes = append(state.change.Nodes, o.Name)
	if node, found := state.Node(o.Name); found {
		state.setNodeStatus(*node, NodeDown)
	}
	return succeeded
}

func (s *State) matchNode(member ident.Member, joinCount uint64) (*Node, verdict) {
	node, found := s.Node(member.Name)
	switch {
	case !found:
		return nil, nodeNotFound
	case node.Member != member || node.JoinCount != joinCount:
		return nil, nodeRejoined
	}
	return node, succeeded
}

func (s *State) matchLiveNode(member ident.Member) (*Node, verdict) {
	node, found := s.Node(member.Name)
	switch {
	case !found:
		return nil, nodeNotFound
	case node.Member != member:
		return nil, nodeRejoined
	case node.Status == NodeDown:
		return nil, nodeIsDown
	}
	return node, succeeded
}

func (s *State) setNodeStatus(node Node, status NodeStatus) {
	if node.Status != status {
		node.WasDraining = status == NodeDown && node.Status == NodeDraining && s.ProtocolVersion() >= DrainRetentionProtocolVersion
		node.Status = status
		s.storeNode(node)
	}
}
