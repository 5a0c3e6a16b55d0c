package controlstate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// Encode returns a snapshot of the replicated state, without overlays. States that have executed the same set of
// commands return equal snapshots.
func (s *State) Encode() *controlstatepb.Snapshot {
	snapshot, _ := s.NewSnapshotEncoder().EncodePart(math.MaxInt)
	return snapshot
}

// encodeHeader returns a snapshot without the records of nodes, pipelines and tasks. It shares no memory that s modifies.
func (s *State) encodeHeader() *controlstatepb.Snapshot {
	snapshot := &controlstatepb.Snapshot{
		ClusterId:       s.clusterID,
		ConfigEpoch:     s.configEpoch,
		Voters:          ident.EncodeMembers(s.voters),
		FencedAddresses: s.fencedAddresses,
		TaskEpochFloor:  s.taskEpochFloor,
		FadeTimeoutMs:   s.fadeTimeoutMs,
		RevokedNames:    slices.Clone(s.revokedNames.keys),
		DrainedMembers:  ident.EncodeMembers(s.drainedMembers.values),
		SpoolDisks:      ident.EncodeMembers(s.spoolDisks.values),
		Secrets:         s.Secrets(),
		RevokedTokens:   slices.Clone(s.revokedTokens.keys),
		Proposals:       s.proposals.encode(),
		Submissions:     s.submissions.encode(),

		GenerationFounder:   s.generationFounder,
		AncestorGenerations: s.ancestorGenerations,

		EvictedSubmissionEpoch: s.submissions.evictedEpoch,
	}
	s.encodeGeography(snapshot)
	s.encodeProtocolVersion(snapshot)
	return snapshot
}

func (s *State) listReplicatedTasks() []*Task {
	var tasks []*Task
	for _, pipelineID := range s.pipelines.keys {
		for _, task := range s.tasksByPipeline[pipelineID].values {
			tasks = append(tasks, cmp.Or(s.shadowedTasks[task.ID], task))
		}
	}
	return tasks
}

// DecodeState is the inverse of State.Encode. It refuses a snapshot that violates an invariant of State.
// The result shares the definitions of the pipelines with snapshot.
func DecodeState(snapshot *controlstatepb.Snapshot) (*State, error) {
	state := NewState()
	state.clusterID, state.configEpoch = snapshot.GetClusterId(), snapshot.GetConfigEpoch()
	state.voters, state.fencedAddresses = ident.DecodeMembers(snapshot.GetVoters()), snapshot.GetFencedAddresses()
	state.taskEpochFloor, state.generationFounder = snapshot.GetTaskEpochFloor(), snapshot.GetGenerationFounder()
	state.ancestorGenerations, state.fadeTimeoutMs = snapshot.GetAncestorGenerations(), snapshot.GetFadeTimeoutMs()
	for _, encoded := range snapshot.GetNodes() {
		node := decodeNode(encoded)
		node.Labels = state.interner.internMap(node.Labels)
		state.nodes.put(node.Member.Name, node)
	}
	for _, name := range snapshot.GetRevokedNames() {
		state.revokedNames.put(name, struct{}{})
	}
	for _, member := range ident.DecodeMembers(snapshot.GetDrainedMembers()) {
		state.drainedMembers.put(member.Name, member)
	}
	for _, member := range ident.DecodeMembers(snapshot.GetSpoolDisks()) {
		state.spoolDisks.put(member.Name, member)
	}
	state.decodeGeography(snapshot)
	for _, secret := range snapshot.GetSecrets() {
		state.secrets.put(secret.GetName(), secret)
	}
	for _, id := range snapshot.GetRevokedTokens() {
		state.revokedTokens.put(id, struct{}{})
	}
	if err := cmp.Or(
		state.decodePipelines(snapshot),
		state.proposals.decode(snapshot.GetProposals()),
		state.submissions.decode(snapshot.GetSubmissions()),
	); err != nil {
		return nil, fmt.Errorf("decode control state: %w", err)
	}
	state.submissions.evictedEpoch = snapshot.GetEvictedSubmissionEpoch()
	state.change = Change{}
	return state, nil
}

