package experiment

import (
	"fmt"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/base/decay"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/testbed/workload"
	"furrow.example/furrow/task"
)

const (
	minSendWindowBytes  = 48 << 10
	acknowledgeInterval = time.Second
	consumerName        = "consumer"
)

// producer is an open-loop Poisson source.
type producer struct {
	experiment *Experiment
	generator  *workload.Generator
	partitions []*publisher
	// startDelay is the time from the start of warmup to that of the load.
	startDelay time.Duration
	timer      platform.Timer
}

func (e *Experiment) startProducer(id checker.EndpointID) *producer {
	endpoint, p := e.Plan.Topology.Endpoints[id], &producer{experiment: e, generator: e.Plan.NewGenerator(id)}
	cell, _ := e.scenario.LocateClients(endpoint.Pipeline)
	p.startDelay = e.World.DrawDuration(e.scenario.Warmup / 3)
	for _, target := range e.Plan.Topology.ListTasks(endpoint.Pipeline, endpoint.Stage) {
		partition := &publisher{name: fmt.Sprintf("producer-%d-%d", id, target)}
		partition.stream = stream{
			experiment: e, task: e.GetTaskID(target), selectNodes: (*gateway.Gateway).SelectProducerNodes, onActivate: partition.resendMessages,
			hasBackup: true,
		}
		partition.start(partition.name, cell)
		p.partitions = append(p.partitions, partition)
	}
	for _, key := range e.Plan.ListFillKeys(id) {
		p.publish(p.generator.DrawFill(key, e.World.Now()))
	}
	return p
}

// SetLoadFactor multiplies the scenario's input rates by factor, from now on.
func (e *Experiment) SetLoadFactor(factor float64) {
	e.loadFactor = factor
	for index := range e.Plan.Topology.Endpoints {
		if p := e.producers[checker.EndpointID(index)]; p != nil {
			p.timer.Stop()
			p.scheduleMessage()
		}
	}
}

func (p *producer) scheduleMessage() {
	e := p.experiment
	if seconds := p.generator.DrawInterval() / e.loadFactor; seconds < (e.scenario.Warmup + e.scenario.Duration).Seconds() {
		p.timer = e.World.After(time.Duration(seconds*float64(time.Second)), func() {
			p.publish(p.generator.DrawMessage(e.World.Now()))
			p.scheduleMessage()
		})
	}
}

func (p *producer) publish(publication workload.Publication) {
	sender := publication.Record.Message.Sender
	published := header{scheduledAt: p.experiment.World.Now(), sender: sender, filteringStage: p.experiment.drawFilteringStage(sender)}
	if published.encodeInto(publication.Payload); published.filteringStage == noStage {
		p.experiment.meter.undeliveredCount++
	}
	partition := p.partitions[task.SelectPartition(publication.Key, len(p.partitions))]
	partition.pending = append(partition.pending, gateway.Message{Key: publication.Key, Payload: publication.Payload})
	partition.sendMessages()
}

// publisher sends a producer's messages to one task.
type publisher struct {
	stream
	name              string
	acknowledgedCount int
	acknowledgedBytes decay.Sum
	// pending holds the unacknowledged messages. The first sentCount of them, with sentBytes, have been sent.
	pending              []gateway.Message
	sentCount, sentBytes int
	upload               *upload
}

func (p *publisher) resendMessages() {
	p.sentCount, p.sentBytes, p.upload = 0, 0, nil
	p.sendMessages()
}

func (p *publisher) sendMessages() {
	windowBytes := minSendWindowBytes + int(p.acknowledgedBytes.Value())
	for p.sentCount < len(p.pending) && p.sentBytes < windowBytes {
		firstIndex, batchBytes := p.sentCount, 0
		for ; p.sentCount < len(p.pending) && batchBytes < min(maxBatchBytes, windowBytes-p.sentBytes) &&
			len(p.pending[p.sentCount].Payload) <= maxUnstagedBytes; p.sentCount++ {
			batchBytes += len(p.pending[p.sentCount].Payload)
		}
		p.sentBytes += batchBytes
		batch := slices.Clip(p.pending[firstIndex:p.sentCount])
		if len(batch) == 0 {
			staged, isStaged := p.stageMessage(firstIndex)
			if !isStaged {
				return
			}
			batch, p.sentCount, p.sentBytes = []gateway.Message{staged}, p.sentCount+1, p.sentBytes+staged.Staged.Size
		}
		firstSequence, lastSequence := uint64(p.acknowledgedCount+firstIndex+1), p.acknowledgedCount+p.sentCount
		published := gateway.Batch{Producer: p.name, FirstSequence: firstSequence, Messages: batch, ClientCell: p.cell}
		p.sendRequest(batchBytes, func(target *node.Node) {
			p.cancels[firstSequence] = target.Gateway.PublishBatch(p.task, published, func(_ gateway.ProducerPosition, err error) {
				delete(p.cancels, firstSequence)
				p.sendResponse(0, err, func() { p.handleAcknowledgement(lastSequence) })
			})
		})
	}
}

