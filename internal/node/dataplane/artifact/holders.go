package artifact

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const holderCount = 3

// ListHashes returns the distinct artifacts of a pipeline, for all architectures.
func ListHashes(pipeline *furrowv1.PipelineSpec) (hashes []string) {
	for _, stage := range pipeline.GetStages() {
		for _, entry := range spec.ListArtifacts(stage) {
			hashes = append(hashes, entry.GetHash())
		}
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// listTaskHashes returns the artifacts that the named node needs for a task's current code, and for the retired code that a
// replay may run.
func listTaskHashes(state *controlstate.State, task *controlstate.Task, name string) (hashes []string) {
	pipeline, found := state.Pipeline(task.ID.Pipeline())
	if !found || task.ID.StageIndex() >= len(pipeline.Spec.GetStages()) {
		return nil
	}
	stages := []*furrowv1.StageSpec{pipeline.GetTaskStage(task.ID)}
	for _, code := range pipeline.RetiredCode {
		if task.MayNeedCode(code) {
			stages = append(stages, code.GetStage())
		}
	}
	for _, stage := range stages {
		for _, entry := range spec.SelectArtifacts(stage, getArchitecture(state, name)) {
			hashes = append(hashes, entry.GetHash())
		}
	}
	return hashes
}

func getArchitecture(state *controlstate.State, name string) string {
	if node, found := state.Node(name); found {
		return node.Architecture
	}
	return ""
}

// listTaskNodes returns the nodes that are not down, and are the owner or a standby of a task of pipeline that they select.
// They are sorted by zone, which is the order in which they forward chunks.
func listTaskNodes(state *controlstate.State, pipeline ident.PipelineID, isSelected func(*controlstate.Task, string) bool) (nodes []*controlstate.Node) {
	for _, task := range state.TasksOfPipeline(pipeline) {
		for _, name := range []string{task.Owner.Name, task.Standby, task.SecondStandby} {
			if node, found := state.Node(name); found && node.Status != controlstate.NodeDown && isSelected(task, name) {
				nodes = append(nodes, node)
			}
		}
	}
	slices.SortFunc(nodes, func(a, b *controlstate.Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Member.Name, b.Member.Name))
	})
	return slices.Compact(nodes)
}

// listUsers returns the nodes that need an artifact for the tasks of the pipeline in references.
func (s *Service) listUsers(hash string) []*controlstate.Node {
	state := s.control.State()
	users := listTaskNodes(state, s.references[hash].id, func(task *controlstate.Task, name string) bool {
		return slices.Contains(listTaskHashes(state, task, name), hash)
	})
	return appendPerNodeUsers(users, state, s.references[hash].id, hash)
}

// getHolderKey returns the rendezvous key of an artifact's holders. That of a tree is the name of a pipeline that references
// it, or else pipelineName, so that the next revision goes to the nodes that have most of its chunks.
func (s *Service) getHolderKey(hash, pipelineName string) string {
	if chunktree.IsID(hash) {
		return cmp.Or(s.references[hash].name, pipelineName)
	}
	return hash
}

// isTooSmall spares the nodes that can never store a tree from fetching its index. A store fills under two thirds of the limit.
func isTooSmall(node *controlstate.Node, hash string, storedBytes int64) bool {
	return node.DiskLimit > 0 && storedBytes > node.DiskLimit/3*2 && chunktree.IsID(hash)
}

func (s *Service) selectHolders(hash, pipelineName string, storedBytes int64, isExcluded func(ident.Member) bool) []ident.Member {
	return chooseHolders(s.control.State(), s.getHolderKey(hash, pipelineName), func(node *controlstate.Node) bool {
		return isExcluded(node.Member) || isTooSmall(node, hash, storedBytes)
	})
}

// ListHolders returns the nodes that store an artifact of the named pipeline, unless they are full. storedBytes may be 0.
func (s *Service) ListHolders(hash, pipelineName string, storedBytes int64) []string {
	if root, isTree := chunktree.ParseID(hash); isTree {
		storedBytes = max(storedBytes, s.chunks.GetStoredBytes(root))
	}
	return listNames(s.selectHolders(hash, pipelineName, storedBytes, func(ident.Member) bool { return false }))
}

func listNames(members []ident.Member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

// listReferencedHashes returns the artifacts that the tasks of a pipeline may need.
func listReferencedHashes(state *controlstate.State, pipeline *controlstate.Pipeline) []string {
	stages := slices.Clone(pipeline.Spec.GetStages())
	for _, code := range state.ListNeededCode(pipeline) {
		stages = append(stages, code.GetStage())
	}
	return ListHashes(&furrowv1.PipelineSpec{Stages: stages})
}

// chooseHolders returns up to holderCount nodes.
func chooseHolders(state *controlstate.State, holderKey string, isExcluded func(*controlstate.Node) bool) []ident.Member {
	return controlstate.SelectHolders(slices.DeleteFunc(state.RankLiveNodes("artifact", holderKey), isExcluded), holderCount)
}

// listSources returns all other nodes that are not down: the holders, the users from the nearest, and then the rest from
// the largest disk, which replace full holders.
func (s *Service) listSources(hash string) []string {
	state, users := s.control.State(), s.listUsers(hash)
	slices.SortStableFunc(users, func(a, b *controlstate.Node) int {
		return cmp.Compare(s.measureDistance(a.Member.Name), s.measureDistance(b.Member.Name))
	})
	names, others := s.ListHolders(hash, "", 0), state.RankLiveNodes("artifact", s.getHolderKey(hash, ""))
	slices.SortStableFunc(others, func(a, b *controlstate.Node) int { return cmp.Compare(b.DiskLimit, a.DiskLimit) })
	for _, node := range slices.Concat(users, others) {
		names = append(names, node.Member.Name)
	}
	return s.removeRepeatedPeers(names)
}

// measureDistance orders nodes by their round-trip time, but those in this node's zone first.
func (s *Service) measureDistance(name string) time.Duration {
	if s.isInSameZone(name) {
		return s.env.Network.RoundTripTime(name)
	}
	return s.env.Network.RoundTripTime(name) + platform.MaxIdleTime
}

func (s *Service) isInSameZone(name string) bool {
	self, isMember := s.control.State().Node(s.env.Self.Name)
	node, found := s.control.State().Node(name)
	return isMember && found && node.Zone == self.Zone
}

// removeRepeatedPeers keeps the first occurrence of each name other than that of this node.
func (s *Service) removeRepeatedPeers(names []string) []string {
	isListed := map[string]bool{s.env.Self.Name: true}
	return slices.DeleteFunc(names, func(name string) bool {
		wasListed := isListed[name]
		isListed[name] = true
		return wasListed
	})
}
