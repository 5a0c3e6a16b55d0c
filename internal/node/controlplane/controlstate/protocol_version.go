package controlstate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// The versions of the protocol between nodes: their messages, the control operations and the records of task logs.
const (
	FirstProtocolVersion = 1
	// PreviousProtocolVersion is that of the last release, the only earlier one with which a node shares a cluster.
	PreviousProtocolVersion = 3
	CurrentProtocolVersion  = 4
)

// ProtocolVersion returns the highest version that the node's release implements.
func (n *Node) ProtocolVersion() uint32 {
	return cmp.Or(n.OtherProtocolVersion, CurrentProtocolVersion)
}

// ProtocolVersion returns a version that all present and future members implement. A node must not send or store
// anything that this version would misread.
func (s *State) ProtocolVersion() uint32 { return max(s.protocolVersion, FirstProtocolVersion) }

// HasProtocol4 reports whether all present and future members implement version 4. Until then a node sends and stores
// nothing that a node of version 3 would misread. The result changes only at a barrier, and reaches nodes at different times.
func (s *State) HasProtocol4() bool { return s.protocolVersion >= 4 }

// CanRaiseProtocolVersion reports whether the next barrier raises ProtocolVersion.
func (s *State) CanRaiseProtocolVersion() bool {
	return s.ProtocolVersion() < CurrentProtocolVersion && s.findLowestProtocolVersion() > s.ProtocolVersion()
}

// ListNodesBelowProtocol names the members that keep ProtocolVersion below version.
func (s *State) ListNodesBelowProtocol(version uint32) (names []string) {
	for _, node := range s.Nodes() {
		if node.ProtocolVersion() < version {
			names = append(names, node.Member.Name)
		}
	}
	return names
}

// findLowestProtocolVersion includes the nodes that are Down, because they may return before their removal.
func (s *State) findLowestProtocolVersion() uint32 {
	version := uint32(CurrentProtocolVersion)
	for _, node := range s.Nodes() {
		version = min(version, node.ProtocolVersion())
	}
	return version
}

// versionHandlerFormat encodes the versions of a node as its last handler name. A node of version 1 would drop a new
// field from its snapshots, and so would not know after its own upgrade which nodes were upgraded before it.
const versionHandlerFormat = "furrow protocol %d release %q"

// architectureHandlerPrefix encodes the architecture as the name before that, for the same reason.
const architectureHandlerPrefix = "furrow architecture "

func (n *Node) encodeHandlers() []string {
	if n.ProtocolVersion() == FirstProtocolVersion {
		return n.Handlers
	}
	encoded := slices.Clip(n.Handlers)
	if n.Architecture != "" {
		encoded = append(encoded, architectureHandlerPrefix+n.Architecture)
	}
	return append(encoded, fmt.Sprintf(versionHandlerFormat, n.ProtocolVersion(), n.Release))
}

func (n *Node) decodeHandlers(encoded []string) {
	version := uint32(FirstProtocolVersion)
	if last := len(encoded) - 1; last >= 0 {
		if _, err := fmt.Sscanf(encoded[last], versionHandlerFormat, &version, &n.Release); err == nil {
			encoded = encoded[:last]
		}
	}
	if last := len(encoded) - 1; last >= 0 && strings.HasPrefix(encoded[last], architectureHandlerPrefix) {
		n.Architecture, encoded = strings.TrimPrefix(encoded[last], architectureHandlerPrefix), encoded[:last]
	}
	if len(encoded) > 0 {
		n.Handlers = encoded
	}
	if version != CurrentProtocolVersion {
		n.OtherProtocolVersion = version
	}
}

// encodeProtocolVersion adds the version to a snapshot that has no pipelines yet. Above version 1 it also adds an empty
// pipeline record, for which a node of version 1 refuses the snapshot instead of storing it without its newer fields.
func (s *State) encodeProtocolVersion(snapshot *controlstatepb.Snapshot) {
	if s.ProtocolVersion() > FirstProtocolVersion {
		snapshot.ProtocolVersion, snapshot.Pipelines = s.protocolVersion, []*controlstatepb.Pipeline{{}}
	}
}

// decodeProtocolVersion is the inverse of encodeProtocolVersion. It returns the records of the actual pipelines.
func (s *State) decodeProtocolVersion(snapshot *controlstatepb.Snapshot) ([]*controlstatepb.Pipeline, error) {
	s.protocolVersion = snapshot.GetProtocolVersion()
	pipelines := snapshot.GetPipelines()
	switch {
	case s.ProtocolVersion() > CurrentProtocolVersion:
		return nil, fmt.Errorf("protocol version %d is unknown to this release, which implements version %d; upgrade Furrow",
			s.protocolVersion, CurrentProtocolVersion)
	case s.ProtocolVersion() > FirstProtocolVersion && len(pipelines) > 0:
		return pipelines[1:], nil
	}
	return pipelines, nil
}
