package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/task"
)

// countMissedDeadLetters removes the only stage with dead letters while a consumer has yet to read unreadCount of them, and
// then adds stageName. It returns the number of new dead letters that the consumer misses.
func countMissedDeadLetters(t *testing.T, unreadCount int, stageName string) uint64 {
	const settings = "handler: custom, max_attempts: 1, on_failure: dead_letter"
	const stages = "name: chain\nstages:\n- {name: source, handler: identity}\n- {name: sink, inputs: [source], handler: identity}"
	f := startCustomChain(t, task.Stateless(func(task.Context, task.Message) error { return errors.New("refused") }), settings)
	f.registerConsumer(f.middle, gateway.OutputDeadLetters, "offline")
	f.publish(unreadCount, 0)
	f.World.RunFor(5 * time.Second)
	f.updatePipeline(stages)
	f.World.RunFor(15 * time.Second)
	f.updatePipeline(stages + "\n- {name: " + stageName + ", inputs: [source], " + settings + "}")
	f.World.RunFor(5 * time.Second)

	f.consumer = f.NewConsumer(f.findTask(stageName), gateway.OutputDeadLetters, "online")
	f.publish(1, 0)
	require.Len(t, f.takePayloads(0, 1), 1)
	f.World.RunFor(5 * time.Second)
	return f.registerConsumer(f.findTask(stageName), gateway.OutputDeadLetters, "offline")
}

func TestDeadLetterConsumersAreInheritedFromARemovedStage(t *testing.T) {
	t.Parallel()
	for _, stageName := range []string{"middle", "renamed"} {
		require.Zero(t, countMissedDeadLetters(t, 1, stageName), stageName)
	}
}

func TestDeadLetterConsumersAreInheritedFromADeletedStage(t *testing.T) {
	t.Parallel()
	for _, stageName := range []string{"middle", "renamed"} {
		require.Zero(t, countMissedDeadLetters(t, 0, stageName), stageName)
	}
}
