package client

import (
	"cmp"
	"container/list"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	defaultProducerWindowBytes = 8 << 20
	// messageOverheadBytes makes empty messages count against a window.
	messageOverheadBytes = 128
	forgetTimeout        = time.Second
	// closeConfirmTimeout allows for one node without a quorum, and then for the search among the others.
	closeConfirmTimeout = 2 * maxSilenceTimeout
	// repetitionTimeout is how long new messages wait for the repetition of other partitions. See awaitsRepetition.
	repetitionTimeout = 5 * time.Second
)

// Message is one input of a pipeline.
type Message struct {
	// Key selects the partition. It must be valid UTF-8.
	Key string
	// Payload holds at most task.MaxMessageBytes.
	Payload []byte
	// Reader, if not nil, replaces Payload, so that a large one need not be in memory. It is read several times, and must yield
	// the same bytes until the message is stored.
	Reader *io.SectionReader
	// EventTime, if not zero, is when the message's event occurred. A repetition may have another one, and other Headers.
	EventTime time.Time
	// Headers holds at most task.MaxHeaderBytes of UTF-8. The caller must not modify it afterwards.
	Headers map[string]string

	// publishTime is zero unless a stage of the pipeline has a ttl.
	publishTime time.Time
}

// encode returns m with payload in place of its own.
func (m Message) encode(payload []byte) *furrowv1.Message {
	encoded := &furrowv1.Message{Key: m.Key, Payload: payload, EventTimeUnixNs: metadata.EncodeTime(m.EventTime), Headers: m.Headers}
	if !m.publishTime.IsZero() {
		encoded.AgeMs = uint64(time.Since(m.publishTime).Milliseconds())
	}
	return encoded
}

func (m Message) getSize() int {
	return len(m.Key) + m.countPayloadBytes() + metadata.MeasureHeaders(m.Headers) + messageOverheadBytes
}

// ProducerConfig configures a Producer.
type ProducerConfig struct {
	Pipeline string
	// Stage is required if several stages of the pipeline have no inputs.
	Stage string
	// Name makes a run repeatable. A Producer with the name of an earlier one must publish the same messages again,
	// from the first. It skips those that are stored, and fails with PRODUCER_MISMATCH if they differ. An empty Name
	// selects a new, random one.
	Name string
	// Append makes a Producer with the name of an earlier one continue after the stored messages, instead of repeating
	// them. Set it for a source that cannot repeat its input, such as a camera.
	//
	// The messages are then stored in the order of Publish across partitions, so that the next run can resume its input
	// at StoredCount. That takes one round trip for each change of the partition.
	Append bool
	// AllowGaps lets an appending Producer send to all partitions concurrently, as any other does. An interrupted run may
	// then have stored a message without an earlier one of another partition, so StoredCount is no index into the input.
	AllowGaps bool
	// WindowBytes bounds the unacknowledged messages. The default is 8 MiB. A larger message is sent alone.
	WindowBytes int
}

// Producer publishes messages to one stage. It is safe for concurrent use.
//
// While earlier messages are unacknowledged, small ones may wait up to 40 ms for others, unless the pipeline is realtime.
// Flush ends that wait.
//
// It retries without limit while nodes fail or apply backpressure. Any other error fails all pending messages and all
// later calls; the pending messages may or may not be stored.
type Producer struct {
	client      *Client
	config      ProducerConfig
	pipelineID  uint64
	groupIndex  *uint32
	isAnonymous bool
	hasTTL      bool
	partitions  []*partitionProducer

	lifetime context.Context
	cancel   context.CancelFunc
	streams  sync.WaitGroup

	// mutex guards the fields below and those of the partitions.
	mutex         sync.Mutex
	progress      condition
	pendingBytes  int
	lastRetry     error
	failure       error
	isUnconfirmed bool
	isClosing     bool
	// These count the messages of this run that were sent or are pending, and those of them that are stored.
	enqueuedCount, acknowledgedCount uint64
	// waiters has one element for each call of Publish that waits for the window, in order.
	waiters list.List
	// repeatingCount is the number of partitions whose repetition new messages wait for. See awaitsRepetition.
	repeatingCount  int
	transferEndTime time.Time
}

