package epaxos

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// For every composition of a quorum, check the inequalities on which the proofs in recovery.go rely.
func TestQuorumSizesSupportRecovery(t *testing.T) {
	t.Parallel()
	for voterCount := 3; voterCount <= MaxVoters; voterCount++ {
		sizes := newQuorums(voterCount)
		for size := range voterCount + 1 {
			for restartedCount := range size + 1 {
				var voters tally
				for index := range size {
					voters.add(voter{index: index, isRestarted: index < restartedCount})
				}
				if !sizes.isQuorum(voters) {
					continue
				}
				description := []any{"voterCount=%d size=%d restartedCount=%d", voterCount, size, restartedCount}
				intactCount := size - min(restartedCount, maxRollbacks)
				require.Greater(t, intactCount+sizes.regular, voterCount, description...)
				require.Greater(t, voters.countReliable(), 2*sizes.fastSlack, description...)
			}
		}
	}
}
