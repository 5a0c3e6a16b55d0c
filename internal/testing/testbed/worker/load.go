package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

const (
	// initialAddressCount is the number of nodes that a client knows at first, as if from a configuration file.
	initialAddressCount = 5
	connectTimeout      = time.Minute
	consumerName        = "testbed"
)

// load is the producers and consumers of one machine. Each has its own client and radio, like a separate device.
type load struct {
	lifetime context.Context
	plan     *workload.Plan
	scenario *scenario.Scenario
	clock    *runClock
	recorder workload.Recorder
	dialer   Dialer

	// These maps do not change after connect.
	producers map[checker.EndpointID]*producer
	// spoolers run those of producers that publish through a spool.
	spoolers  map[checker.EndpointID]*spooler
	consumers map[int]*consumer
}

func newLoad(lifetime context.Context, definition *scenario.Scenario, clock *runClock, recorder workload.Recorder) *load {
	return &load{
		lifetime: lifetime, plan: workload.NewPlan(definition.Pipelines, definition.Seed), scenario: definition, clock: clock, recorder: recorder,
		producers: map[checker.EndpointID]*producer{}, spoolers: map[checker.EndpointID]*spooler{}, consumers: map[int]*consumer{},
	}
}

func (l *load) connect(access Access, isHosted func(pipeline int) bool) error {
	group, groupContext := errgroup.WithContext(l.lifetime)
	group.SetLimit(runtime.NumCPU())
	connectClient := func(name string, clientIndex, cell int, open func(context.Context, *client.Client) error) {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(groupContext, connectTimeout)
			defer cancel()
			dialed, err := l.dial(access, clientIndex, cell)
			if err == nil {
				err = open(ctx, dialed)
			}
			if err != nil {
				return fmt.Errorf("connect %s: %w", name, err)
			}
			return nil
		})
	}
	for index, endpoint := range l.plan.Topology.Endpoints {
		if id := checker.EndpointID(index); endpoint.IsProducer && isHosted(endpoint.Pipeline) {
			l.producers[id] = newProducer(l, id)
			if endpoint.IsSpooling {
				l.spoolers[id] = newSpooler(l.producers[id], access)
			} else {
				cell, _ := l.scenario.LocateClients(endpoint.Pipeline)
				connectClient(l.plan.Topology.FormatEndpoint(id), index, cell, l.producers[id].open)
			}
		}
	}
	for index, pipeline := range l.plan.Pipelines {
		if isHosted(index) {
			l.consumers[index] = &consumer{load: l, pipeline: index}
			_, cell := l.scenario.LocateClients(index)
			connectClient("the consumer of "+pipeline.Name, len(l.plan.Topology.Endpoints)+index, cell, l.consumers[index].open)
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, started := range l.consumers {
		go l.runClient(index, "the consumer of "+l.plan.Pipelines[index].Name, started.run)
	}
	return nil
}

func (l *load) dial(access Access, clientIndex, cell int) (*client.Client, error) {
	random := rand.New(rand.NewPCG(l.scenario.Seed, ^uint64(clientIndex)))
	known := access.APIAddresses
	access.APIAddresses, access.Radio.Cell = nil, cell
	for _, index := range random.Perm(len(known))[:min(len(known), initialAddressCount)] {
		access.APIAddresses = append(access.APIAddresses, known[index])
	}
	return l.dialer.Dial(l.lifetime, access, random.Uint64(), client.Config{})
}

func (l *load) start(period LoadPeriod) {
	for id, started := range l.producers {
		own := period
		own.Start += period.RampTime * time.Duration(id) / time.Duration(len(l.plan.Topology.Endpoints))
		if spooler := l.spoolers[id]; spooler != nil {
			spooler.start(own)
			continue
		}
		go l.runClient(l.plan.Topology.Endpoints[id].Pipeline, l.plan.Topology.FormatEndpoint(id), func() error { return started.run(own) })
	}
}

func (l *load) startFill() {
	for id, started := range l.producers {
		go l.runClient(l.plan.Topology.Endpoints[id].Pipeline, l.plan.Topology.FormatEndpoint(id), started.publishFill)
	}
}

// runClient records the failure of a client. The client library retries every error that a fault can cause, so
// nothing is restarted.
func (l *load) runClient(pipeline int, name string, run func() error) {
	if err := run(); err != nil && l.lifetime.Err() == nil {
		isExplicit := errcode.Of(err) == errcode.DataUnavailable || errcode.Of(err) == errcode.ProducerMismatch
		l.recorder.Record(&checker.ClientFailed{Pipeline: pipeline, Client: name, Detail: err.Error(), IsExplicit: isExplicit})
	}
}

func (l *load) setConditions(change LoadConditions) {
	l.consumers[change.Pipeline].setStalled(change.IsConsumerStalled)
	for stage := range l.plan.Topology.Pipelines[change.Pipeline].Stages {
		for _, id := range l.plan.Topology.ListProducers(change.Pipeline, stage) {
			l.producers[id].changeRate(rateChange{at: change.At, factor: change.RateFactor})
		}
	}
}
