//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	workerCommand    = "jetstream-worker"
	inputStream      = "input"
	outputStream     = "output"
	committedSubject = "committed"
	workerGroup      = "workers"
	pinHeader        = "Worker-Pin"
	nodeHeader       = "Worker-Node"
	// requestConcurrency and maxDeliveredCount keep the retries during an election from saturating the link.
	requestConcurrency = 16
	maxDeliveredCount  = 64
)

// jetStreamStage is an input stream, a pinned-client consumer with workers on nodes 0 and 1, and an output stream. The
// client uses node 2, so it never has to reconnect. It receives outputs by republication, which needs no consumer.
type jetStreamStage struct {
	*cluster
	outputs       *recorder
	input, output jetstream.Stream
	consumer      jetstream.Consumer
}

func startJetStreamStage(ctx context.Context, c *cluster, outputs *recorder) (stage, error) {
	if err := startJetStream(ctx, c, `ping_interval: "1s", ping_max: 3`); err != nil {
		return nil, err
	}
	api, err := connectJetStream(ctx, c, c.nodes[2])
	if err != nil {
		return nil, err
	}
	s := &jetStreamStage{cluster: c, outputs: outputs}
	if err := s.createResources(ctx, api); err != nil {
		return nil, err
	}
	if _, err := api.Conn().Subscribe(committedSubject, func(message *nats.Msg) { s.recordOutput(message.Header, message.Data) }); err != nil {
		return nil, err
	}
	for index, n := range c.nodes[:2] {
		if err := c.startProcess(ctx, n, "/proc/self/exe", workerCommand, n.address+natsClientPort, strconv.Itoa(index)); err != nil {
			return nil, err
		}
	}
	semaphore := make(chan struct{}, requestConcurrency)
	publishInput := func(payload []byte) {
		semaphore <- struct{}{}
		c.background.Go(func() {
			// An input that is never stored fails the trial as a missing output.
			_ = retryRequest(ctx, "publish", natsRequestTimeout, func(ctx context.Context) error {
				_, err := api.Publish(ctx, inputStream, payload, withSequenceID(payload), jetstream.WithRetryAttempts(0))
				return err
			})
			<-semaphore
		})
	}
	c.background.Go(func() { generateLoad(ctx, publishInput) })
	return s, nil
}

func withSequenceID(payload []byte) jetstream.PublishOpt {
	return jetstream.WithMsgID(strconv.FormatUint(getSequence(payload), 10))
}

func (s *jetStreamStage) createResources(ctx context.Context, api jetstream.JetStream) (err error) {
	if s.input, err = createStream(ctx, api, jetstream.StreamConfig{Name: inputStream}); err != nil {
		return err
	}
	republish := &jetstream.RePublish{Source: outputStream, Destination: committedSubject}
	if s.output, err = createStream(ctx, api, jetstream.StreamConfig{Name: outputStream, RePublish: republish}); err != nil {
		return err
	}
	return retryRequest(ctx, "create consumer", natsAPITimeout, func(ctx context.Context) error {
		s.consumer, err = s.input.CreateOrUpdateConsumer(ctx, jetstream.ConsumerConfig{
			Durable: workerGroup, AckWait: natsRequestTimeout, MaxAckPending: maxDeliveredCount,
			PriorityPolicy: jetstream.PriorityPolicyPinned, PriorityGroups: []string{workerGroup}, PinnedTTL: natsRequestTimeout,
		})
		return err
	})
}

func (s *jetStreamStage) recordOutput(header nats.Header, output []byte) {
	nodeIndex, _ := strconv.Atoi(header.Get(nodeHeader))
	s.outputs.recordOutput(instanceID{name: header.Get(pinHeader), nodeIndex: nodeIndex}, output)
}

func (s *jetStreamStage) findOwner(ctx context.Context, current instanceID) (owner *node, ledGroups []string, err error) {
	owner = s.nodes[current.nodeIndex]
	err = retryRequest(ctx, "find the leaders", natsAPITimeout, func(ctx context.Context) error {
		input, inputErr := s.input.Info(ctx)
		consumer, consumerErr := s.consumer.Info(ctx)
		output, outputErr := s.output.Info(ctx)
		if err := errors.Join(inputErr, consumerErr, outputErr); err != nil {
			return err
		}
		for name, group := range map[string]*jetstream.ClusterInfo{inputStream: input.Cluster, workerGroup: consumer.Cluster, outputStream: output.Cluster} {
			if getLeader(group) == owner.name {
				ledGroups = append(ledGroups, name)
			}
		}
		return nil
	})
	return owner, ledGroups, err
}

// finishFault starts to read the output stream, because a lost leader may have committed outputs without republishing them.
func (s *jetStreamStage) finishFault(ctx context.Context, _ *node) error {
	for offset := range uint64(requestConcurrency) {
		s.background.Go(func() {
			for sequence := offset + 1; ctx.Err() == nil; sequence += requestConcurrency {
				// An output that cannot be read fails the trial as a missing one.
				_ = retryRequest(ctx, "read output", natsAPITimeout, func(ctx context.Context) error {
					message, err := s.output.GetMsg(ctx, sequence)
					if err == nil {
						s.recordOutput(message.Header, message.Data)
					}
					return err
				})
			}
		})
	}
	return nil
}

// runJetStreamWorker is the process that computes outputs while it is the consumer's pinned client. It derives the count
// from the sequence number, so it restores no state and no order: its failover time is a lower bound for a stateful stage.
func runJetStreamWorker() error {
	if len(os.Args) != 4 {
		return fmt.Errorf("usage: compare %s SERVER_ADDRESS INDEX", workerCommand)
	}
	connection, err := nats.Connect(os.Args[2], nats.RetryOnFailedConnect(true))
	if err != nil {
		return err
	}
	api, err := jetstream.New(connection, jetstream.WithDefaultTimeout(natsAPITimeout))
	if err != nil {
		return err
	}
	var consumer jetstream.Consumer
	if err := retryRequest(context.Background(), "find the consumer", natsAPITimeout, func(ctx context.Context) error {
		consumer, err = api.Consumer(ctx, inputStream, workerGroup)
		return err
	}); err != nil {
		return err
	}
	processInput := func(input jetstream.Msg) {
		header := nats.Header{pinHeader: {input.Headers().Get("Nats-Pin-Id")}, nodeHeader: {os.Args[3]}}
		output := &nats.Msg{Subject: outputStream, Header: header, Data: computeOutput(input.Data())}
		// After any error, the server delivers the input again.
		if _, err := api.PublishMsg(context.Background(), output, withSequenceID(input.Data())); err == nil {
			_ = input.Ack()
		}
	}
	// Only pull requests renew the pin, so the threshold triggers one after each message.
	subscription, err := consumer.Consume(func(input jetstream.Msg) { go processInput(input) },
		jetstream.PullPriorityGroup(workerGroup), jetstream.PullHeartbeat(natsRequestTimeout),
		jetstream.PullMaxMessages(maxDeliveredCount), jetstream.PullThresholdMessages(maxDeliveredCount))
	if err != nil {
		return err
	}
	<-subscription.Closed()
	return nil
}
