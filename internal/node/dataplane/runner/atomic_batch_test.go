package runner_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

func TestFailoverWithinABatchHidesNoDivergence(t *testing.T) {
	t.Parallel()
	checkFailoverWithinABatch(t, 4000, 6)
}

func TestFailoverWithinABacklogOfSixMegabytesHidesNoDivergence(t *testing.T) {
	t.Parallel()
	checkFailoverWithinABatch(t, 60_000, 6)
}

// The owner's followers receive only its first writeCount writes of a batch. The successor has another zoneOffset.
func checkFailoverWithinABatch(t *testing.T, outputBytes, maxWriteCount int) {
	const laterCount = 100
	for writeCount := range maxWriteCount {
		callCount, zoneOffset, hasRun := 0, 0, false
		f := startChainWithHandler(t, 6, task.Stateful(func(ctx task.Context, count *int, message task.Message) error {
			if callCount, *count = callCount+1, *count+1; message.Key == "zone" {
				*count, hasRun = *count+zoneOffset, true
			}
			paddingBytes := map[string]int{"key": 4000, "zone": 4000, "later": outputBytes}[message.Key]
			ctx.Emit("", append(fmt.Appendln(nil, *count, callCount), make([]byte, paddingBytes)...))
			return nil
		}))
		f.publishBeforeFailover(false)
		f.producer.Publish("key", nil)
		f.producer.Publish("zone", nil)
		for range laterCount {
			f.producer.Publish("later", nil)
		}
		owner, sentCount := f.GetTask(f.middle).Owner.Name, 0
		f.World.Intercept = func(packet sim.Packet) bool {
			if !hasRun || packet.From.Name != owner || packet.Service != platform.ServiceLog {
				return true
			}
			if len(packet.Payload) > 10_000 {
				sentCount++
			}
			return sentCount <= writeCount
		}
		f.World.RunFor(300 * time.Millisecond)
		require.Greater(t, sentCount, writeCount)
		f.World.Intercept, zoneOffset = nil, 1000
		f.failOver(f.middle)
		if f.GetTaskStatus(f.middle).State == taskstatus.ReplayDiverged {
			continue
		}

		f.waitForResultCount(22 + laterCount)
		require.NoError(t, f.consumer.Violation)
		parseCount := func(index int) (count int) {
			_, err := fmt.Fscan(bytes.NewReader(f.consumer.Results[index].Payload), &count)
			require.NoError(t, err)
			return count
		}
		require.Equal(t, laterCount, parseCount(21+laterCount)-parseCount(21), "writeCount is %d", writeCount)
	}
}

func TestStepsOfABatchShareARecord(t *testing.T) {
	t.Parallel()
	const messageCount = 50
	for _, version := range []uint32{controlstate.PreviousProtocolVersion, controlstate.CurrentProtocolVersion} {
		f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 9, ProtocolVersion: version}, "handler: count")
		f.startConsumer()
		owner := f.GetTask(f.middle).Owner.Name
		require.NotContains(t, []string{f.GetTask(f.source).Owner.Name, f.GetTask(f.sink).Owner.Name}, owner)
		recordIndexes := map[uint64]bool{}
		f.interceptEnvelopes(func(packet sim.Packet, envelope *proxypb.Envelope) bool {
			for _, part := range envelope.GetDelivery().GetParts() {
				if packet.From.Name == owner {
					recordIndexes[part.Index] = true
				}
			}
			return true
		})
		for range messageCount {
			f.producer.Publish("key", nil)
		}
		f.waitForResultCount(messageCount)
		require.NotEmpty(t, recordIndexes)
		require.Less(t, len(recordIndexes), messageCount/2)
	}
}

func TestTimersOfOneBatchKeepTheirOrderInAFailover(t *testing.T) {
	t.Parallel()
	const timerCount = 30
	f := startChainWithHandler(t, 6, task.Stateful(func(ctx task.Context, _ *int, message task.Message) error {
		if message.Key == "timer" {
			ctx.SetTimer(string(message.Payload), 5*time.Second)
		} else {
			ctx.Emit("", []byte(message.Timer))
		}
		return nil
	}))
	f.publishBeforeFailover(false)
	var expected []string
	for index := range timerCount {
		expected = append(expected, fmt.Sprint(99-index))
		f.producer.Publish("timer", []byte(expected[index]))
	}
	f.World.RunFor(2 * time.Second)
	f.failOver(f.middle)
	f.waitForResultCount(20 + timerCount)
	require.Equal(t, expected, f.consumer.ListPayloads()[20:])
}

func TestUnexpectedlyLargeBatchDeliversItsOutputsStepByStep(t *testing.T) {
	t.Parallel()
	const smallCount, largeCount = 100, 600
	f := startChainWithHandler(t, 6, task.Stateful(func(ctx task.Context, _ *int, message task.Message) error {
		_, err := ctx.Record(func() ([]byte, error) {
			if message.Key == "large" {
				return make([]byte, 30_000), nil
			}
			return nil, nil
		})
		ctx.Emit("", nil)
		return err
	}))
	f.World.Link.BytesPerSecond = 1_250_000
	for _, key := range slices.Concat(slices.Repeat([]string{"small"}, smallCount), slices.Repeat([]string{"large"}, largeCount)) {
		f.producer.Publish(key, nil)
	}
	var maxGap time.Duration
	for count := 0; count < smallCount+largeCount; count = len(f.consumer.Results) {
		startTime := f.World.Now()
		require.True(t, f.World.RunUntil(time.Minute, func() bool { return len(f.consumer.Results) > count }))
		maxGap = max(maxGap, f.World.Now()-startTime)
	}
	t.Log("the longest gap between results was", maxGap)
	require.Less(t, maxGap, 5*time.Second)
}
