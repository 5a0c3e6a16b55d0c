package artifact

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (s *Service) selectOwnArtifacts(stage *furrowv1.StageSpec) []*furrowv1.ArtifactSpec {
	return spec.SelectArtifacts(stage, getArchitecture(s.control.State(), s.env.Self.Name))
}

// HasArtifacts reports whether this node could start stage without any peer.
func (s *Service) HasArtifacts(stage *furrowv1.StageSpec) bool {
	return !slices.ContainsFunc(s.selectOwnArtifacts(stage), func(entry *furrowv1.ArtifactSpec) bool { return s.copies[entry.GetHash()] == nil })
}

// appendPerNodeUsers adds the nodes that are up, and run a per-node stage of the pipeline that has the artifact.
func appendPerNodeUsers(users []*controlstate.Node, state *controlstate.State, id ident.PipelineID, hash string) []*controlstate.Node {
	pipeline, found := state.Pipeline(id)
	if !found {
		return users
	}
	isListed := func(entry *furrowv1.ArtifactSpec) bool { return entry.GetHash() == hash }
	for _, stage := range pipeline.Spec.GetStages() {
		if !spec.IsPerNode(stage) || !slices.ContainsFunc(spec.ListArtifacts(stage), isListed) {
			continue
		}
		for _, node := range state.Nodes() {
			if node.Status == controlstate.NodeUp && node.MeetsConstraints(stage) && slices.ContainsFunc(spec.SelectArtifacts(stage, node.Architecture), isListed) {
				users = append(users, node)
			}
		}
	}
	return users
}
