package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// runProducer publishes on a fixed schedule until loading ends, and then waits for the acknowledgements.
func (r *recorder) runProducer(ctx, loading context.Context, connection *client.Client, producerIndex int) error {
	producer, err := connection.NewProducer(ctx, client.ProducerConfig{Pipeline: r.pipeline, Name: fmt.Sprint("p", producerIndex)})
	if err != nil {
		return err
	}
	keys := rand.NewZipf(rand.New(rand.NewPCG(r.options.Seed, uint64(producerIndex))), zipfExponent, 1, keyCount-1)
	start, interval := time.Now(), producerCount*time.Second/time.Duration(r.options.MessageRate)
	for index := 0; sleepUnlessCanceled(loading, time.Until(start.Add(time.Duration(index)*interval))); index++ {
		message := client.Message{Key: fmt.Sprint("key-", keys.Uint64()), Payload: r.options.buildPayload(producerIndex, index)}
		r.updateHistory(func(h *History) {
			h.Publications[producerIndex] = append(h.Publications[producerIndex], Publication{Key: message.Key, SentAt: time.Now()})
		})
		recordAcknowledgement := func(err error) {
			if err == nil {
				r.updateHistory(func(h *History) { h.Publications[producerIndex][index].AcknowledgedAt = time.Now() })
			}
		}
		if err := producer.Publish(ctx, message, recordAcknowledgement); err != nil {
			_ = producer.Close(ctx)
			return err
		}
	}
	return producer.Close(ctx)
}

// runConsumer receives until ctx ends or the consumer fails.
func (r *recorder) runConsumer(ctx context.Context, connection *client.Client, index int) error {
	lastSequences := map[Task]uint64{}
	for {
		consumer, err := connection.NewConsumer(ctx, client.ConsumerConfig{Pipeline: r.pipeline, Name: fmt.Sprint("c", index)})
		if err != nil {
			return err
		}
		for start := time.Now(); index == 0 || time.Since(start) < cmp.Or(r.options.ReconnectInterval, DefaultReconnectInterval); {
			result, err := consumer.Receive(ctx)
			if err != nil {
				return fmt.Errorf("receive after sequences %v: %w", lastSequences, err)
			}
			delivery := Delivery{r.options.summarizeResult(result), time.Now()}
			lastSequences[delivery.Task] = delivery.Sequence
			r.updateHistory(func(h *History) { h.Deliveries[index] = append(h.Deliveries[index], delivery) })
			consumer.Acknowledge(result)
		}
		if err := consumer.Close(ctx); err != nil {
			return err
		}
	}
}

// runSubmissions submits idle pipelines on a fixed schedule until loading ends, and then waits for the answers.
func (r *recorder) runSubmissions(ctx, loading context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for index := 0; sleepUnlessCanceled(loading, r.options.SubmissionInterval); index++ {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			submission := Submission{Name: fmt.Sprintf("%s-%d", r.pipeline, index), SentAt: time.Now()}
			spec := &furrowv1.PipelineSpec{Name: submission.Name, Stages: []*furrowv1.StageSpec{{Name: "idle", Handler: "identity"}}}
			if _, err := r.admin.SubmitPipeline(ctx, spec, ""); err != nil {
				submission.Error, submission.Code = err.Error(), errcode.Of(err)
			}
			submission.AnsweredAt = time.Now()
			r.updateHistory(func(h *History) { h.Submissions = append(h.Submissions, submission) })
		})
	}
}

func (r *recorder) sampleTasks(ctx context.Context) {
	for sleepUnlessCanceled(ctx, cmp.Or(r.options.SampleInterval, DefaultSampleInterval)) {
		requestedAt := time.Now()
		status, err := r.admin.GetPipelineStatus(ctx, r.pipeline)
		if ctx.Err() == nil {
			r.recordError("pipeline status", err)
		}
		r.updateHistory(func(h *History) {
			for _, task := range status.GetTasks() {
				h.Samples = append(h.Samples, TaskSample{
					Task: Task{task.GetStage(), int(task.GetPartition())}, RequestedAt: requestedAt, SampledAt: time.Now(),
					Epoch: task.GetEpoch(), Node: task.GetNode(), State: task.GetState(), Reason: task.GetReason(),
				})
			}
		})
	}
}
