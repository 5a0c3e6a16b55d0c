package simulator_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestGroupsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totals, seedCount := runTrialsWithDefault(t, 30, simulator.RunGroupTrial)
	if seedCount >= 30 {
		for _, name := range []string{"full groups", "hot standby promoted", "task replayed", "fault: lost disk"} {
			require.Positive(t, totals[name], name)
		}
	}
}

// batchedChain is a source, and a stage whose batch function takes up to four messages and waits for a second.
// The stage emits the first word of each payload, which is also its command.
type batchedChain struct {
	*chain
	groups     []string
	stepCounts map[string]int
	timerCount int
}

func (c *batchedChain) computeGroup(messages []task.Message) (results []task.BatchResult, err error) {
	var commands []string
	for _, message := range messages {
		command, _, _ := strings.Cut(string(message.Payload), " ")
		commands, results = append(commands, command), append(results, task.BatchResult{Value: []byte(command)})
		switch command {
		case "poison":
			err = errors.New("corrupt frame")
		case "refused":
			results[len(results)-1].Err = errors.New("wrong shape")
		}
	}
	c.groups = append(c.groups, strings.Join(commands, ","))
	return results, err
}

func (c *batchedChain) processMessage(ctx task.Context, message task.Message) error {
	command := string(ctx.BatchResult())
	if c.stepCounts[command]++; message.Timer != "" || command == "tick" {
		c.timerCount++
		ctx.SetTimer("tick", 100*time.Millisecond)
	}
	switch command {
	case "":
	case "fail":
		return errors.New("bad tile")
	case "large":
		for range 6 {
			ctx.Emit("", make([]byte, 12<<20))
		}
	default:
		ctx.Emit("", []byte(command))
	}
	return nil
}

func startBatchedCluster(t *testing.T, kind string) *batchedChain {
	c := &batchedChain{chain: &chain{t: t}, stepCounts: map[string]int{}}
	createTask := map[string]task.Factory{
		"stateless": task.Stateless(c.processMessage),
		"keyed":     task.Keyed(func(ctx task.Context, _ *int, message task.Message) error { return c.processMessage(ctx, message) }),
		"stateful":  task.Stateful(func(ctx task.Context, _ *int, message task.Message) error { return c.processMessage(ctx, message) }),
	}[kind]
	var err error
	c.Cluster, err = simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 4, Handlers: task.Registry{
		"detect": func(config task.Config) (task.Task, error) {
			inner, err := createTask(config)
			return task.Batched{Task: inner, MaxSize: 4, MaxWait: time.Second, Compute: c.computeGroup}, err
		},
	}})
	require.NoError(t, err)
	return c
}

func startBatchedChain(t *testing.T, kind, keys string) *batchedChain {
	c := startBatchedCluster(t, kind)
	var err error
	c.pipeline, err = c.Submit("name: p\nstages:\n- {name: source, handler: identity}\n- {name: detect, inputs: [source], handler: detect, " + keys + "}")
	require.NoError(t, err)
	c.source, c.sink = ident.NewTaskID(c.pipeline.ID, 0, 0), ident.NewTaskID(c.pipeline.ID, 1, 0)
	c.producer, c.consumer = c.NewProducer(c.source, "producer"), c.NewConsumer(c.sink, gateway.OutputResults, "consumer")
	c.World.RunFor(3 * time.Second)
	return c
}

func (c *batchedChain) publishCommands(commands string, paddingBytes int) {
	for command := range strings.FieldsSeq(commands) {
		c.producer.Publish("key", append([]byte(command+" "), make([]byte, paddingBytes)...))
	}
}

func (c *batchedChain) requireResults(expected string) {
	c.t.Helper()
	c.waitUntil("the results arrive", func() bool { return len(c.consumer.Results) >= len(strings.Fields(expected)) })
	require.Equal(c.t, expected, strings.Join(c.consumer.ListPayloads(), " "))
}

func runForEachKind(t *testing.T, keys string, test func(*testing.T, *batchedChain)) {
	t.Parallel()
	for _, kind := range []string{"stateless", "keyed", "stateful"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			test(t, startBatchedChain(t, kind, keys))
		})
	}
}

