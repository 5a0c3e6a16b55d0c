package simulator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
	"furrow.example/furrow/task/tasktest"
)

// runEntryCommand has the payload "COMMAND NAME [END]".
func runEntryCommand(ctx task.Context, entries task.Entries, message task.Message) error {
	switch words := append(strings.Fields(string(message.Payload)), ""); words[0] {
	case "fill":
		for index := range 30_000 { // The directory does not stay in memory.
			entries.Put(fmt.Sprintf("%s%05d%s", words[1], index, strings.Repeat(" ", 20)), fmt.Append(nil, index))
		}
	case "expiring":
		entries.SetExpiry(words[1], 20*time.Second)
		fallthrough
	case "put":
		entries.Put(words[1], []byte(words[0]))
	case "expire":
		entries.SetExpiry(words[1], 20*time.Second)
	case "lasting":
		entries.CancelExpiry(words[1])
	case "delete":
		entries.Delete(words[1])
	case "list":
		var values []string
		for _, value := range entries.Range(words[1], words[2]) {
			values = append(values, string(value))
		}
		ctx.Emit(message.Key, fmt.Append(nil, len(values), values[:min(3, len(values))], values[max(0, len(values)-1):]))
	default:
		return fmt.Errorf("unexpected message %+v", message)
	}
	return nil
}

var (
	entryCommands = []string{
		"fill n", "put n00100x", "list n00100 n29000", "list n29998", "list z", "expiring a", "expiring b", "expiring c", "put a", "lasting b", "delete c", "put c", "list a d",
	}
	entryResults = []string{"28901 [100 put 101] [28999]", "2 [29998 29999] [29999]", "0 [] []", "3 [put expiring put] [put]"}
)

const resultAfterExpiry = "2 [expiring put] [put]"

func TestRangesAndExpiriesSurviveAFailoverAndARescale(t *testing.T) {
	t.Parallel()
	formatStages := func(parallelism int) string {
		return fmt.Sprintf("- {name: source, handler: identity}\n- {name: store, inputs: [source], handler: entries, parallelism: %d}\n", parallelism) +
			"- {name: last, inputs: [store], handler: identity}\n"
	}
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, Handlers: task.Registry{"entries": task.KeyedEntries(runEntryCommand)}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: survey\nstages:\n" + formatStages(1))
	require.NoError(t, err)
	s := &survey{&camera{chain: &chain{Cluster: cluster, t: t, pipeline: pipeline}}}
	s.producer, s.consumer = s.NewProducer(s.getTaskID(0), "producer"), s.readStage(2, gateway.OutputResults)
	for _, command := range entryCommands {
		s.producer.Publish("key", []byte(command))
	}
	s.requirePayloads(entryResults...)
	require.EqualValues(t, 1, s.GetTaskStatus(s.getTaskID(1)).TimerCount)
	s.restartOwner(1)
	s.updateStages(formatStages(2))
	s.producer.Publish("key", []byte("list a d"))
	s.World.RunFor(30 * time.Second)
	s.producer.Publish("key", []byte("list a d"))
	s.requirePayloads(append(entryResults[:4:4], entryResults[3], resultAfterExpiry)...)
}

func TestExpiryOfAMissingEntryHasNoEffect(t *testing.T) {
	t.Parallel()
	commands := []string{"expire a", "put a", "put b", "expire b", "put c", "delete c", "expire c", "put c"}
	const expected = "2 [put put] [put]"
	for name, interval := range map[string]time.Duration{"one batch": 0, "separate batches": time.Second} {
		t.Run(name, func(t *testing.T) {
			cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 3, Handlers: task.Registry{"entries": task.KeyedEntries(runEntryCommand)}})
			require.NoError(t, err)
			pipeline, err := cluster.Submit("name: survey\nstages:\n- {name: store, handler: entries}\n")
			require.NoError(t, err)
			s := &survey{&camera{chain: &chain{Cluster: cluster, t: t, pipeline: pipeline}}}
			s.producer, s.consumer = s.NewProducer(s.getTaskID(0), "producer"), s.readStage(0, gateway.OutputResults)
			for _, command := range append(slices.Repeat([]string{"lasting z"}, 100), commands...) { // Batches start small.
				s.producer.Publish("key", []byte(command))
				s.World.RunFor(interval)
			}
			s.World.RunFor(30 * time.Second)
			s.producer.Publish("key", []byte("list a d"))
			s.requirePayloads(expected)
		})
	}
	t.Run("driver", func(t *testing.T) {
		driver, err := tasktest.Start(task.KeyedEntries(runEntryCommand), task.Config{})
		require.NoError(t, err)
		for _, command := range commands {
			_, err = driver.Process(task.Message{Payload: []byte(command)})
			require.NoError(t, err)
		}
		_, err = driver.AdvanceTime(30 * time.Second)
		require.NoError(t, err)
		outputs, err := driver.Process(task.Message{Payload: []byte("list a d")})
		require.NoError(t, err)
		require.Equal(t, expected, string(outputs[0].Payload))
	})
}

func TestDriverAgreesOnRangesAndExpiries(t *testing.T) {
	t.Parallel()
	driver, err := tasktest.Start(task.KeyedEntries(runEntryCommand), task.Config{})
	require.NoError(t, err)
	var results []string
	for index, command := range append(entryCommands[:len(entryCommands):len(entryCommands)], "list a d") {
		if index == len(entryCommands) {
			_, err = driver.AdvanceTime(20 * time.Second)
			require.NoError(t, err)
		}
		outputs, err := driver.Process(task.Message{Payload: []byte(command)})
		require.NoError(t, err)
		for _, output := range outputs {
			results = append(results, string(output.Payload))
		}
	}
	require.Equal(t, append(entryResults[:4:4], resultAfterExpiry), results)
}
