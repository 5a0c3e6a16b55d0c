package runner_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/task"
)

func TestDeadLetterOfATimerHasItsName(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number, on_failure: dead_letter, max_attempts: 1")
	f.onProcess = func(ctx task.Context, _ task.Config, message task.Message) error {
		if ctx.SetTimer("spray", 0); message.Timer != "" {
			return errors.New("the tank is empty")
		}
		return nil
	}
	deadLetters := f.NewConsumer(f.middle, gateway.OutputDeadLetters, "operator")
	f.publish(1, 0)
	f.World.RunFor(5 * time.Second)
	require.Equal(t, []string{"furrow.timer:spray"}, deadLetters.ListPayloads())
}

func TestLongErrorOfAStartIsTruncated(t *testing.T) {
	t.Parallel()
	f := startChain(t, 2, "handler: identity")
	f.launchError = errors.New(strings.Repeat("x", 1<<20))
	f.updateChain(1, "handler: number")
	require.Less(t, len(f.waitForState(f.middle, taskstatus.Failed).Reason), 16<<10)
}
