package runner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/task"
)

func TestExpiredTimerDoesNotStarveMessages(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number, checkpoint: every_step") // Each batch has one step.
	isCanceled := false
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		if isCanceled = isCanceled || string(message.Payload) == "m2"; !isCanceled {
			ctx.SetTimer("poll", 0)
		}
		return nil
	}
	f.publish(2, 0)
	f.World.RunFor(3 * time.Second)
	require.True(t, isCanceled)
}

func TestBacklogDoesNotStarveTimers(t *testing.T) {
	t.Parallel()
	messageCount, timerCount, maxPendingCount := 0, 0, 0
	f := startChainWithHandler(t, 2, task.Stateless(func(ctx task.Context, message task.Message) error {
		if message.Timer != "" {
			timerCount++
		} else {
			messageCount++
			ctx.SetTimer(fmt.Sprint(messageCount), 0)
		}
		maxPendingCount = max(maxPendingCount, messageCount-timerCount)
		return nil
	}))
	for range 5000 {
		f.producer.Publish("key", nil)
	}
	f.waitUntil("all timers expire", func() bool { return timerCount == 5000 })
	require.LessOrEqual(t, maxPendingCount, 1024, "the timers of one batch precede the next")
}

func TestTimerKeepsItsIDWhenAFailoverRepeatsIt(t *testing.T) {
	t.Parallel()
	timerIDs := map[string][]string{}
	f := startChainWithHandler(t, 3, task.Stateless(func(ctx task.Context, message task.Message) error {
		timerIDs[message.Timer] = append(timerIDs[message.Timer], message.ID)
		if message.Timer != "" || string(message.Payload) == "m1" {
			ctx.SetTimer(message.Timer+"x", 100*time.Millisecond)
		}
		return nil
	}))
	f.publish(1, 0)
	f.World.RunFor(time.Second)
	owner := f.GetTask(f.middle).Owner.Name
	f.World.Intercept = func(packet sim.Packet) bool { return packet.From.Name != owner && packet.To != owner }
	f.publish(10, 0)
	f.World.RunFor(5 * time.Second)
	delete(timerIDs, "")
	repeatedCount := 0
	for _, ids := range timerIDs {
		repeatedCount += len(ids) - 1
		require.Equal(t, ids[0], ids[len(ids)-1])
	}
	require.Greater(t, repeatedCount, 2)
}
