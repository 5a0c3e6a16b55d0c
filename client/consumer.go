package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	defaultConsumerWindowBytes = 4 << 20
	minPartitionWindowBytes    = 16 << 10
	maxPartitionWindowBytes    = 1 << 30
	defaultAcknowledgeInterval = time.Second
)

// Result is one committed output of a final stage, or one dead letter.
type Result struct {
	Stage     string
	Partition int
	// Generation is 0 until the stage is rescaled, or removed and added again. Each generation has its own partitions.
	Generation int
	// Sequence counts the results of the partition from 1.
	Sequence uint64
	// ID is the message's stable id.
	ID      string
	Key     string
	Payload []byte
	// EventTime is zero if the message has none.
	EventTime time.Time
	Headers   map[string]string
	// Epoch is the epoch of the task instance that computed the result.
	Epoch uint64
	// IsProvisional marks the results of a LocalConsumer, which may be on one disk alone. They have no Partition, Sequence or Epoch.
	IsProvisional bool
}

// getIDPrefix returns the part of a result's id that identifies its pipeline, stage, partition and output.
func getIDPrefix(id string) string { return id[:strings.LastIndexByte(id, '/')+1] }

// ConsumerConfig configures a Consumer.
type ConsumerConfig struct {
	Pipeline string
	// Name selects the durable cursors. The cluster retains a result until all of its consumers have acknowledged it.
	Name string
	// Stage restricts the Consumer to one stage. By default it reads all final stages.
	Stage string
	// DeadLetters selects the messages that stages failed to process, instead of the results.
	DeadLetters bool
	// StopAtEnd makes Receive return io.EOF after the results that were committed when the Consumer connected.
	StopAtEnd bool
	// WindowBytes bounds the results that are fetched ahead of Receive. The default is 4 MiB.
	WindowBytes int
	// AcknowledgeInterval is how long acknowledgements are batched. Each batch is a log entry. The default is 1 s, or the
	// fleet's failure timeout if that is longer.
	AcknowledgeInterval time.Duration
	// OnMissed, if set, is called once for each partition whose first results this consumer never receives, because the
	// other consumers had acknowledged them before it first subscribed. Later Consumers of the name are told too, until
	// one has acknowledged a result of the partition. After a stalled update, a second call may add the results of deleted tasks.
	// It must not block, or call the Consumer.
	OnMissed func(stage string, partition int, missedCount uint64)
}

// Consumer merges the results of a pipeline's partitions. It is safe for concurrent use.
//
// One Consumer returns each result once, in order per partition, and per key across a rescale. It follows updates of
// the pipeline. The next Consumer of the same name starts after the last committed acknowledgement, so it repeats
// results that were received but not acknowledged.
type Consumer struct {
	client     *Client
	config     ConsumerConfig
	pipelineID uint64
	lifetime   context.Context
	cancel     context.CancelFunc
	streams    sync.WaitGroup

	lastTransfer sharedTime

	// mutex guards the fields below and those of the partitions.
	mutex            sync.Mutex
	progress         condition
	partitions       []*partitionConsumer
	isGroupKnown     map[int]bool
	queuedCount      int
	acknowledgeTimer *time.Timer
	lastRetry        error
	failure          error
	isClosing        bool
	// readyPartitions holds the partitions that have queued results, in the order in which Receive serves them.
	readyPartitions []*partitionConsumer
	// byIDPrefix holds the partitions from which Receive has returned a result.
	byIDPrefix map[string]*partitionConsumer
}

// NewConsumer returns a Consumer. ctx bounds only this call.
func (c *Client) NewConsumer(ctx context.Context, config ConsumerConfig) (*Consumer, error) {
	if err := wire.ValidateName("consumer", config.Name); err != nil {
		return nil, err
	}
	pipeline, err := c.GetPipeline(ctx, config.Pipeline)
	if err != nil {
		return nil, err
	}
	groups := wire.ListTaskGroups(pipeline.GetSpec(), pipeline.GetLayout())
	if _, err := wire.SelectOutputs(config.Pipeline, groups, config.Stage, config.DeadLetters); err != nil {
		return nil, err
	}
	config.WindowBytes = cmp.Or(config.WindowBytes, defaultConsumerWindowBytes)

	lifetime, cancel := context.WithCancel(c.lifetime)
	consumer := &Consumer{
		client: c, config: config, pipelineID: pipeline.GetId(), lifetime: lifetime, cancel: cancel,
		byIDPrefix: map[string]*partitionConsumer{}, isGroupKnown: map[int]bool{},
	}
	consumer.mutex.Lock()
	defer consumer.mutex.Unlock()
	consumer.followGroups(groups, pipeline.GetLayout().GetRevision(), true)
	return consumer, nil
}

// DeleteConsumer deletes the durable cursors that config names, so that they retain no results. A Consumer that still
// uses them fails at its next acknowledgement or reconnection.
func (c *Client) DeleteConsumer(ctx context.Context, config ConsumerConfig) error {
	pipeline, err := c.GetPipeline(ctx, config.Pipeline)
	if err != nil {
		return err
	}
	_, err = deleteInScope(ctx, c, c.rpc.DeleteConsumer, func(scope *furrowv1.DeletionScope) *furrowv1.DeleteConsumerRequest {
		return &furrowv1.DeleteConsumerRequest{
			Pipeline: config.Pipeline, PipelineId: pipeline.GetId(), Consumer: config.Name, DeadLetters: config.DeadLetters,
			IsPreparation: scope == nil, Scope: scope,
		}
	})
	return err
}

