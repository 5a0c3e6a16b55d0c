package simulator

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	clientCheckInterval = 250 * time.Millisecond
	// clientTimeout is how long a client waits for progress before it moves to another node.
	clientTimeout = 2 * time.Second
)

// session is a client's use of one gateway node at a time.
type session struct {
	// LastError is the latest error that a gateway returned. The client retries after every error.
	LastError error

	cluster      *Cluster
	node         *node.Node
	generation   int
	cancels      []func()
	lastProgress time.Duration
	isClosed     bool
}

// keepAttached calls attach with a new gateway whenever the current one has stopped or made no progress.
func (s *session) keepAttached(attach func()) {
	if s.isClosed {
		return
	}
	world := s.cluster.World
	world.After(clientCheckInterval, func() { s.keepAttached(attach) })
	if s.isAttached() && world.Now()-s.lastProgress < clientTimeout {
		return
	}
	s.cancelRequests()
	s.node, s.cancels, s.lastProgress = s.cluster.DrawActiveNode(), nil, world.Now()
	if s.node != nil {
		attach()
	}
}

func (s *session) cancelRequests() {
	if s.isAttached() {
		for _, cancel := range s.cancels {
			cancel()
		}
	}
	s.generation++
}

// Close ends the client.
func (s *session) Close() {
	s.cancelRequests()
	s.node, s.isClosed = nil, true
}

func (s *session) isAttached() bool { return s.cluster.isActive(s.node) }

// Producer publishes to one task, and repeats unacknowledged messages through other nodes.
type Producer struct {
	session
	// OnAcknowledged, if set, runs once for each message, in order.
	OnAcknowledged func(gateway.Message)
	// MaxInFlightCount, if not zero, limits the sent and unacknowledged messages, as the window of a real client does.
	MaxInFlightCount int
	// MaxRangeBytes, if not 0, slows the upload of a large payload.
	MaxRangeBytes int

	task     ident.TaskID
	name     string
	messages []gateway.Message
	// hashes[i] is the running hash before messages[i].
	hashes []uint64
	// sentCount includes the acknowledged messages, and the others that the current node has received.
	acknowledgedCount, sentCount int
}

// NewProducer returns a producer for a task of a stage without inputs.
func (c *Cluster) NewProducer(task ident.TaskID, name string) *Producer {
	producer := &Producer{session: session{cluster: c}, task: task, name: name, hashes: []uint64{0}}
	producer.keepAttached(func() {
		producer.sentCount = producer.acknowledgedCount
		producer.sendMessages()
	})
	return producer
}

// Publish queues one message.
func (p *Producer) Publish(key string, payload []byte) {
	p.PublishMessage(gateway.Message{Key: key, Payload: payload})
}

// PublishMessage is Publish for a message with further fields.
func (p *Producer) PublishMessage(message gateway.Message) {
	p.hashes = append(p.hashes, producerhash.Extend(p.hashes[len(p.messages)], message.Key, message.Payload))
	p.messages = append(p.messages, message)
	if p.isAttached() {
		p.sendMessages()
	}
}

// PendingCount returns the number of messages that have not been acknowledged.
func (p *Producer) PendingCount() int { return len(p.messages) - p.acknowledgedCount }

func (p *Producer) limitRanges(message gateway.Message) []gateway.Message {
	if payload := message.Payload; p.MaxRangeBytes > 0 && len(payload) >= minLargePaddingBytes {
		message.Payload, message.Staged = nil, gateway.StagedPayload{Size: len(payload), Checksum: producerhash.ComputeChecksum(payload)}
		message.ReadAt = func(offset int) ([]byte, error) {
			return payload[offset:min(len(payload), offset+p.MaxRangeBytes)], nil
		}
	}
	return []gateway.Message{message}
}

