package control

import (
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// versionFilter separates this node in both directions from nodes below controlstate.PreviousProtocolVersion, as a
// network partition would. Their data stays as it is until their upgrade.
//
// Such a node ignores the version of a sender, and would store what it misreads. It can be a member only while the state
// has such a version too, which a stored one keeps until all its members are upgraded or removed. A node of
// PreviousProtocolVersion forwards commands to it, so only nodes of the current version get messages until then.
type versionFilter struct {
	env   platform.Env
	state *controlstate.State
	// upgradedNodes holds the nodes whose last control message had the current version, while isRestricted.
	upgradedNodes map[string]bool
	// outdatedNodes holds the nodes that were reported in the log for their version.
	outdatedNodes map[string]bool
}

func newVersionFilter(env platform.Env, state *controlstate.State) *versionFilter {
	return &versionFilter{env: env, state: state, upgradedNodes: map[string]bool{}, outdatedNodes: map[string]bool{}}
}

func (f *versionFilter) isRestricted() bool {
	return f.state.ProtocolVersion() < controlstate.PreviousProtocolVersion && f.state.ClusterID() != 0
}

// admitVersion records the protocol version of a control message, and reports whether this node may handle it.
func (f *versionFilter) admitVersion(name string, version uint32) bool {
	requiredVersion := max(f.state.ProtocolVersion(), controlstate.PreviousProtocolVersion)
	if f.isRestricted() {
		f.upgradedNodes[name] = version >= controlstate.CurrentProtocolVersion
	}
	if version < requiredVersion && !f.outdatedNodes[name] {
		f.outdatedNodes[name] = true
		f.env.Logger.Warn("ignoring a node until it is upgraded", "node", name,
			"node_protocol_version", max(version, controlstate.FirstProtocolVersion), "required_protocol_version", requiredVersion)
	}
	return version >= requiredVersion
}

// maySend permits the requests for a newer view in any case, because they change nothing on their receiver.
func (f *versionFilter) maySend(to string, message platform.Message) bool {
	if !f.isRestricted() || f.upgradedNodes[to] || to == f.env.Self.Name {
		return true
	}
	envelope, _ := message.(*controlpb.Envelope)
	return envelope.GetPoll() != nil || envelope.GetFetch() != nil || envelope.GetChunkRequest() != nil
}

// newVersionProbe returns a message whose reply tells the version of its receiver.
func (f *versionFilter) newVersionProbe() *controlpb.Envelope {
	return &controlpb.Envelope{
		ClusterId: f.state.ClusterID(), ProtocolVersion: controlstate.CurrentProtocolVersion,
		Body: &controlpb.Envelope_Probe{Probe: &controlpb.Probe{}},
	}
}
