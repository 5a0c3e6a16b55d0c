package controlstate

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// generationShift positions the cluster generation in configuration epochs and task epochs.
const generationShift = 32

// MinTaggedGeneration is the lowest cluster generation that message ids include. Earlier releases, whose messages must
// keep their ids, stay below it for at least 64 forced recoveries. The value is part of the disk format.
const MinTaggedGeneration = 1 << 18

// MaxUntaggedEpoch is the last epoch before MinTaggedGeneration.
const MaxUntaggedEpoch = MinTaggedGeneration<<generationShift - 1

// ClusterID returns the random id that was drawn at bootstrap, or 0 if this state knows no cluster.
func (s *State) ClusterID() uint64 { return s.clusterID }

// ConfigEpoch returns the epoch of the consensus configuration, or 0 if this state knows no cluster.
func (s *State) ConfigEpoch() uint64 { return s.configEpoch }

// Generation returns the cluster generation, which only a forced recovery raises.
func (s *State) Generation() uint64 { return GenerationOf(s.configEpoch) }

// GenerationFounder returns the name of the node on which the authority started this generation. It is "" for the first
// generation, and for one from a release whose forced recovery did not need the authority's key.
func (s *State) GenerationFounder() string { return s.generationFounder }

// maxAncestorCount bounds AncestorGenerations, which every message between nodes carries.
const maxAncestorCount = 32

// AncestorGenerations returns the latest generations from which forced recoveries have led to this one, oldest first.
func (s *State) AncestorGenerations() []uint64 { return s.ancestorGenerations }

// GenerationOf returns the cluster generation of a configuration epoch, task epoch or witness generation.
func GenerationOf(epoch uint64) uint64 { return epoch >> generationShift }

// GetFirstEpoch returns the lowest epoch of a cluster generation.
func GetFirstEpoch(generation uint64) uint64 { return generation << generationShift }

// TruncateToGeneration returns the value that precedes all epochs of the same cluster generation as epoch.
func TruncateToGeneration(epoch uint64) uint64 { return GetFirstEpoch(GenerationOf(epoch)) }

// Voters returns the voters of the consensus configuration, in the configuration's order.
func (s *State) Voters() []ident.Member { return s.voters }

// FencedAddresses returns the addresses of the nodes that missed a forced recovery and have not joined since. They
// may be running in another generation.
func (s *State) FencedAddresses() []string { return s.fencedAddresses }

// Bootstrap turns an empty state into that of a new cluster whose only member and voter is founder.
func (s *State) Bootstrap(clusterID uint64, founder Node) {
	s.clusterID, s.configEpoch = clusterID, ident.FoundingConfigEpoch
	Join{Node: founder}.apply(s)
	s.Reconfigure([]ident.Member{founder.Member})
}

// Reconfigure executes a barrier: it starts the next configuration epoch with the given voters.
func (s *State) Reconfigure(voters []ident.Member) {
	s.raiseTaskEpochFloor(voters)
	if s.isFounderRestart(voters) {
		// The founder's disk may be an old copy. A node that has seen a later configuration never joins this one, so
		// the founder cannot make it a voter of a second configuration with the same epoch.
		for _, node := range slices.Clone(s.Nodes()) {
			if node.Member.Name != voters[0].Name {
				s.setNodeStatus(*node, NodeDown)
			}
		}
	}
	s.closeRequestHistories()
	s.configEpoch = ident.ComputeNextConfigEpoch(s.configEpoch, len(voters))
	s.voters = slices.Clip(slices.Clone(voters))
	s.pruneFencedAddresses()
	s.protocolVersion = max(s.protocolVersion, s.findLowestProtocolVersion())
	s.change.Voters = true
}

// isFounderRestart reports whether nextVoters is another incarnation of the only voter of a founding configuration.
func (s *State) isFounderRestart(nextVoters []ident.Member) bool {
	return ident.IsFoundingConfigEpoch(s.configEpoch) && len(s.voters) == 1 && len(nextVoters) == 1 &&
		nextVoters[0] != s.voters[0] && nextVoters[0].HasSameDisk(s.voters[0])
}

// pruneFencedAddresses reads all node records, which only a barrier may do.
func (s *State) pruneFencedAddresses() {
	s.fencedAddresses = slices.DeleteFunc(slices.Clone(s.fencedAddresses), func(address string) bool {
		return slices.ContainsFunc(s.Nodes(), func(node *Node) bool { return node.Address == address && node.Status != NodeDown })
	})
}

// StartGeneration abandons the current configuration, and makes survivor the only voter of a higher generation.
// Every placed task is assigned again, which gives it an epoch above all those that the abandoned voters have issued
// or may still issue.
func (s *State) StartGeneration(generation uint64, survivor Node) {
	// The commands behind the overlays will never arrive, so the overlays become the replicated records.
	clear(s.shadowedTasks)
	addresses := slices.Clone(s.fencedAddresses)
	for _, node := range s.Nodes() {
		if node.Status == NodeDown {
			addresses = append(addresses, node.Address)
		}
	}
	s.fencedAddresses = sortUnique(addresses)
	s.ancestorGenerations = append(slices.Clone(s.ancestorGenerations[max(0, len(s.ancestorGenerations)+1-maxAncestorCount):]), s.Generation())
	s.configEpoch = generation<<generationShift + ident.FoundingConfigEpoch
	s.generationFounder = survivor.Member.Name
	s.Reconfigure([]ident.Member{survivor.Member})
	Join{Node: survivor}.apply(s)
	for _, task := range s.listReplicatedTasks() {
		if !task.Owner.IsZero() {
			Assign{Task: task.ID, Epoch: task.Epoch, Owner: task.Owner, Standby: task.Standby, IsLogOnly: task.IsLogOnly}.apply(s)
		}
	}
}
