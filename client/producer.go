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
	isAnonymous bool
	partitions  []*partitionProducer

	lifetime context.Context
	cancel   context.CancelFunc
	streams  sync.WaitGroup

	// mutex guards the fields below and those of the partitions.
	mutex        sync.Mutex
	progress     condition
	pendingBytes int
	lastRetry    error
	failure      error
}

// NewProducer returns a Producer. ctx bounds only this call.
func (c *Client) NewProducer(ctx context.Context, config ProducerConfig) (*Producer, error) {
	pipeline, err := c.GetPipeline(ctx, config.Pipeline)
	if err != nil {
		return nil, err
	}
	stageIndex, err := wire.SelectSource(pipeline.GetSpec(), config.Stage)
	if err != nil {
		return nil, err
	}
	stage := pipeline.GetSpec().GetStages()[stageIndex]
	p := &Producer{client: c, isAnonymous: config.Name == "", config: ProducerConfig{
		Pipeline:    config.Pipeline,
		Stage:       stage.GetName(),
		Name:        cmp.Or(config.Name, rand.Text()),
		WindowBytes: cmp.Or(config.WindowBytes, defaultProducerWindowBytes),
	}}
	if err := wire.ValidateName("producer", p.config.Name); err != nil {
		return nil, err
	}
	for partition := range stage.GetParallelism() {
		reference := &furrowv1.TaskReference{PipelineId: pipeline.GetId(), Stage: stage.GetName(), Partition: partition}
		p.partitions = append(p.partitions, &partitionProducer{producer: p, task: reference})
	}
	if !p.isAnonymous {
		positions, err := p.getStoredPositions(ctx)
		if err != nil {
			return nil, err
		}
		for index, partition := range p.partitions {
			partition.stored = positions[index]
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
	if err := p.waitUntil(ctx, hasCapacity); err != nil {
		return err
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
		if partition.last.sequence > 0 {
			if err := partition.verifyPosition(partition.stored); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close flushes and stops the Producer. A nil result means that the cluster stores exactly the published messages.
func (p *Producer) Close(ctx context.Context) error {
	err := p.Flush(ctx)
	p.mutex.Lock()
	p.recordFailure(cmp.Or(err, ErrClosed))
	p.mutex.Unlock()
	p.streams.Wait()

	var usedPartitions []uint32
	for _, partition := range p.partitions {
		if partition.last.sequence > 0 {
			usedPartitions = append(usedPartitions, partition.task.GetPartition())
		}
	}
	if err != nil || len(usedPartitions) == 0 {
		return err
	}
	if !p.isAnonymous {
		return p.verifyStoredPositions(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, forgetTimeout)
	defer cancel()
	// A failure costs only a few bytes in the checkpoints of the partitions.
	_, _ = callIdempotent(ctx, p.client, p.client.rpc.ForgetProducer, &furrowv1.ForgetProducerRequest{
		Pipeline: p.config.Pipeline, Stage: p.config.Stage, Producer: p.config.Name, Partitions: usedPartitions,
	})
	return nil
}

// verifyStoredPositions detects messages of an earlier run that committed after NewProducer read the positions. The
// tasks acknowledged this run's messages of the same sequence numbers as duplicates.
func (p *Producer) verifyStoredPositions(ctx context.Context) error {
	positions, err := p.getStoredPositions(ctx)
	if err != nil {
		return err
	}
	for index, partition := range p.partitions {
		if err := partition.verifyPosition(positions[index]); err != nil {
			return err
		}
	}
	return nil
}

func (p *Producer) getStoredPositions(ctx context.Context) ([]producerPosition, error) {
	request := &furrowv1.GetProducerRequest{Pipeline: p.config.Pipeline, Stage: p.config.Stage, Producer: p.config.Name}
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
	p.failure = cmp.Or(p.failure, err)
	p.progress.broadcast()
	p.cancel()
}
