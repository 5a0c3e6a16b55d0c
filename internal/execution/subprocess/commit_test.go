package subprocess

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

func TestOnlyTheCallbacksOfCommittedStepsRun(t *testing.T) {
	t.Parallel()
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		b := startBackend()
		var steps []executor.Step
		for _, payload := range []string{"a", "b", "c", "d", "replayed"} {
			step := newStep("commit")
			step.Message.Payload, step.IsReplay = []byte(payload), payload == "replayed"
			steps = append(steps, step)
		}
		results, err := processSteps(b, append(steps, newStep("failing callback"))...)
		require.NoError(t, err)
		require.Zero(t, results[4].CommitToken)
		require.NoError(t, b.RunCommitCallbacks([]uint64{results[0].CommitToken, results[2].CommitToken}))
		listed, err := processSteps(b, newStep("committed"))
		require.NoError(t, err)
		require.Equal(t, "ac", string(listed[0].Outputs[0].Payload))
		require.ErrorContains(t, b.RunCommitCallbacks([]uint64{results[5].CommitToken}), "bad callback")
	})
}

func TestProcessContinuesAfterARetry(t *testing.T) {
	t.Parallel()
	runInEachLanguage(t, func(t *testing.T, startBackend func() *backend) {
		b := startBackend()
		results, err := processSteps(b, newStep("a"), newStep("retry"), newStep("dropped"))
		require.Len(t, results, 1)
		var retry *task.RetryError
		require.ErrorAs(t, err, &retry)
		require.EqualError(t, err, "no route")
		require.Equal(t, 1500*time.Millisecond, retry.Delay)

		step := newStep("commit")
		step.Message.Payload = []byte("later")
		results, err = processSteps(b, step)
		require.NoError(t, err)
		require.Equal(t, "3", string(results[0].Outputs[0].Payload))
		require.NoError(t, b.RunCommitCallbacks([]uint64{results[0].CommitToken}))
		results, err = processSteps(b, newStep("committed"))
		require.NoError(t, err)
		require.Equal(t, "later", string(results[0].Outputs[0].Payload))
	})
}
