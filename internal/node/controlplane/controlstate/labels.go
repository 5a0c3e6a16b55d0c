package controlstate

import (
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// MeetsConstraints reports whether the node has the labels that stage requires, and the architecture and the disk limit
// that its artifacts require.
func (n *Node) MeetsConstraints(stage *furrowv1.StageSpec) bool {
	return n.HasLabels(stage) && spec.SupportsArchitecture(stage, n.Architecture) &&
		(n.DiskLimit == 0 || spec.CountArtifactDiskBytes(stage, n.Architecture) <= n.DiskLimit)
}

// HasLabels reports whether the node has the labels that stage requires.
func (n *Node) HasLabels(stage *furrowv1.StageSpec) bool { return spec.MatchesLabels(stage, n.Labels) }
