package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	defaultFetchCount = 100
	maxFetchBytes     = 4 << 20
	maxFetchWait      = time.Minute
	// partitionTimeout is how long an unavailable partition delays the results of the others.
	partitionTimeout = 2 * time.Second
	// maxConcurrentTasks bounds the goroutines of a request that addresses many tasks.
	maxConcurrentTasks = 256
)

// fetchedPartition is one partition's part of a Fetch.
type fetchedPartition struct {
	queue  *resultQueue
	cursor *furrowv1.Cursor
}

// fetch assembles the response of a Fetch.
type fetch struct {
	partitions     []fetchedPartition
	response       *furrowv1.FetchResponse
	remainingCount int
	remainingBytes int
}

func (s *server) Fetch(
	ctx context.Context, request *connect.Request[furrowv1.FetchRequest],
) (*connect.Response[furrowv1.FetchResponse], error) {
	consumer, wait := request.Msg.GetConsumer(), time.Duration(request.Msg.GetWaitMs())*time.Millisecond
	if err := authorizeConsumer(ctx, consumer); err != nil {
		return nil, err
	}
	if wait > maxFetchWait {
		return nil, errcode.New(errcode.InvalidArgument, "wait_ms %d exceeds the limit of %d", wait.Milliseconds(), maxFetchWait.Milliseconds())
	}
	pipeline, tasks, err := s.findOutputTasks(ctx, request.Msg.GetPipeline(), request.Msg.GetStage(), request.Msg.GetDeadLetters())
	if err != nil {
		return nil, err
	}

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	changed := newSignal()
	f := &fetch{
		response:       &furrowv1.FetchResponse{},
		remainingCount: int(min(cmp.Or(request.Msg.GetMaxCount(), defaultFetchCount), maxRequestMessageCount)),
		remainingBytes: maxFetchBytes,
	}
	for _, task := range tasks {
		queue := s.subscribe(task, selectOutput(request.Msg.GetDeadLetters()), consumer, nil, changed, fail)
		context.AfterFunc(ctx, queue.unsubscribe)
		cursor := &furrowv1.Cursor{Stage: getStageName(pipeline, task), Partition: uint32(task.Partition())}
		f.partitions = append(f.partitions, fetchedPartition{queue, cursor})
	}
	return buildResponse(f.response, f.waitForResults(ctx, changed, wait))
}

// waitForResults returns when the response is full, or holds all committed results. It waits for wait if there are none.
func (f *fetch) waitForResults(ctx context.Context, changed signal, wait time.Duration) error {
	startTime := time.Now()
	for {
		hasCaughtUp := f.takeResults()
		timeout := time.Duration(0)
		if len(f.response.GetResults()) == 0 {
			timeout = wait
		}
		if !hasCaughtUp && f.remainingCount > 0 && f.remainingBytes > 0 {
			timeout = max(timeout, partitionTimeout)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(timeout - time.Since(startTime)):
			if !hasCaughtUp && len(f.response.GetResults()) == 0 {
				return errcode.New(errcode.Unavailable, "some partitions did not answer within %v, and the others have no results", timeout)
			}
			return nil
		}
	}
}

func (f *fetch) takeResults() (hasCaughtUp bool) {
	hasCaughtUp = true
	for _, partition := range f.partitions {
		results, size := partition.queue.takeResults(f.remainingCount, f.remainingBytes)
		f.remainingCount, f.remainingBytes = f.remainingCount-len(results), f.remainingBytes-size
		for _, result := range results {
			if partition.cursor.GetSequence() == 0 {
				f.response.Cursors = append(f.response.Cursors, partition.cursor)
			}
			partition.cursor.Sequence = result.GetSequence()
			result.Stage, result.Partition = partition.cursor.GetStage(), partition.cursor.GetPartition()
		}
		f.response.Results = append(f.response.Results, results...)
		hasCaughtUp = hasCaughtUp && partition.queue.hasCaughtUp()
	}
	return hasCaughtUp
}

func (s *server) Acknowledge(
	ctx context.Context, request *connect.Request[furrowv1.AcknowledgeRequest],
) (*connect.Response[furrowv1.AcknowledgeResponse], error) {
	consumer, deadLetters := request.Msg.GetConsumer(), request.Msg.GetDeadLetters()
	if err := authorizeConsumer(ctx, consumer); err != nil {
		return nil, err
	}
	pipeline, err := s.findPipeline(ctx, request.Msg.GetPipeline())
	if err != nil {
		return nil, err
	}
	sequences := map[ident.TaskID]uint64{}
	for _, cursor := range request.Msg.GetCursors() {
		task, err := findOutputTask(pipeline, cursor.GetStage(), cursor.GetPartition(), deadLetters)
		if err != nil {
			return nil, err
		}
		sequences[task] = max(sequences[task], cursor.GetSequence())
	}
	err = s.awaitTasks(ctx, slices.Collect(maps.Keys(sequences)), func(task ident.TaskID, done func(error)) func() {
		return s.node.Gateway.Acknowledge(task, selectOutput(deadLetters), consumer, sequences[task], done)
	})
	return buildResponse(&furrowv1.AcknowledgeResponse{}, err)
}

func (s *server) DeleteConsumer(
	ctx context.Context, request *connect.Request[furrowv1.DeleteConsumerRequest],
) (*connect.Response[furrowv1.DeleteConsumerResponse], error) {
	consumer, deadLetters := request.Msg.GetConsumer(), request.Msg.GetDeadLetters()
	if err := authorizeConsumer(ctx, consumer); err != nil {
		return nil, err
	}
	_, tasks, err := s.findOutputTasks(ctx, request.Msg.GetPipeline(), "", deadLetters)
	if err != nil {
		return nil, err
	}
	err = s.awaitTasks(ctx, tasks, func(task ident.TaskID, done func(error)) func() {
		return s.node.Gateway.DeleteConsumer(task, selectOutput(deadLetters), consumer, done)
	})
	return buildResponse(&furrowv1.DeleteConsumerResponse{}, err)
}

// awaitTasks runs one operation per task, concurrently, and returns the first error.
func (s *server) awaitTasks(ctx context.Context, tasks []ident.TaskID, start func(ident.TaskID, func(error)) (cancel func())) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTasks)
	for _, task := range tasks {
		group.Go(func() error {
			return s.awaitCompletion(ctx, func(done func(error)) func() { return start(task, done) })
		})
	}
	return group.Wait()
}

func (s *server) findOutputTasks(
	ctx context.Context, pipelineName, stageName string, deadLetters bool,
) (*controlstate.Pipeline, []ident.TaskID, error) {
	pipeline, err := s.findPipeline(ctx, pipelineName)
	if err != nil {
		return nil, nil, err
	}
	stageIndexes, err := wire.SelectOutputs(pipeline.Spec, stageName, deadLetters)
	return pipeline, listTasks(pipeline, stageIndexes...), err
}

func findOutputTask(pipeline *controlstate.Pipeline, stageName string, partition uint32, deadLetters bool) (ident.TaskID, error) {
	if _, err := wire.SelectOutputs(pipeline.Spec, stageName, deadLetters); err != nil {
		return 0, err
	}
	return findTask(pipeline, stageName, partition)
}

func selectOutput(deadLetters bool) gateway.Output {
	if deadLetters {
		return gateway.OutputDeadLetters
	}
	return gateway.OutputResults
}