func (p *publisher) handleAcknowledgement(sequence int) {
	for ; p.acknowledgedCount < sequence; p.acknowledgedCount++ {
		p.acknowledgedBytes.Add(int64(len(p.pending[0].Payload)), p.env.Clock.Now())
		p.pending, p.sentCount, p.sentBytes = p.pending[1:], p.sentCount-1, p.sentBytes-len(p.pending[0].Payload)
	}
	p.sendMessages()
}

// consumer reads and acknowledges the results of one task.
type consumer struct {
	stream
	receivedCount, acknowledgedCount uint64
	isStalled                        bool
}

// setConsumersStalled ends the subscriptions of all consumers, or starts them again.
func (e *Experiment) setConsumersStalled(isStalled bool) {
	for _, c := range platform.ListSortedValues(e.consumers) {
		if c.isStalled = isStalled; c.active != nil {
			c.activate(c.active)
		}
	}
}

func (e *Experiment) startConsumer(id checker.EndpointID) *consumer {
	c := &consumer{}
	c.stream = stream{experiment: e, task: e.GetTaskID(id), onActivate: c.subscribe}
	c.selectNodes = func(g *gateway.Gateway, id ident.TaskID) (preferred, fallback string) {
		return g.SelectConsumerNodes(id, c.cell)
	}
	_, cell := e.scenario.LocateClients(e.Plan.Topology.Endpoints[id].Pipeline)
	c.start(fmt.Sprint("consumer-", id), cell)
	c.acknowledgePeriodically()
	return c
}

func (c *consumer) subscribe() {
	if c.isStalled {
		return
	}
	afterSequence, subscribed := c.receivedCount, c.active
	c.acknowledgedCount = 0
	c.sendRequest(0, func(target *node.Node) {
		var subscription *gateway.Subscription
		deliver := func(results []gateway.Result, _ uint64, err error) {
			if err != nil && c.active == subscribed {
				c.sendResponse(0, err, nil)
			}
			for _, result := range results {
				c.experiment.calls.sendCall(target.Env, c.env, c.flow, result.Size(), func() { c.receiveResult(subscribed, subscription, result) })
			}
		}
		subscription = target.Gateway.Consume(c.task, gateway.OutputResults, consumerName, &afterSequence, deliver)
		c.cancels[0] = func() { target.Env.Clock.AfterFunc(minSilenceTimeout, subscription.Close) } // A replaced stream is drained.
	})
}

func (c *consumer) receiveResult(from *connection, subscription *gateway.Subscription, result gateway.Result) {
	switch from.heardTime = c.env.Clock.Now(); {
	case result.Sequence > c.receivedCount+1: // The link has dropped messages, which would end a real connection.
		from.isClosed = true
		return
	case result.Sequence > c.receivedCount:
		c.receivedCount++
		c.experiment.meter.observeResult(decodeHeader(result.Payload))
	}
	// A real stream returns its credit in acknowledgements, which need no message of their own.
	from.node.Env.Clock.AfterFunc(c.experiment.oneWayDelay, func() { subscription.Release(result.Size()) })
}

func (c *consumer) acknowledgePeriodically() {
	c.env.Clock.AfterFunc(max(acknowledgeInterval, c.env.Network.TimeScale().FailureTimeout()), c.acknowledgePeriodically)
	if sequence := c.receivedCount; sequence > c.acknowledgedCount {
		c.acknowledgedCount = sequence
		c.sendRequest(0, func(target *node.Node) {
			c.cancels[sequence] = target.Gateway.Acknowledge(c.task, gateway.OutputResults, consumerName, sequence, func(error) {
				delete(c.cancels, sequence)
			})
		})
	}
}