func (s *State) decodePipelines(snapshot *controlstatepb.Snapshot) error {
	tasks, err := DecodeTasks(snapshot.GetTasks())
	if err != nil {
		return err
	}
	pipelines, err := s.decodeProtocolVersion(snapshot)
	if err != nil {
		return err
	}
	for _, encoded := range pipelines {
		pipeline := decodePipeline(encoded)
		if s.checkNewPipeline(pipeline) != succeeded {
			return fmt.Errorf("pipeline %x is invalid or repeated", pipeline.ID)
		}
		s.indexPipeline(pipeline)
		for _, id := range pipeline.listAllTaskIDs() {
			if len(tasks) == 0 || tasks[0].ID != id {
				return fmt.Errorf("task %s is missing", id)
			}
			s.indexTask(tasks[0])
			tasks = tasks[1:]
		}
	}
	if len(tasks) > 0 {
		return fmt.Errorf("task %s belongs to no pipeline", tasks[0].ID)
	}
	return nil
}

// encode returns one element per closed configuration, and a last one for the current configuration.
func (h *requestHistory) encode() []*controlstatepb.ExecutedRequests {
	var epochs []*controlstatepb.ExecutedRequests
	for _, configuration := range append(slices.Clip(h.closed), closedConfiguration{ids: h.currentIDs}) {
		epoch := &controlstatepb.ExecutedRequests{Ids: slices.Sorted(slices.Values(configuration.ids)), ConfigEpoch: configuration.epoch}
		for _, id := range epoch.Ids {
			epoch.Verdicts = append(epoch.Verdicts, []byte(h.verdicts[id]))
		}
		epochs = append(epochs, epoch)
	}
	return epochs
}

func (h *requestHistory) decode(epochs []*controlstatepb.ExecutedRequests) error {
	isUnknown := func(result verdict) bool { return int(result) >= len(failures) }
	var previousEpoch uint64
	for _, epoch := range epochs {
		h.closeEpoch(previousEpoch)
		previousEpoch = epoch.GetConfigEpoch()
		ids, verdicts := epoch.GetIds(), epoch.GetVerdicts()
		if len(ids) != len(verdicts) {
			return fmt.Errorf("%d request ids have %d verdict lists", len(ids), len(verdicts))
		}
		for index, id := range ids {
			if _, isRepeated := h.find(id); isRepeated || slices.ContainsFunc(verdicts[index], isUnknown) {
				return fmt.Errorf("request %x is repeated or has an unknown verdict", id)
			}
			h.add(id, verdictList(verdicts[index]))
		}
	}
	return nil
}

// Replace moves the content of newer into s, and records the differences for TakeChange. newer must have executed
// everything that s has, or be of a higher generation, and must not be used afterwards. Overlays that are still ahead
// remain visible.
func (s *State) Replace(newer *State) {
	// Versions identify records only within a generation.
	isComparable := s.Generation() == newer.Generation()
	if isComparable {
		for id := range s.shadowedTasks {
			visible, _ := s.Task(id)
			newer.Overlay(visible)
		}
	}
	change := s.change
	change.Voters = change.Voters || s.configEpoch != newer.configEpoch
	change.Nodes = appendDifferences(change.Nodes, &s.revokedNames, &newer.revokedNames,
		func(_, _ struct{}) bool { return true })
	change.Tokens = appendDifferences(change.Tokens, &s.revokedTokens, &newer.revokedTokens,
		func(_, _ struct{}) bool { return true })
	change.Secrets = appendDifferences(change.Secrets, &s.secrets, &newer.secrets,
		func(a, b *Secret) bool { return a.GetKeyId() == b.GetKeyId() && a.GetVersion() == b.GetVersion() })
	// A node's version starts again after its removal.
	change.Nodes = appendDifferences(change.Nodes, &s.nodes.table, &newer.nodes.table, func(a, b *Node) bool {
		return a.Version == b.Version && a.Member == b.Member && a.Status == b.Status && a.JoinCount == b.JoinCount
	})
	change.Pipelines = appendDifferences(change.Pipelines, &s.pipelines, &newer.pipelines,
		func(a, b *Pipeline) bool { return isComparable && a.Version == b.Version })
	for _, id := range sortUnique(slices.Concat(s.pipelines.keys, newer.pipelines.keys)) {
		change.Tasks = appendDifferences(change.Tasks, s.tasksByPipeline[id], newer.tasksByPipeline[id],
			func(a, b *Task) bool { return isComparable && a.Version == b.Version })
	}
	*s = *newer
	s.change = change
}

// appendDifferences appends the keys that only one table has or whose values differ, some of them twice.
func appendDifferences[K cmp.Ordered, V any](keys []K, first, second *table[K, V], isEqual func(a, b V) bool) []K {
	for _, pair := range [][2]*table[K, V]{{first, second}, {second, first}} {
		if pair[0] == nil {
			continue
		}
		for index, key := range pair[0].keys {
			if other, found := pair[1].get(key); !found || !isEqual(pair[0].values[index], other) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}
