package runner_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/task"
)

// The task groups of the sink, after one and after two rescales.
const secondSinkIndex, thirdSinkIndex = 3, 4

// startSecondRescale rescales the sink twice. Its first tasks were deleted after 10 results. The second ones retain unreadCount.
func startSecondRescale(t *testing.T, unreadCount int) *fixture {
	f := startChain(t, 1, "handler: number")
	f.publish(10, 0)
	f.requireResults()
	chain := formatChain("handler: number")
	f.updatePipeline(chain[:len(chain)-1] + ", parallelism: 2}")
	f.waitUntil("the old task is deleted", func() bool { return f.GetTask(f.sink) == nil })
	f.publish(unreadCount, 0)
	f.World.RunFor(5 * time.Second)
	f.updatePipeline(chain)
	return f
}

// sumMissedCounts subscribes to each remaining task of the given task groups.
func (f *fixture) sumMissedCounts(consumer string, stageIndexes ...int) (count uint64) {
	for _, stageIndex := range stageIndexes {
		for _, id := range f.GetPipeline(f.pipeline.ID).GetGraph().ListTasks(stageIndex) {
			if f.GetTask(id) != nil {
				count += f.registerConsumer(id, gateway.OutputResults, consumer)
			}
		}
	}
	return count
}

func TestConsumerThatFirstSubscribesDuringARescaleIsToldOnce(t *testing.T) {
	t.Parallel()
	for _, unreadCount := range []int{0, 3} {
		for delay := time.Duration(0); delay < time.Second; delay += 300 * time.Millisecond {
			f := startSecondRescale(t, unreadCount)
			f.World.RunFor(delay)
			require.EqualValues(t, 10, f.sumMissedCounts("new", secondSinkIndex, thirdSinkIndex), "unreadCount %d, delay %v", unreadCount, delay)
			require.Zero(t, f.sumMissedCounts("consumer", secondSinkIndex, thirdSinkIndex), "unreadCount %d, delay %v", unreadCount, delay)
		}
	}
}

// startUnfinishedRescale ends the quorum after the new task has started, and before it has inherited the consumers.
func startUnfinishedRescale(t *testing.T) *fixture {
	return startSecondRescale(t, 3).interruptInheritance()
}

func (f *fixture) interruptInheritance() *fixture {
	t, id := f.t, f.findTask("sink")
	require.True(t, f.World.RunUntil(time.Minute, func() bool { return f.GetTask(id).Witnesses.Generation != 0 }))
	f.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceConsensus }
	f.World.RunFor(5 * time.Second)
	require.NotEmpty(t, f.GetPipeline(f.pipeline.ID).GetGraph().Stages[thirdSinkIndex].Inheritances[0].Origins)
	return f
}

func TestConsumerSubscribesWhileItsInheritanceLacksAQuorum(t *testing.T) {
	t.Parallel()
	require.Zero(t, startUnfinishedRescale(t).sumMissedCounts("consumer", secondSinkIndex, thirdSinkIndex))
}

func TestNewConsumerIsToldWhileTheInheritanceLacksAQuorum(t *testing.T) {
	t.Parallel()
	require.EqualValues(t, 10, startUnfinishedRescale(t).sumMissedCounts("new", secondSinkIndex, thirdSinkIndex))
}

// startUnfinishedLastReport ends the quorum after the old sink has logged its report.
func startUnfinishedLastReport(t *testing.T) *fixture {
	f, _ := startChainWithDeletedSink(t, "\n- {name: first, inputs: [middle], handler: identity}")
	f.publish(3, 0)
	f.World.RunFor(5 * time.Second)
	f.updatePipeline(formatChain("handler: number"))
	return f.interruptInheritance()
}

func TestNewConsumerIsToldWhileTheLastReportLacksAQuorum(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "WRONG-36", startUnfinishedLastReport(t).sumMissedCounts("new", secondSinkIndex, thirdSinkIndex) == 10)
}

func TestNewConsumerIsToldOnceTheLastReportHasAQuorum(t *testing.T) {
	t.Parallel()
	f := startUnfinishedLastReport(t)
	id, through := f.findTask("sink"), f.DrawActiveNode().Gateway
	require.Zero(t, f.sumMissedCounts("new", secondSinkIndex))
	toldCounts, subscriptions := map[string]uint64{}, map[string]*gateway.Subscription{}
	for _, name := range []string{"new", "consumer"} {
		subscriptions[name] = through.Consume(id, gateway.OutputResults, name, nil, func([]gateway.Result, uint64, error) {})
		subscriptions[name].OnMissed = func() { toldCounts[name] += subscriptions[name].MissedCount() }
	}
	f.publish(3, 0)
	f.World.RunFor(12 * time.Second)
	acknowledge := func(sequence, cursorIndex uint64) {
		require.NoError(t, f.Await(func(done func(error)) {
			through.AcknowledgeCursor(id, gateway.OutputResults, "new", gateway.ConsumerHistory{CursorIndex: cursorIndex}, sequence, done)
		}))
	}
	acknowledge(1, subscriptions["new"].CursorIndex())
	require.Empty(t, toldCounts)

	f.World.Intercept = nil
	f.World.RunFor(30 * time.Second)
	require.Equal(t, map[string]uint64{"new": 10}, toldCounts)
	acknowledge(2, subscriptions["new"].CursorIndex())
	f.failOver(id)
	require.EqualValues(t, 10, f.sumMissedCounts("new", thirdSinkIndex), "that acknowledgement may precede the notice")
	through = f.DrawActiveNode().Gateway
	acknowledge(3, subscriptions["new"].NoticeIndex())
	require.Zero(t, f.sumMissedCounts("new", thirdSinkIndex))
}

