package artifact

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const holderCount = 3

// ListHashes returns the distinct artifacts of a pipeline.
func ListHashes(pipeline *furrowv1.PipelineSpec) (hashes []string) {
	for _, stage := range pipeline.GetStages() {
		if hash := stage.GetArtifact(); hash != "" && !slices.Contains(hashes, hash) {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// listTaskHashes returns the artifacts of a task's current code, and of the retired code that it may need for a replay.
func listTaskHashes(state *controlstate.State, task *controlstate.Task) []string {
	pipeline, found := state.Pipeline(task.ID.Pipeline())
	if !found || task.ID.StageIndex() >= len(pipeline.Spec.GetStages()) {
		return nil
	}
	hashes := []string{pipeline.Spec.GetStages()[task.ID.StageIndex()].GetArtifact()}
	for _, code := range pipeline.RetiredCode {
		if task.MayNeedCode(code) {
			hashes = append(hashes, code.GetStage().GetArtifact())
		}
	}
	return slices.DeleteFunc(hashes, func(hash string) bool { return hash == "" })
}

// listReferencedHashes returns the artifacts that the tasks of a pipeline may need.
func listReferencedHashes(state *controlstate.State, pipeline *controlstate.Pipeline) []string {
	stages := slices.Clone(pipeline.Spec.GetStages())
	for _, code := range state.ListNeededCode(pipeline) {
		stages = append(stages, code.GetStage())
	}
	return ListHashes(&furrowv1.PipelineSpec{Stages: stages})
}

// rankNodes returns the nodes that are not down, in the rendezvous order of hash.
func rankNodes(state *controlstate.State, hash string) []*controlstate.Node {
	key := rendezvous.NewKey("artifact", hash)
	nodes := slices.DeleteFunc(slices.Clone(state.Nodes()), func(node *controlstate.Node) bool { return node.Status == controlstate.NodeDown })
	slices.SortFunc(nodes, func(a, b *controlstate.Node) int {
		return cmp.Compare(key.Score(a.Member.Name), key.Score(b.Member.Name))
	})
	return nodes
}

// chooseHolders returns up to holderCount nodes. It prefers nodes that are not draining, and then distinct zones.
func chooseHolders(state *controlstate.State, hash string, isExcluded func(ident.Member) bool) (holders []ident.Member) {
	ranked, isZoneUsed := rankNodes(state, hash), map[string]bool{}
	for _, isEligible := range []func(*controlstate.Node) bool{
		func(node *controlstate.Node) bool {
			return node.Status == controlstate.NodeUp && !isZoneUsed[node.Zone]
		},
		func(node *controlstate.Node) bool { return node.Status == controlstate.NodeUp },
		func(*controlstate.Node) bool { return true },
	} {
		for _, node := range ranked {
			if len(holders) < holderCount && isEligible(node) && !isExcluded(node.Member) && !slices.Contains(holders, node.Member) {
				holders, isZoneUsed[node.Zone] = append(holders, node.Member), true
			}
		}
	}
	return holders
}

// listSources returns all other nodes that are not down, those most likely to have the archive first.
func (s *Service) listSources(hash string) (names []string) {
	state := s.control.State()
	priorities := map[string]int{}
	if pipeline, found := s.references[hash]; found {
		for _, task := range state.TasksOfPipeline(pipeline) {
			if slices.Contains(listTaskHashes(state, task), hash) {
				priorities[task.Owner.Name], priorities[task.Standby] = 1, 1
			}
		}
	}
	for _, holder := range chooseHolders(state, hash, func(ident.Member) bool { return false }) {
		priorities[holder.Name] = 2
	}
	for _, node := range rankNodes(state, hash) {
		if node.Member.Name != s.env.Self.Name {
			names = append(names, node.Member.Name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return priorities[b] - priorities[a] })
	return names
}
