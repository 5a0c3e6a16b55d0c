package worker

import (
	"context"
	"fmt"
	"sync"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// DeliveryTimeout is the time after the end of the load within which every message must be delivered.
const DeliveryTimeout = 60 * time.Second

// producer publishes the messages of one schedule.
type producer struct {
	load   *load
	id     checker.EndpointID
	stream *client.Producer
	wakeup chan struct{}

	mutex    sync.Mutex
	schedule schedule
}

func newProducer(l *load, id checker.EndpointID) *producer {
	return &producer{load: l, id: id, wakeup: make(chan struct{}, 1), schedule: schedule{generator: l.plan.NewGenerator(id)}}
}

func (p *producer) open(ctx context.Context, dialed *client.Client) (err error) {
	endpoint := p.load.plan.Topology.Endpoints[p.id]
	p.stream, err = dialed.NewProducer(ctx, client.ProducerConfig{
		Pipeline: p.load.plan.Pipelines[endpoint.Pipeline].Name,
		Stage:    p.load.plan.GetStage(p.id).Name,
		Name:     fmt.Sprintf("producer-%d", endpoint.Index),
	})
	return err
}

func (p *producer) addProbe(added probe) {
	p.changeSchedule(func(s *schedule) { s.probes = append(s.probes, added) })
}

func (p *producer) changeRate(change rateChange) {
	p.changeSchedule(func(s *schedule) { s.changes = append(s.changes, change) })
}

func (p *producer) changeSchedule(change func(*schedule)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(&p.schedule)
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// publishFill publishes the messages that fill the keyed state. run must not start before they are acknowledged.
func (p *producer) publishFill() error {
	for _, key := range p.load.plan.ListFillKeys(p.id) {
		p.mutex.Lock()
		publication := p.schedule.generator.DrawFill(key, p.load.clock.now())
		p.mutex.Unlock()
		if err := p.publish(p.load.lifetime, publication); err != nil {
			return err
		}
	}
	return nil
}

// run publishes the messages of period, and afterwards the probes that are still requested.
func (p *producer) run(period LoadPeriod) error {
	p.changeSchedule(func(s *schedule) { s.start(period) })
	ctx, cancel := context.WithTimeout(p.load.lifetime, period.End+DeliveryTimeout-p.load.clock.now())
	defer cancel()
	err := p.publishUntil(ctx, period.End)

	stopped := checker.ProducerStopped{Producer: p.id}
	for err != nil {
		if _, isDue, _ := p.takeDue(period.End); !isDue {
			break
		}
		stopped.UnpublishedCount++
	}
	p.load.recorder.Record(&stopped)

	for err == nil {
		select {
		case <-p.wakeup:
			err = p.publishUntil(p.load.lifetime, period.End)
		case <-p.load.lifetime.Done():
			err = p.load.lifetime.Err()
		}
	}
	return err
}

// publishUntil returns when end has passed and no message is due.
func (p *producer) publishUntil(ctx context.Context, end time.Duration) error {
	for {
		now := p.load.clock.now()
		publication, isDue, nextTime := p.takeDue(now)
		if isDue {
			if err := p.publish(ctx, publication); err != nil {
				return err
			}
			continue
		}
		if now >= end {
			return nil
		}
		select {
		case <-time.After(nextTime - now):
		case <-p.wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *producer) takeDue(now time.Duration) (publication workload.Publication, isDue bool, nextTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	publication, isDue = p.schedule.takeDue(now)
	nextTime, _ = p.schedule.findMessageTime()
	return publication, isDue, nextTime
}

func (p *producer) publish(ctx context.Context, publication workload.Publication) error {
	p.load.recorder.Record(&publication.Record)
	acknowledged := checker.Acknowledged{Message: publication.Record.Message}
	return p.stream.Publish(ctx, client.Message{Key: publication.Key, Payload: publication.Payload}, func(err error) {
		if err == nil { // The next Publish returns the error, and the checker finds the message unacknowledged.
			p.load.recorder.Record(&acknowledged)
		}
	})
}
