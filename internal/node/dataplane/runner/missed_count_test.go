package runner_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/knownbug"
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
	f := startSecondRescale(t, 3)
	id := f.findTask("sink")
	require.True(t, f.World.RunUntil(time.Minute, func() bool { return f.GetTask(id).Witnesses.Generation != 0 }))
	f.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceConsensus }
	f.World.RunFor(5 * time.Second)
	require.NotEmpty(t, f.GetPipeline(f.pipeline.ID).GetGraph().Stages[thirdSinkIndex].Inheritances[0].Origins)
	return f
}

func TestConsumerSubscribesWhileItsInheritanceLacksAQuorum(t *testing.T) {
	require.Zero(t, startUnfinishedRescale(t).sumMissedCounts("consumer", secondSinkIndex, thirdSinkIndex))
}

func TestNewConsumerIsToldWhileTheInheritanceLacksAQuorum(t *testing.T) {
	knownbug.ExpectFailure(t, "WRONG-36", startUnfinishedRescale(t).sumMissedCounts("new", secondSinkIndex, thirdSinkIndex) == 10)
}

func TestConsumerThatFirstSubscribesDuringAReplacementIsToldOnce(t *testing.T) {
	const prefix = "name: chain\nstages:\n- {name: source, handler: identity}\n- {name: middle, inputs: [source], handler: number}"
	formatStage := func(name, input string) string {
		return "\n- {name: " + name + ", inputs: [" + input + "], handler: identity}"
	}
	for name, updates := range map[string][]string{
		"replaced":       {formatStage("second", "middle")},
		"appended":       {formatStage("first", "middle") + formatStage("second", "first")},
		"replaced twice": {formatStage("second", "middle"), formatStage("third", "middle")},
	} {
		for _, siblings := range []string{"", formatStage("sibling", "middle")} {
			f := startChain(t, 1, "handler: number")
			f.publish(10, 0)
			f.requireResults()
			f.updatePipeline(prefix + formatStage("first", "middle") + siblings)
			f.waitUntil("the old task is deleted", func() bool { return f.GetTask(f.sink) == nil })
			f.World.RunFor(5 * time.Second)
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