// NewProducer returns a Producer. ctx bounds only this call.
func (c *Client) NewProducer(ctx context.Context, config ProducerConfig) (*Producer, error) {
	pipeline, err := c.GetPipeline(ctx, config.Pipeline)
	if err != nil {
		return nil, err
	}
	groups := wire.ListTaskGroups(pipeline.GetSpec(), pipeline.GetLayout())
	groupIndex, err := wire.SelectSourceGroup(pipeline.GetName(), groups, config.Stage)
	if err != nil {
		return nil, err
	}
	source := groups[groupIndex]
	p := &Producer{client: c, pipelineID: pipeline.GetId(), isUnconfirmed: pipeline.GetIsUnconfirmed(), isAnonymous: config.Name == ""}
	p.config = ProducerConfig{
		Pipeline:    config.Pipeline,
		Stage:       source.GetStage(),
		Name:        cmp.Or(config.Name, wire.DrawProducerName()),
		Append:      config.Append,
		AllowGaps:   config.AllowGaps || !config.Append || p.isAnonymous,
		WindowBytes: cmp.Or(config.WindowBytes, defaultProducerWindowBytes),
	}
	if err := wire.ValidateName("producer", p.config.Name); err != nil {
		return nil, err
	}
	p.groupIndex, p.hasTTL = new(uint32(groupIndex)), spec.FindMaxTTL(pipeline.GetSpec()) > 0
	for partition := range source.GetParallelism() {
		reference := &furrowv1.TaskReference{PipelineId: pipeline.GetId(), Stage: source.GetStage(), Partition: partition, GroupIndex: p.groupIndex}
		p.partitions = append(p.partitions, &partitionProducer{producer: p, task: reference, runID: wire.FirstRunID})
	}
	if !p.isAnonymous {
		if err := p.startRun(ctx); err != nil {
			return nil, err
		}
	}
	p.lifetime, p.cancel = context.WithCancel(c.lifetime)
	p.announceCell()
	return p, nil
}

// startRun reads the stored positions. An appending run then ends the earlier runs and reads again, so that no message
// that they left in flight can be stored after the positions.
func (p *Producer) startRun(ctx context.Context) error {
	starts, err := p.getStoredPositions(ctx, nil, nil)
	if err == nil && p.config.Append {
		var minRunIDs []uint64
		for _, start := range starts {
			minRunIDs = append(minRunIDs, start.run.GetId())
		}
		starts, err = p.getStoredPositions(ctx, nil, minRunIDs)
	}
	for index, start := range starts {
		partition := p.partitions[index]
		partition.stored, partition.runID = start.position, cmp.Or(start.run.GetId(), wire.FirstRunID)
		if p.config.Append {
			partition.last = partition.stored
		} else if partition.stored.sequence > 0 {
			p.repeatingCount++
		}
	}
	return err
}

// Publish queues message, and blocks only while the window is full. The caller must not modify the payload afterwards.
//
// Unless Publish returns an error, it calls done, which may be nil, exactly once: with nil when the message is fsynced
// on three nodes. The calls for one partition are in order. done must not block or call the Producer.
// A repeated message is verified only with the last stored one of its partition, so do not wait for done while IsRepeating.
func (p *Producer) Publish(ctx context.Context, message Message, done func(error)) error {
	if p.hasTTL {
		message.publishTime = time.Now()
	}
	staged, err := prepareMessage(&message)
	if err == nil {
		err = p.client.checkMetadataSupport(ctx, message, &p.client.hasProtocol4, p.client.FindLiveNode)
	}
	if err != nil {
		return err
	}
	partition := p.partitions[task.SelectPartition(message.Key, len(p.partitions))]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitForCapacity(ctx, message.getSize()); err != nil {
		return err
	}
	if p.isClosing {
		return ErrClosed
	}
	return partition.enqueueMessage(message, staged, done)
}

// waitForCapacity admits calls in order, so that small messages do not starve a large one. It requires the mutex.
func (p *Producer) waitForCapacity(ctx context.Context, messageBytes int) error {
	hasCapacity := func() bool { return p.pendingBytes == 0 || p.pendingBytes+messageBytes <= p.config.WindowBytes }
	if p.waiters.Len() == 0 && hasCapacity() {
		return p.failure
	}
	p.releaseNewMessages()
	waiter := p.waiters.PushBack(nil)
	defer p.progress.broadcast()
	defer p.waiters.Remove(waiter)
	return p.waitUntil(ctx, func() bool { return p.isClosing || p.waiters.Front() == waiter && hasCapacity() })
}

// Flush waits for all earlier messages. It returns PRODUCER_MISMATCH while this run has repeated only some of the
// messages that earlier runs stored in any partition, because only the complete repetition can be verified.
func (p *Producer) Flush(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.awaitsRepetition() {
		return cmp.Or(p.failure, p.verifyRepetitions())
	}
	endOffsets := make([]int64, len(p.partitions))
	for index, partition := range p.partitions {
		endOffsets[index] = partition.enqueuedBytes
		partition.endLinger()
	}
	for index, partition := range p.partitions {
		if err := p.waitUntil(ctx, func() bool { return partition.completedBytes >= endOffsets[index] }); err != nil {
			return err
		}
	}
	return p.verifyRepetitions()
}

// IsRepeating reports whether the Producer still expects messages that an earlier run has stored.
func (p *Producer) IsRepeating() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.partitions, func(q *partitionProducer) bool { return q.last.sequence < q.stored.sequence })
}

// Name returns ProducerConfig.Name, or the random name in its absence. After a failure, a Producer with this name can
// repeat the same messages without duplicates.
func (p *Producer) Name() string { return p.config.Name }

