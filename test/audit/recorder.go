package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"furrow.example/furrow/client"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	setupTimeout      = time.Minute
	callTimeout       = 10 * time.Second
	drainPollInterval = 250 * time.Millisecond

	// DefaultSampleInterval is the default of Options.SampleInterval.
	DefaultSampleInterval = 250 * time.Millisecond
	// DefaultReconnectInterval is the default of Options.ReconnectInterval.
	DefaultReconnectInterval = 3 * time.Second
)

// Options configures Record.
type Options struct {
	Config client.Config
	// MessageRate is the number of messages per second of all producers together.
	MessageRate int
	// One message in LargeMessagePeriod has 300 KiB. The default is 2000.
	LargeMessagePeriod int
	// SubmissionInterval is the time between two submissions of an idle pipeline.
	SubmissionInterval time.Duration
	// SampleInterval is the time between two requests for the pipeline's status.
	SampleInterval time.Duration
	// ReconnectInterval is the time after which consumer 1 commits its cursor and reconnects.
	ReconnectInterval time.Duration
	// DrainTimeout bounds the wait for outstanding acknowledgements and results after the load has ended.
	DrainTimeout time.Duration
	// Seed selects the keys.
	Seed uint64
}

type recorder struct {
	options  Options
	pipeline string
	admin    *client.Client

	mutex   sync.Mutex
	history History
}

// Record submits a pipeline, loads it until whileLoaded returns, and waits for the outstanding results. An error
// means that the load never started. The pipelines stay in the cluster.
func Record(ctx context.Context, options Options, whileLoaded func(pipeline string)) (*History, error) {
	var clients [1 + producerCount + consumerCount]*client.Client
	for index := range clients {
		connection, err := client.New(options.Config)
		if err != nil {
			return nil, err
		}
		defer connection.Close()
		clients[index] = connection
	}
	r := &recorder{options: options, pipeline: fmt.Sprintf("audit-%08x", rand.Uint32()), admin: clients[0]}
	if err := r.createPipeline(ctx); err != nil {
		return nil, fmt.Errorf("create pipeline %q: %w", r.pipeline, err)
	}

	running, stopRun := context.WithCancel(ctx)
	defer stopRun()
	loading, stopLoad := context.WithCancel(running)
	defer stopLoad()
	var writers, readers sync.WaitGroup
	for index := range producerCount {
		writers.Go(func() { r.recordError("producer", r.runProducer(running, loading, clients[1+index], index)) })
	}
	writers.Go(func() { r.runSubmissions(running, loading) })
	for index := range consumerCount {
		readers.Go(func() {
			if err := r.runConsumer(running, clients[1+producerCount+index], index); running.Err() == nil {
				r.recordError("consumer", err)
			}
		})
	}
	readers.Go(func() { r.sampleTasks(running) })

	whileLoaded(r.pipeline)
	stopLoad()
	defer time.AfterFunc(options.DrainTimeout, stopRun).Stop()
	writers.Wait()
	for !r.isDrained() && running.Err() == nil {
		sleepUnlessCanceled(running, drainPollInterval)
	}
	sleepUnlessCanceled(running, time.Second) // A duplicate of the last results would arrive now.
	stopRun()
	readers.Wait()
	r.recordError("list pipelines", r.recordFinalPipelines(ctx))
	return &r.history, nil
}

// createPipeline also creates the cursors, so that results are retained for both consumers.
func (r *recorder) createPipeline(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if _, err := r.admin.SubmitPipeline(ctx, &furrowv1.PipelineSpec{Name: r.pipeline, Stages: stages}, ""); err != nil {
		return err
	}
	for index := range consumerCount {
		consumer, err := r.admin.NewConsumer(ctx, client.ConsumerConfig{Pipeline: r.pipeline, Name: fmt.Sprint("c", index), StopAtEnd: true})
		if err != nil {
			return err
		}
		if _, err := consumer.Receive(ctx); !errors.Is(err, io.EOF) {
			return errors.Join(errors.New("expected the end of an empty pipeline"), err)
		}
		if err := consumer.Close(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) updateHistory(update func(history *History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

func (r *recorder) recordError(operation string, err error) {
	if err != nil {
		r.updateHistory(func(h *History) { h.Errors = append(h.Errors, fmt.Sprintf("%s: %v", operation, err)) })
	}
}

func (r *recorder) isDrained() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expectedCount := resultsPerMessage * len(r.history.listAcknowledgementLatencies())
	return min(len(r.history.Deliveries[0]), len(r.history.Deliveries[1])) >= expectedCount
}

func (r *recorder) recordFinalPipelines(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	pipelines, err := r.admin.ListPipelines(ctx)
	for _, pipeline := range pipelines {
		r.history.FinalPipelines = append(r.history.FinalPipelines, pipeline.GetName())
	}
	return err
}

// sleepUnlessCanceled reports whether duration passed before ctx ended.
func sleepUnlessCanceled(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