func TestFullGroupRunsAtOnceAndTheRestAfterItsWait(t *testing.T) {
	runForEachKind(t, "", func(t *testing.T, c *batchedChain) {
		c.publishCommands("a b c d e", 0)
		c.World.RunFor(600 * time.Millisecond)
		c.publishCommands("f", 0) // It does not extend the wait of the first.
		c.World.RunFor(300 * time.Millisecond)
		require.Equal(t, []string{"a,b,c,d"}, c.groups)
		c.World.RunFor(500 * time.Millisecond)
		require.Equal(t, []string{"a,b,c,d", "e,f"}, c.groups)

		c.publishCommands("g h i j", 600<<10)
		c.requireResults("a b c d e f g h i j")
		c.crashNodes(c.getOwner(c.sink))
		c.publishCommands("k", 0)
		c.requireResults("a b c d e f g h i j k")
		require.Equal(t, []string{"g,h,i,j", "k"}, c.groups[2:], "a group exceeds 1 MiB, and a replay computes none")
	})
}

func TestTimersRunWhileAGroupWaits(t *testing.T) {
	runForEachKind(t, "", func(t *testing.T, c *batchedChain) {
		c.publishCommands("tick", 0)
		c.requireResults("tick")
		c.timerCount = 0
		for _, command := range []string{"a", "b", "c"} {
			c.publishCommands(command, 0)
			c.World.RunFor(300 * time.Millisecond)
		}
		require.GreaterOrEqual(t, c.timerCount, 8)
		c.requireResults("tick a b c")
		require.Equal(t, []string{"tick", "a,b,c"}, c.groups)
	})
}

func TestOnlyTheFailingMessagesOfGroupsBecomeDeadLetters(t *testing.T) {
	runForEachKind(t, "on_failure: dead_letter, max_attempts: 1", func(t *testing.T, c *batchedChain) {
		deadLetters := c.NewConsumer(c.sink, gateway.OutputDeadLetters, "consumer")
		c.publishCommands("a b c d e f poison g h refused i j k fail l m fail n poison poison o p q r s t u v w x y z", 0)
		c.requireResults("a b c d e f g h i j k l m n o p q r s t u v w x y z")
		require.Equal(t, []string{"poison ", "refused ", "fail ", "fail ", "poison ", "poison "}, deadLetters.ListPayloads())
		require.True(t, slices.ContainsFunc(c.groups[len(c.groups)-2:], func(group string) bool { return len(group) == len("a,b,c,d") }), c.groups)
	})
}

func TestMessageThatFailsItsGroupHasAllItsAttempts(t *testing.T) {
	runForEachKind(t, "max_attempts: 3, retry_delay: 10ms", func(t *testing.T, c *batchedChain) {
		c.publishCommands("a b poison c", 0)
		c.waitUntil("the task has failed", func() bool { return strings.Contains(c.GetTaskStatus(c.sink).Reason, "failed 3 attempts") })
		require.Regexp(t, `/3: corrupt frame`, c.GetTaskStatus(c.sink).Reason)
		require.Equal(t, []string{"a,b,poison,c", "a", "b", "poison", "poison", "poison"}, c.groups)
		c.requireResults("a b")
	})
}

func TestStageWithASnapshotPerStepDoesNotWait(t *testing.T) {
	t.Parallel()
	c := startBatchedChain(t, "stateful", "checkpoint: every_step")
	c.publishCommands("a b", 0)
	c.World.RunFor(700 * time.Millisecond)
	require.Equal(t, "[a b]", fmt.Sprint(c.groups))
}

func TestGroupWhoseResultsExceedTheMemoryLimitRunsAlone(t *testing.T) {
	t.Parallel()
	c := startBatchedChain(t, "stateful", "max_attempts: 1")
	c.publishCommands("large large large large", 0)
	c.waitUntil("a step runs alone", func() bool { return len(c.groups) > 1 })
	require.Equal(t, []string{"large,large,large,large", "large"}, c.groups[:2])
}

func TestPerNodeTaskHasGroupsWithoutAnyPeer(t *testing.T) {
	t.Parallel()
	c := startBatchedCluster(t, "stateful")
	var err error
	c.pipeline, err = c.Submit("name: p\nstages:\n- {name: source, handler: identity, placement: per_node}\n" +
		"- {name: detect, inputs: [source], handler: detect, placement: per_node, on_failure: dead_letter, max_attempts: 1}")
	require.NoError(t, err)
	c.World.RunFor(3 * time.Second)
	c.World.Isolate("n4")
	producer := c.NewSpoolProducer("n4", c.pipeline)
	for command := range strings.FieldsSeq("a b c d e poison f g h") {
		producer.Spool("key", append([]byte(command+" "), make([]byte, 600<<10)...))
	}
	c.World.RunFor(5 * time.Second)
	require.Equal(t, []string{"a,b,c,d", "e,poison,f,g", "e", "poison", "f", "g", "h"}, c.groups)
	c.World.Heal()
	c.consumer = c.NewConsumer(ident.NewTaskID(c.pipeline.ID, 1, 0), gateway.OutputResults, "consumer")
	c.requireResults("a b c d e f g h")
}