func TestConsumerThatFirstSubscribesDuringAReplacementIsToldOnce(t *testing.T) {
	t.Parallel()
	formatStage := func(name, input string) string {
		return "\n- {name: " + name + ", inputs: [" + input + "], handler: identity}"
	}
	for name, updates := range map[string][]string{
		"replaced":       {formatStage("second", "middle")},
		"appended":       {formatStage("first", "middle") + formatStage("second", "first")},
		"replaced twice": {formatStage("second", "middle"), formatStage("third", "middle")},
	} {
		for _, siblings := range []string{"", formatStage("sibling", "middle")} {
			f, prefix := startChainWithDeletedSink(t, formatStage("first", "middle")+siblings)
			for _, stages := range updates {
				f.updatePipeline(prefix + stages)
			}
			var stageIndexes []int
			for index := secondSinkIndex; index < len(f.GetPipeline(f.pipeline.ID).Spec.Stages); index++ {
				stageIndexes = append(stageIndexes, index)
			}
			require.EqualValues(t, 10, f.sumMissedCounts("new", stageIndexes...), "%s, siblings %q", name, siblings)
			require.Zero(t, f.sumMissedCounts("consumer", stageIndexes...), "%s, siblings %q", name, siblings)
		}
	}
}

func TestTaskCountsForASuccessorToWhichItHasYetToReport(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.publish(10, 0)
	f.requireResults()
	formatChainWithSink := func(name string) string { return strings.ReplaceAll(formatChain("handler: number"), "sink", name) }
	f.updatePipeline(formatChainWithSink("first"))
	f.waitUntil("the old task is deleted", func() bool { return f.GetTask(f.sink) == nil })
	f.publish(3, 0)
	f.World.RunFor(5 * time.Second)
	// The stage "first" reports to "sibling" at once, but to "unplaced", which counts the deleted results, only later.
	f.updatePipeline(formatChainWithSink("unplaced, constraints: {class: absent}") + "\n- {name: sibling, inputs: [middle], handler: identity}")
	f.World.RunFor(5 * time.Second)
	require.EqualValues(t, 10, f.sumMissedCounts("new", secondSinkIndex, thirdSinkIndex+1))
}

// startChainWithDeletedSink returns a chain whose first sink was deleted after 10 results, and the prefix of its pipeline file.
func startChainWithDeletedSink(t *testing.T, stages string) (f *fixture, prefix string) {
	prefix = "name: chain\nstages:\n- {name: source, handler: identity}\n- {name: middle, inputs: [source], handler: number}"
	f = startChain(t, 1, "handler: number")
	f.publish(10, 0)
	f.requireResults()
	f.updatePipeline(prefix + stages)
	f.waitUntil("the old task is deleted", func() bool { return f.GetTask(f.sink) == nil })
	f.World.RunFor(5 * time.Second)
	return f, prefix
}

func TestFirstPartitionCountsUntilTheOthersHaveReported(t *testing.T) {
	t.Parallel()
	const parallelism = 3
	require.NotZero(t, task.SelectPartition("key", parallelism), "only another partition must retain results")
	f, prefix := startChainWithDeletedSink(t, fmt.Sprintf("\n- {name: sink, inputs: [middle], handler: identity, parallelism: %d}", parallelism))
	f.publish(3, 0)
	f.World.RunFor(5 * time.Second)
	f.updatePipeline(prefix + "\n- {name: unplaced, inputs: [middle], handler: identity, constraints: {class: absent}}")
	f.World.RunFor(5 * time.Second)
	require.EqualValues(t, 10, f.sumMissedCounts("new", secondSinkIndex))
}

func TestRunningOriginCountsInsteadOfARemovedOneOfTheSameName(t *testing.T) {
	t.Parallel()
	const sink, other = "\n- {name: sink, inputs: [middle], handler: identity}", "\n- {name: other, inputs: [middle], handler: identity}"
	f, prefix := startChainWithDeletedSink(t, strings.Replace(sink, "}", ", parallelism: 2}", 1))
	f.publish(3, 0)
	f.World.RunFor(5 * time.Second)
	f.updatePipeline(prefix + other)
	f.World.RunFor(5 * time.Second)
	// Both "other" and the removed "sink" are origins of the added stage, and report only once that has a log.
	f.updatePipeline(prefix + other + strings.Replace(sink, "}", ", constraints: {class: absent}}", 1))
	f.World.RunFor(5 * time.Second)
	require.EqualValues(t, 10, f.sumMissedCounts("new", thirdSinkIndex))
	require.Zero(t, f.sumMissedCounts("new", secondSinkIndex))
}
