package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

// startNondeterministicSum returns after the committed sum 1+2+3. A replay reaches another one.
func startNondeterministicSum(t *testing.T, seed uint64) *fixture {
	callCount := 0
	f := startChainWithHandler(t, seed, task.Stateful(func(ctx task.Context, sum *int, _ task.Message) error {
		callCount++
		*sum += callCount
		ctx.Emit("", fmt.Append(nil, *sum))
		return nil
	}))
	f.publish(3, 0)
	f.waitForResultCount(3)
	return f
}

func TestUpdateToEveryStepSavesTheStateOfAnIdleTask(t *testing.T) {
	t.Parallel()
	f := startNondeterministicSum(t, 1)
	f.updateChain(1, "handler: tested, checkpoint: every_step")
	f.World.RunFor(2 * time.Second)
	f.failOver(f.middle)
	f.publish(1, 0)
	f.waitForResultCount(4)
	require.Equal(t, []string{"1", "3", "6", "10"}, f.consumer.ListPayloads())
}

func TestUpdateToEveryStepAcceptsOnlyAReportedDivergence(t *testing.T) {
	t.Parallel()
	f := startNondeterministicSum(t, 2)
	f.getOwner(f.middle).Crash()
	f.updateChain(1, "handler: tested, checkpoint: every_step")
	require.Contains(t, f.waitForState(f.middle, taskstatus.ReplayDiverged).Reason, "replays_revision: 1")
	f.updateChain(2, "handler: tested, checkpoint: every_step, replays_revision: 1")
	f.publish(1, 0)
	f.waitForResultCount(4)
}
