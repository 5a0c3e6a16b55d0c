package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"
	"time"

	"furrow.example/furrow/errcode"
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
)

// Message is one input of a pipeline.
type Message struct {
	// Key selects the partition. It must be valid UTF-8.
	Key string
	// Payload holds at most task.MaxMessageBytes.
	Payload []byte
}

func (m Message) getSize() int { return len(m.Key) + len(m.Payload) + messageOverheadBytes }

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
	Append bool
	// WindowBytes bounds the unacknowledged messages. The default is 8 MiB. A larger message is sent alone.
	WindowBytes int
}

// Producer publishes messages to one stage. It is safe for concurrent use.
//
// It retries without limit while nodes fail or apply backpressure. Any other error fails all pending messages and all
// later calls; the pending messages may or may not be stored.
type Producer struct {
	client      *Client
	config      ProducerConfig
	pipelineID  uint64
	isAnonymous bool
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
		Name:        cmp.Or(config.Name, rand.Text()),
		Append:      config.Append,
		WindowBytes: cmp.Or(config.WindowBytes, defaultProducerWindowBytes),
	}
	if err := wire.ValidateName("producer", p.config.Name); err != nil {
		return nil, err
	}
	for partition := range source.GetParallelism() {
		reference := &furrowv1.TaskReference{PipelineId: pipeline.GetId(), Stage: source.GetStage(), Partition: partition}
		p.partitions = append(p.partitions, &partitionProducer{producer: p, task: reference})
	}
	if !p.isAnonymous {
		positions, err := p.getStoredPositions(ctx)
		if err != nil {
			return nil, err
		}
		for index, partition := range p.partitions {
			partition.stored = positions[index]
			if config.Append {
				partition.last = partition.stored
			}
		}
	}
	p.lifetime, p.cancel = context.WithCancel(c.lifetime)
	return p, nil
}

// Publish queues message, and blocks only while the window is full. The caller must not modify the payload afterwards.
//
// Unless Publish returns an error, it calls done, which may be nil, exactly once: with nil when the message is fsynced
// on three nodes. The calls for one partition are in order. done must not block or call the Producer.
func (p *Producer) Publish(ctx context.Context, message Message, done func(error)) error {
	if err := wire.ValidateMessage(message.Key, message.Payload); err != nil {
		return err
	}
	partition := p.partitions[task.SelectPartition(message.Key, len(p.partitions))]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasCapacity := func() bool { return p.pendingBytes == 0 || p.pendingBytes+message.getSize() <= p.config.WindowBytes }
	if err := p.waitUntil(ctx, func() bool { return p.isClosing || hasCapacity() }); err != nil {
		return err
	}
	if p.isClosing {
		return ErrClosed
	}
	return partition.enqueueMessage(message, done)
}

// Flush waits until no message is pending. It returns PRODUCER_MISMATCH while a partition has been given only some of
// the messages that an earlier run stored, because only the complete repetition can be verified.
func (p *Producer) Flush(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitUntil(ctx, func() bool { return p.pendingBytes == 0 }); err != nil {
		return err
	}
	for _, partition := range p.partitions {
		if partition.isStarted {
			if err := partition.verifyRepetition(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Name returns ProducerConfig.Name, or the random name in its absence. After a failure, a Producer with this name can
// repeat the same messages without duplicates.
func (p *Producer) Name() string { return p.config.Name }

// StoredCount returns the number of messages that are known to be stored under the Producer's name, in all of its runs.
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
		p.recordFailure(err)
		return p.failure
	}
	p.isUnconfirmed = err != nil || pipeline.GetIsUnconfirmed()
	return nil
}

func (p *Producer) forgetName(ctx context.Context) {
	request := &furrowv1.ForgetProducerRequest{Pipeline: p.config.Pipeline, PipelineId: p.pipelineID, Stage: p.config.Stage, Producer: p.config.Name}
	for _, partition := range p.partitions {
		if partition.isStarted {
			request.Partitions = append(request.Partitions, partition.task.GetPartition())
		}
	}
	if len(request.Partitions) > 0 {
		ctx, cancel := context.WithTimeout(ctx, forgetTimeout)
		defer cancel()
		// A failure costs only a few bytes in the checkpoints of the partitions.
		_, _ = callIdempotent(ctx, p.client, p.client.rpc.ForgetProducer, request)
	}
}

func (p *Producer) getStoredPositions(ctx context.Context) ([]producerPosition, error) {
	request := &furrowv1.GetProducerRequest{Pipeline: p.config.Pipeline, PipelineId: p.pipelineID, Stage: p.config.Stage, Producer: p.config.Name}
	response, err := callIdempotent(ctx, p.client, p.client.rpc.GetProducer, request)
	if err != nil {
		return nil, err
	}
	if len(response.GetPositions()) != len(p.partitions) {
		return nil, errcode.New(errcode.Conflict, "pipeline %q was replaced: stage %q has %d partitions, expected %d",
			p.config.Pipeline, p.config.Stage, len(response.GetPositions()), len(p.partitions))
	}
	positions := make([]producerPosition, len(p.partitions))
	for index, position := range response.GetPositions() {
		positions[index] = producerPosition{position.GetSequence(), position.GetHash()}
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
	if errcode.Of(err) == errcode.NotFound {
		err = errcode.New(errcode.NotFound, "pipeline %q was deleted, which discarded its unconsumed messages; it had stored %d of producer %q",
			p.config.Pipeline, p.countStored(), p.config.Name)
	}
	p.failure = cmp.Or(p.failure, err)
	p.progress.broadcast()
	p.cancel()
}