// Receive returns the next result. The partitions that have results are served round-robin.
func (c *Consumer) Receive(ctx context.Context) (Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUnfinished := func(partition *partitionConsumer) bool { return !partition.hasStopped }
	if err := c.waitUntil(ctx, func() bool { return c.queuedCount > 0 || !slices.ContainsFunc(c.partitions, isUnfinished) }); err != nil {
		return Result{}, err
	}
	if c.isClosing {
		return Result{}, ErrClosed
	}
	if c.queuedCount == 0 {
		return Result{}, io.EOF
	}
	partition := c.readyPartitions[0]
	result := partition.queue[0]
	partition.queue[0] = nil
	partition.queue, c.readyPartitions = partition.queue[1:], c.readyPartitions[1:]
	if len(partition.queue) > 0 {
		c.readyPartitions = append(c.readyPartitions, partition)
	}
	c.queuedCount--
	partition.releaseBytes(result.SizeVT())
	if partition.isDrained() {
		c.orderGroups()
	}
	c.byIDPrefix[getIDPrefix(result.GetId())] = partition
	return Result{
		Stage:      partition.task.GetStage(),
		Partition:  int(partition.task.GetPartition()),
		Generation: partition.generation,
		Sequence:   result.GetSequence(),
		ID:         result.GetId(),
		Key:        cmp.Or(result.GetKey(), string(result.GetBinaryKey())),
		Payload:    result.GetPayload(),
		EventTime:  metadata.DecodeTime(result.EventTimeUnixNs),
		Headers:    result.GetHeaders(),
		Epoch:      result.GetEpoch(),
	}, nil
}

// BufferedCount returns the number of results that Receive can return without waiting.
func (c *Consumer) BufferedCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedCount
}

// LastTransferTime returns when a part of a large response last arrived. On a slow link, the partitions' responses can take
// minutes to complete, and delay Receive and Commit without a fault.
func (c *Consumer) LastTransferTime() time.Time { return c.lastTransfer.getTime() }

// Acknowledge lets the cluster delete result, which must come from Receive, and the earlier results of its partition.
// It returns at once; the durable cursor follows after ConsumerConfig.AcknowledgeInterval, or at Commit.
//
// A result of another output, such as that of a deleted pipeline of the same name, fails the Consumer with CONFLICT.
func (c *Consumer) Acknowledge(result Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	partition := c.byIDPrefix[getIDPrefix(result.ID)]
	if partition == nil {
		c.recordFailure(wire.NewForeignResultError(result.ID, c.config.Pipeline))
		return
	}
	partition.acknowledgedSequence = max(partition.acknowledgedSequence, min(result.Sequence, partition.receivedSequence))
	if c.acknowledgeTimer == nil {
		interval := cmp.Or(c.config.AcknowledgeInterval, max(defaultAcknowledgeInterval, c.client.timeScale.getScale().FailureTimeout()))
		c.acknowledgeTimer = time.AfterFunc(interval, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.sendAcknowledgements()
		})
	}
}

// Commit waits until all earlier acknowledgements are durable.
func (c *Consumer) Commit(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sendAcknowledgements()
	return c.waitUntil(ctx, func() bool {
		return !slices.ContainsFunc(c.partitions, func(q *partitionConsumer) bool { return q.durableSequence < q.requestedSequence })
	})
}

// Close commits the acknowledgements and stops the Consumer. A nil result also means that all partitions have its
// cursor, and so retain their later results for it.
func (c *Consumer) Close(ctx context.Context) error {
	err := c.Commit(ctx)
	if err == nil {
		err = c.waitForRegistration(ctx)
	}
	c.stopStreams(ErrClosed)
	c.streams.Wait()
	return err
}

func (c *Consumer) waitForRegistration(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosing = true
	c.orderGroups()
	findUnregistered := func() int {
		return slices.IndexFunc(c.partitions, func(q *partitionConsumer) bool { return !q.isRegistered })
	}
	err := c.waitUntil(ctx, func() bool { return findUnregistered() < 0 })
	if index := findUnregistered(); index >= 0 {
		task := c.partitions[index].task
		return fmt.Errorf("partition %d of stage %q has not confirmed that it retains results for consumer %q: %w",
			task.GetPartition(), task.GetStage(), c.config.Name, err)
	}
	return err
}

// sendAcknowledgements requires the mutex.
func (c *Consumer) sendAcknowledgements() {
	if c.acknowledgeTimer != nil {
		c.acknowledgeTimer.Stop()
		c.acknowledgeTimer = nil
	}
	for _, partition := range c.partitions {
		if partition.requestedSequence < partition.acknowledgedSequence {
			partition.requestedSequence = partition.acknowledgedSequence
			partition.sendable.broadcast()
		}
	}
}

// waitUntil requires the mutex.
func (c *Consumer) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	if !c.progress.waitUntil(ctx, &c.mutex, func() bool { return c.failure != nil || isSatisfied() }) {
		return explainCancellation(ctx, c.lastRetry)
	}
	return c.failure
}

func (c *Consumer) stopStreams(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordFailure(cause)
}

// recordFailure requires the mutex.
func (c *Consumer) recordFailure(err error) {
	c.failure = cmp.Or(c.failure, err)
	c.progress.broadcast()
	c.cancel()
}
