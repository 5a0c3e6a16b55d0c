package simulator_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// newDescribingBatch emits the payload, the event time and the header that its batch function has seen. That fails for "poison".
func newDescribingBatch(config task.Config) (task.Task, error) {
	inner, err := task.Stateful(func(ctx task.Context, count *int, message task.Message) error {
		*count++
		ctx.Emit(message.Key, fmt.Appendf(nil, "%d %s", *count, ctx.BatchResult()))
		return nil
	})(config)
	return task.Batched{Task: inner, MaxSize: 4, MaxWait: 3 * time.Second, Compute: func(messages []task.Message) (results []task.BatchResult, _ error) {
		for _, message := range messages {
			if string(message.Payload) == "poison" {
				return nil, errors.New("poison")
			}
			results = append(results, task.BatchResult{Value: fmt.Appendf(nil, "%s %d %s", message.Payload, message.EventTime.Unix(), message.Headers["name"])})
		}
		return results, nil
	}}, err
}

func TestBatchFunctionKeepsMetadataAndSkipsExpiredMessages(t *testing.T) {
	t.Parallel()
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 5, Handlers: task.Registry{"describe": newDescribingBatch}})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: survey\nstages:\n- {name: detect, handler: describe, ttl: 1m, max_attempts: 1, on_failure: dead_letter}\n")
	require.NoError(t, err)
	s := &survey{&camera{chain: &chain{Cluster: cluster, t: t, pipeline: pipeline}}}
	s.producer, s.consumer = s.NewProducer(s.getTaskID(0), "producer"), s.readStage(0, gateway.OutputResults)
	deadLetters := s.readStage(0, gateway.OutputDeadLetters)
	s.World.RunFor(3 * time.Second)
	encodeMetadata := func(payload string, second int64) []byte {
		return metadata.Encode(time.Unix(second, 0), map[string]string{"name": payload})
	}
	publishMessage := func(payload string, second int64, ageMilliseconds uint64) {
		s.producer.PublishMessage(gateway.Message{Payload: []byte(payload), Metadata: encodeMetadata(payload, second), AgeMilliseconds: ageMilliseconds})
	}
	publishMessage("held", 1, 58_000) // It expires while its group waits.
	s.World.RunFor(5 * time.Second)
	publishMessage("a", 2, 0)
	publishMessage("stale", 3, 61_000)
	publishMessage("b", 4, 0)
	publishMessage("poison", 5, 0)
	publishMessage("c", 6, 0)
	s.requirePayloads("1 a 2 a", "2 b 4 b", "3 c 6 c")
	s.restartOwner(0)
	publishMessage("d", 7, 0)
	s.requirePayloads("1 a 2 a", "2 b 4 b", "3 c 6 c", "4 d 7 d")
	require.Equal(t, encodeMetadata("b", 4), s.consumer.Results[1].Metadata)
	require.Len(t, deadLetters.Results, 1)
	require.Equal(t, encodeMetadata("poison", 5), deadLetters.Results[0].Metadata)
	require.EqualValues(t, 2, s.GetTaskStatus(s.getTaskID(0)).ExpiredCount)
}
