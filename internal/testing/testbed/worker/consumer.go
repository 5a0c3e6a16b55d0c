package worker

import (
	"context"
	"sync"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// consumer reads and acknowledges all results of one pipeline.
type consumer struct {
	load     *load
	pipeline int
	stream   *client.Consumer

	mutex sync.Mutex
	// stallEnded is nil unless the consumer is stalled.
	stallEnded chan struct{}
}

func (c *consumer) open(ctx context.Context, dialed *client.Client) (err error) {
	config := client.ConsumerConfig{Pipeline: c.load.plan.Pipelines[c.pipeline].Name, Name: consumerName}
	c.stream, err = dialed.NewConsumer(ctx, config)
	return err
}

func (c *consumer) run() error {
	for {
		result, err := c.stream.Receive(c.load.lifetime)
		if err != nil {
			return err
		}
		c.waitWhileStalled()
		message := workload.DescribePayload(result.Key, result.Payload)
		c.load.recorder.Record(&checker.Delivered{Pipeline: c.pipeline, Message: message})
		c.stream.Acknowledge(result)
	}
}

func (c *consumer) setStalled(isStalled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isStalled && c.stallEnded == nil {
		c.stallEnded = make(chan struct{})
	} else if !isStalled && c.stallEnded != nil {
		close(c.stallEnded)
		c.stallEnded = nil
	}
}

func (c *consumer) waitWhileStalled() {
	c.mutex.Lock()
	stallEnded := c.stallEnded
	c.mutex.Unlock()
	if stallEnded != nil {
		select {
		case <-stallEnded:
		case <-c.load.lifetime.Done():
		}
	}
}