// StoredCount returns the number of messages that are known to be stored under the Producer's name, in all of its runs.
// If all runs had Append without AllowGaps, its value after NewProducer is the index at which to resume the input.
func (p *Producer) StoredCount() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.countStored()
}

func (p *Producer) countStored() (count uint64) {
	for _, partition := range p.partitions {
		count += partition.stored.sequence
	}
	return count
}

// IsUnconfirmed reports whether NewProducer or, after it, Close reached no quorum. The pipeline may then have been
// deleted in another network partition, which discards the messages.
func (p *Producer) IsUnconfirmed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isUnconfirmed
}

// Close flushes and stops the Producer. A nil result means that all published messages are stored. It returns NOT_FOUND
// if it can reach a quorum, and the pipeline was deleted. Publish returns ErrClosed from the start of the call.
func (p *Producer) Close(ctx context.Context) error {
	p.mutex.Lock()
	p.isClosing = true
	p.progress.broadcast()
	p.mutex.Unlock()
	err := p.Flush(ctx)
	if err == nil && p.StoredCount() > 0 {
		err = p.checkDeletion(ctx)
	}
	p.mutex.Lock()
	p.recordFailure(cmp.Or(err, ErrClosed))
	p.mutex.Unlock()
	p.streams.Wait()
	if err == nil && p.isAnonymous {
		p.forgetName(ctx)
	}
	return err
}

// checkDeletion returns only NOT_FOUND: the messages are stored, so an unreachable cluster is no failure.
func (p *Producer) checkDeletion(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, closeConfirmTimeout)
	defer cancel()
	pipeline, err := p.client.confirmPipeline(ctx, p.config.Pipeline, p.pipelineID, wire.IsRetryable)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if errcode.Of(err) == errcode.NotFound {
		p.recordFailure(errcode.New(errcode.NotFound, "pipeline %q was deleted, which discarded its unconsumed messages; it had stored %d of producer %q",
			p.config.Pipeline, p.countStored(), p.config.Name))
		return p.failure
	}
	p.isUnconfirmed = err != nil || pipeline.GetIsUnconfirmed()
	return nil
}

func (p *Producer) forgetName(ctx context.Context) {
	request := &furrowv1.ForgetProducerRequest{
		Pipeline: p.config.Pipeline, PipelineId: p.pipelineID, Stage: p.config.Stage, GroupIndex: p.groupIndex, Producer: p.config.Name,
	}
	for _, partition := range p.partitions {
		if partition.isStarted {
			request.Partitions = append(request.Partitions, partition.task.GetPartition())
		}
	}
	if len(request.Partitions) > 0 {
		responseTime, _ := p.client.endpoints.getResponseTime()
		ctx, cancel := context.WithTimeout(ctx, forgetTimeout+3*responseTime) // A probe precedes the request.
		defer cancel()
		// A failure costs only a few bytes in the checkpoints of the partitions.
		_, _ = callIdempotent(ctx, p.client, p.client.rpc.ForgetProducer, request)
	}
}

// runStart is one partition's answer to GetProducer.
type runStart struct {
	position producerPosition
	run      *furrowv1.ProducerRun
}

// getStoredPositions is indexed by partition. If partition is not nil, only that element is valid.
func (p *Producer) getStoredPositions(ctx context.Context, partition *uint32, minRunIDs []uint64) ([]runStart, error) {
	request := &furrowv1.GetProducerRequest{
		Pipeline: p.config.Pipeline, PipelineId: p.pipelineID, Stage: p.config.Stage, GroupIndex: p.groupIndex, Producer: p.config.Name,
		Partition: partition, MinRunIds: minRunIDs,
	}
	response, err := callIdempotent(ctx, p.client, p.client.rpc.GetProducer, request)
	if err != nil {
		return nil, err
	}
	if len(response.GetPositions()) != len(p.partitions) {
		return nil, errcode.New(errcode.Conflict, "pipeline %q was replaced: stage %q has %d partitions, expected %d",
			p.config.Pipeline, p.config.Stage, len(response.GetPositions()), len(p.partitions))
	}
	positions := make([]runStart, len(p.partitions))
	for index, position := range response.GetPositions() {
		positions[index].position = producerPosition{position.GetSequence(), position.GetHash()}
		if index < len(response.GetRuns()) {
			positions[index].run = response.GetRuns()[index]
		}
	}
	return positions, nil
}

// waitUntil requires the mutex.
func (p *Producer) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	if !p.progress.waitUntil(ctx, &p.mutex, func() bool { return p.failure != nil || isSatisfied() }) {
		return explainCancellation(ctx, p.lastRetry)
	}
	return p.failure
}

// recordFailure stops all partitions, which then fail their pending messages. It requires the mutex.
func (p *Producer) recordFailure(err error) {
	p.failure = cmp.Or(p.failure, err)
	p.progress.broadcast()
	p.cancel()
}
