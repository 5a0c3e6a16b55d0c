package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

func TestEveryBatchOfMessagesWithOutputsHasAChecksumUnlessTheStateIsLarge(t *testing.T) {
	const batchCount, checksumDuration = 100, 20 * time.Millisecond
	countChecksums := func(stateBytes int) (checksumCount int) {
		factory := task.Stateful(func(ctx task.Context, state *[]byte, _ task.Message) error {
			*state = make([]byte, stateBytes)
			ctx.Emit("", nil)
			return nil
		})
		now := time.Unix(0, 0)
		backend := &evidenceBackend{Backend: NewInProcessBackend(factory, task.Config{}), extendTimeout: func() {}, now: func() time.Time {
			now = now.Add(checksumDuration)
			return now
		}}
		_, err := backend.Start()
		require.NoError(t, err)
		for range batchCount {
			require.NoError(t, backend.Process([]Step{{}}, func(result Result) error {
				if result.Evidence.StateChecksum != 0 {
					checksumCount++
					require.Equal(t, checksumDuration, result.Evidence.ChecksumDuration)
				}
				return nil
			}))
		}
		return checksumCount
	}
	require.Equal(t, batchCount, countChecksums(1000))
	require.Less(t, countChecksums(2*maxStepChecksumBytes), batchCount/4)
}
