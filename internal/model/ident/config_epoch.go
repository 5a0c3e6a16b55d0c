package ident

// A restarted founder cannot tell that its disk is an old copy from the time when it was the only voter, and so forks
// the sequence of consensus configurations. Epochs therefore jump when a cluster first has three voters: the fork stays
// below every later configuration, and is replaced at its first contact with one.
const (
	// FoundingConfigEpoch is where the low 32 bits of the epoch start at a bootstrap or a forced recovery.
	FoundingConfigEpoch   = 1_000_000
	replicatedConfigEpoch = 2_000_000
	replicatedVoterCount  = 3
)

// IsFoundingConfigEpoch reports whether epoch precedes the first configuration of three voters in its generation.
func IsFoundingConfigEpoch(epoch uint64) bool {
	return uint32(epoch) >= FoundingConfigEpoch && uint32(epoch) < replicatedConfigEpoch
}

// ComputeNextConfigEpoch returns the epoch of a configuration of voterCount voters that follows the one of epoch.
func ComputeNextConfigEpoch(epoch uint64, voterCount int) uint64 {
	if IsFoundingConfigEpoch(epoch) && voterCount >= replicatedVoterCount {
		return epoch + uint64(replicatedConfigEpoch-uint32(epoch))
	}
	return epoch + 1
}