func (p *Producer) sendMessages() {
	for p.sentCount < len(p.messages) && (p.MaxInFlightCount == 0 || p.sentCount < p.acknowledgedCount+p.MaxInFlightCount) {
		index, previousHash := p.sentCount, p.hashes[p.sentCount]
		p.sentCount++
		cancel := p.node.Gateway.Publish(p.task, p.name, uint64(index+1), &previousHash, p.limitRanges(p.messages[index]), func(_ gateway.ProducerPosition, err error) {
			if err != nil {
				p.LastError = err
				return
			}
			for ; p.acknowledgedCount <= index; p.acknowledgedCount++ {
				p.lastProgress = p.cluster.World.Now()
				if p.OnAcknowledged != nil {
					p.OnAcknowledged(p.messages[p.acknowledgedCount])
				}
			}
			if p.MaxInFlightCount > 0 && p.isAttached() {
				p.sendMessages()
			}
		})
		p.cancels = append(p.cancels, cancel)
	}
}

// Consumer reads and acknowledges the results of one task, and resumes through other nodes.
type Consumer struct {
	session
	// Results holds everything that was delivered, in order.
	Results []gateway.Result
	// Violation is set when a subscription skips or repeats a sequence number.
	Violation error
	// IsStalled withholds acknowledgements, so that the task retains its results.
	IsStalled bool

	task              ident.TaskID
	output            gateway.Output
	name              string
	acknowledgedCount int
}

// NewConsumer returns a consumer that starts at the task's first result.
func (c *Cluster) NewConsumer(task ident.TaskID, output gateway.Output, name string) *Consumer {
	consumer := &Consumer{session: session{cluster: c}, task: task, output: output, name: name}
	consumer.keepAttached(consumer.subscribe)
	return consumer
}

// ListPayloads returns the payloads of Results.
func (c *Consumer) ListPayloads() (payloads []string) {
	for _, result := range c.Results {
		payloads = append(payloads, string(result.Payload))
	}
	return payloads
}

func (c *Consumer) subscribe() {
	generation, afterSequence := c.generation, uint64(len(c.Results))
	const scope = furrowv1.ConsumerScope_CONSUMER_SCOPE_UNSPECIFIED
	var subscription *gateway.Subscription
	subscription = c.node.Gateway.ConsumeWithScope(c.task, c.output, c.name, scope, c.getHistory(), &afterSequence, func(results []gateway.Result, _ uint64, err error) {
		switch {
		case generation != c.generation:
			subscription.Close() // The node was paused when the client left it.
		case err != nil:
			c.LastError = err
		case len(results) > 0:
			c.receiveResults(subscription, results)
		}
	})
	c.cancels = append(c.cancels, subscription.Close)
	c.acknowledgeResults()
}

// getHistory returns what a client sends, so that a task can tell whether a forced recovery has replaced its results.
func (c *Consumer) getHistory() (history gateway.ConsumerHistory) {
	if len(c.Results) > 0 {
		history.ReceivedEpoch = c.Results[len(c.Results)-1].Epoch
	}
	return history
}

func (c *Consumer) receiveResults(subscription *gateway.Subscription, results []gateway.Result) {
	for _, result := range results {
		c.Results = append(c.Results, result)
		if result.Sequence != uint64(len(c.Results)) && c.Violation == nil {
			c.Violation = fmt.Errorf("P2: result %d of task %v has sequence number %d", len(c.Results), c.task, result.Sequence)
		}
		subscription.Release(result.Size())
	}
	c.lastProgress = c.cluster.World.Now()
	c.acknowledgeResults()
}

func (c *Consumer) acknowledgeResults() {
	if !c.IsStalled && c.acknowledgedCount < len(c.Results) {
		count := len(c.Results)
		c.cancels = append(c.cancels, c.node.Gateway.AcknowledgeCursor(c.task, c.output, c.name, c.getHistory(), uint64(count), func(err error) {
			if err == nil {
				c.acknowledgedCount = max(c.acknowledgedCount, count)
			}
		}))
	}
}
