package runner_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

const (
	ledgerFormat = "{name: ledger, stages: [{name: source, handler: ledger, max_attempts: 1, on_failure: dead_letter, standby: %t, config: {round: '%d'}}]}"
	failingKey   = "failing"
)

type ledgerState struct {
	StepCount int
	Padding   string
}

// newLedger numbers its steps, and sets one timer for each message. A payload starts with its index and the size of the next state.
func newLedger(random *rand.Rand) task.Factory {
	return task.Stateful(func(ctx task.Context, state *ledgerState, message task.Message) error {
		if message.Timer == task.StartTimer {
			return nil
		}
		state.StepCount++
		name := "timer" + message.Timer
		if message.Timer == "" {
			var paddingBytes int
			if _, err := fmt.Sscan(string(message.Payload[:32]), &name, &paddingBytes); err != nil || message.Key == failingKey {
				return errors.Join(err, errors.New("planted failure"))
			}
			state.Padding = strings.Repeat("x", paddingBytes)
			ctx.SetTimer(name, time.Duration(ctx.Rand().IntN(300))*time.Millisecond)
		}
		ctx.Emit("", fmt.Appendf(nil, "%d %s %d", state.StepCount, name, random.Uint64()))
		return nil
	})
}

// The sizes make batches alternate between final snapshots and logged inputs, and the task between a hot standby and none.
func TestFinalSnapshotsKeepTimersAndFailuresAcrossUpdatesAndFailovers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runLedger(t, seed)
		})
	}
}

func runLedger(t *testing.T, seed uint64) {
	random, f := rand.New(rand.NewPCG(seed, 0)), &fixture{t: t}
	var err error
	f.Cluster, err = simulator.StartCluster(simulator.Options{
		Seed: seed, NodeCount: 7, ProtocolVersion: 4 - uint32(seed%4/3), Handlers: task.Registry{"ledger": newLedger(random)},
	})
	require.NoError(t, err)
	f.pipeline, err = f.Submit(fmt.Sprintf(ledgerFormat, false, 0))
	require.NoError(t, err)
	f.World.RunFor(time.Second)
	require.NoError(t, f.WaitUntilHealthy())
	f.source = ident.NewTaskID(f.pipeline.ID, 0, 0)
	f.producer, f.consumer = f.NewProducer(f.source, "producer"), f.NewConsumer(f.source, gateway.OutputResults, "consumer")
	deadLetters := f.NewConsumer(f.source, gateway.OutputDeadLetters, "consumer")

	var expectedNames, expectedTimers []string
	failureCount := 0
	for round := range 8 {
		stateBytes := []int{0, 0, 0, 2000, 40 << 10, 150 << 10, 300 << 10}[random.IntN(7)]
		for index := range 60 {
			name, key, payloadBytes := fmt.Sprintf("%d.%d", round, index), "key", []int{32, 4000, 4000, 20_000}[random.IntN(4)]
			switch random.IntN(100) {
			case 0:
				payloadBytes = 600 << 10
			case 1, 2:
				key = failingKey
			}
			if f.producer.Publish(key, fmt.Appendf(nil, "%-*s", payloadBytes, fmt.Sprintf("%s %d", name, stateBytes))); key == failingKey {
				failureCount++
			} else {
				expectedNames, expectedTimers = append(expectedNames, name), append(expectedTimers, "timer"+name)
			}
			f.World.RunFor(time.Duration(random.IntN(3)) * 20 * time.Millisecond)
			if index == 50 && random.IntN(2) == 0 {
				f.updatePipeline(fmt.Sprintf(ledgerFormat, random.IntN(4) == 0, round+1))
			}
		}
		f.failOver(f.source)
	}
	f.waitUntil("all results arrive", func() bool {
		return len(f.consumer.Results) >= 2*len(expectedNames) && len(deadLetters.Results) >= failureCount
	})
	f.World.RunFor(time.Second)
	require.NoError(t, f.consumer.Violation)
	require.Len(t, deadLetters.Results, failureCount)
	var names, timers []string
	for index, payload := range f.consumer.ListPayloads() {
		fields := strings.Fields(payload)
		require.Equal(t, fmt.Sprint(index+1), fields[0], "step count")
		if strings.HasPrefix(fields[1], "timer") {
			timers = append(timers, fields[1])
		} else {
			names = append(names, fields[1])
		}
	}
	require.Equal(t, expectedNames, names)
	require.ElementsMatch(t, expectedTimers, timers)
}
