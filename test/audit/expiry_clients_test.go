package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	expiryPublishInterval = 50 * time.Millisecond
	expiryKeyCount        = 12
	spoolingProducer      = producerCount - 1
)

// largePayloadSizes exceed the thresholds for a large payload, and for ranges from a producer, to a consumer and to a spool.
var largePayloadSizes = []int{600 << 10, 600 << 10, 600 << 10, 600 << 10, 3 << 19, 3 << 19, 5 << 20, 17 << 20}

// expiryRecorder loads one pipeline with expiry.
type expiryRecorder struct {
	spec *furrowv1.PipelineSpec
	// One message in largeMessagePeriod is large.
	largeMessagePeriod int

	mutex   sync.Mutex
	history expiryHistory
}

func newExpiryRecorder(name string, priority furrowv1.Priority, sourceHandler string, sourceTTL time.Duration, largeMessagePeriod int) *expiryRecorder {
	return &expiryRecorder{
		spec: &furrowv1.PipelineSpec{Name: name, Priority: priority, Stages: []*furrowv1.StageSpec{
			{Name: sourceStage, Handler: sourceHandler, Parallelism: sourceParallelism, TtlMs: uint64(sourceTTL.Milliseconds())},
			{Name: finalStageAll, Handler: "identity", Inputs: []string{sourceStage}},
			{Name: finalStageFresh, Handler: "count", Inputs: []string{sourceStage}, TtlMs: uint64(expiryTTL.Milliseconds())},
		}},
		largeMessagePeriod: largeMessagePeriod,
		history:            expiryHistory{isSourceCounting: sourceHandler == "count", results: map[string][]expiryResult{}},
	}
}

// publishUntil passes messages to publish until loading ends. After a wait, it does not catch up.
func (r *expiryRecorder) publishUntil(loading context.Context, producer int, random *rand.Rand, publish func(client.Message, func(error)) error) error {
	for index := 0; sleepUnlessCanceled(loading, expiryPublishInterval); index++ {
		size := random.IntN(maxPaddingBytes)
		if random.IntN(r.largeMessagePeriod) == 0 {
			size = largePayloadSizes[random.IntN(len(largePayloadSizes))]
		}
		padding := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(producer), byte(index), byte(index >> 8)}).Read(padding)
		message := client.Message{Key: fmt.Sprint("key-", random.IntN(expiryKeyCount)), Payload: append(fmt.Appendf(nil, "%d %d|", producer, index), padding...)}
		r.mutex.Lock()
		r.history.publications[producer] = append(r.history.publications[producer],
			expiryPublication{Publication{Key: message.Key, SentAt: time.Now()}, crc32.ChecksumIEEE(padding), size})
		r.mutex.Unlock()
		err := publish(message, func(err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if err == nil {
				r.history.publications[producer][index].AcknowledgedAt = time.Now()
			}
		})
		if err != nil {
			return fmt.Errorf("publish message %d of producer %d to %s: %w", index, producer, r.spec.GetName(), err)
		}
	}
	return nil
}

func (r *expiryRecorder) runProducer(ctx, loading context.Context, connection *client.Client, index int, random *rand.Rand) error {
	producer, err := connection.NewProducer(ctx, client.ProducerConfig{Pipeline: r.spec.GetName()})
	if err != nil {
		return err
	}
	err = r.publishUntil(loading, index, random, func(message client.Message, done func(error)) error { return producer.Publish(ctx, message, done) })
	return errors.Join(err, producer.Close(ctx))
}

func (r *expiryRecorder) runSpoolProducer(ctx, loading context.Context, connection *client.Client, address string, random *rand.Rand) error {
	producer, err := connection.NewSpoolProducer(ctx, client.SpoolConfig{Address: address, Pipeline: r.spec.GetName()})
	if err != nil {
		return err
	}
	err = r.publishUntil(loading, spoolingProducer, random, func(message client.Message, _ func(error)) error { return producer.Spool(ctx, message) })
	return errors.Join(err, producer.Close(ctx))
}

// runConsumer receives until ctx ends.
func (r *expiryRecorder) runConsumer(ctx context.Context, consumer *client.Consumer) error {
	for {
		received, err := consumer.Receive(ctx)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("receive from %s: %w", r.spec.GetName(), err)
		}
		text, padding, _ := bytes.Cut(received.Payload, []byte("|"))
		var numbers []int
		for field := range strings.FieldsSeq(string(text)) {
			number, err := strconv.Atoi(field)
			if err != nil {
				return fmt.Errorf("header of result %s: %w", received.ID, err)
			}
			numbers = append(numbers, number)
		}
		countLength := len(numbers) - 2
		r.mutex.Lock()
		r.history.results[received.Stage] = append(r.history.results[received.Stage], expiryResult{
			messageIndex{numbers[countLength], numbers[countLength+1]}, received.Key, received.Sequence, numbers[:countLength], crc32.ChecksumIEEE(padding), time.Now(),
		})
		r.mutex.Unlock()
		consumer.Acknowledge(received)
	}
}

// recordDrain stores the counts of expired messages. It fails until every task and the consumer have all their input.
func (r *expiryRecorder) recordDrain(status *furrowv1.PipelineStatus) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	inputCounts, passedCounts := map[string]int{}, map[string]int{}
	r.history.expiredCounts, r.history.drainedAt = map[Task]int{}, time.Now()
	for _, task := range status.GetTasks() {
		r.history.expiredCounts[Task{task.GetStage(), int(task.GetPartition())}] = int(task.GetExpiredCount())
		inputCounts[task.GetStage()] += int(task.GetInputCount())
		passedCounts[task.GetStage()] += int(task.GetInputCount() - task.GetExpiredCount())
	}
	publishedCount := len(slices.Concat(r.history.publications[:]...))
	isDrained := inputCounts[sourceStage] == publishedCount
	for _, stage := range []string{finalStageAll, finalStageFresh} {
		isDrained = isDrained && inputCounts[stage] == passedCounts[sourceStage] && len(r.history.results[stage]) == passedCounts[stage]
	}
	if !isDrained {
		return fmt.Errorf("%d messages were published, and %d and %d results received: %v",
			publishedCount, len(r.history.results[finalStageAll]), len(r.history.results[finalStageFresh]), status)
	}
	return nil
}
