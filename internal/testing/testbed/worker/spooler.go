package worker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

const (
	// spoolPollInterval is how often a spooler asks for acknowledgements, and retries after SPOOL_FULL.
	spoolPollInterval = 200 * time.Millisecond
	// hostChangeTimeout is how long after a node's restart the coordinator may report it.
	hostChangeTimeout  = 5 * time.Second
	maxSpoolBatchCount = 64
)

// spooler runs a producer on a node. It has a new client for each process of that node, and schedules nothing in between.
// Like a camera that numbers its frames on a card of its own, it remembers how many messages it has spooled.
type spooler struct {
	*producer
	access Access
	end    time.Duration
	// cancelRun and runEnded belong to setHost.
	cancelRun context.CancelFunc
	runEnded  chan struct{}

	// spooledCounts holds the count of each name. A fault of the disk ends a name, because the node's counts then have gaps.
	spooledCounts map[string]uint64
	generation    int
	// unspooled holds the messages whose call has not succeeded, and unacknowledged the spooled ones of the current name.
	unspooled      []workload.Publication
	unacknowledged []checker.Message
	isStopped      bool
}

func newSpooler(base *producer, access Access) *spooler {
	access.Radio = radio.Conditions{IsLocal: true}
	return &spooler{producer: base, access: access, spooledCounts: map[string]uint64{}}
}

// start precedes setHost.
func (s *spooler) start(period LoadPeriod) {
	s.end = period.End
	s.changeSchedule(func(started *schedule) { started.start(period) })
}

// setHost ends the producer's run, and starts the next. Calls must not overlap.
func (s *spooler) setHost(host ProducerHost) {
	if s.cancelRun != nil {
		s.cancelRun()
		<-s.runEnded
	}
	if host.IsDiskAltered || host.IsNodeGone {
		s.load.recorder.Record(&checker.SpoolDestroyed{Producer: s.id, Node: host.Node, IsNodeGone: host.IsNodeGone})
		s.generation, s.unspooled, s.unacknowledged = s.generation+1, nil, nil
	}
	if host.IsNodeGone {
		clear(s.spooledCounts)
	}
	ctx, cancel := context.WithCancel(s.load.lifetime)
	ended := make(chan struct{})
	s.cancelRun, s.runEnded = cancel, ended
	topology := s.load.plan.Topology
	go s.load.runClient(topology.Endpoints[s.id].Pipeline, topology.FormatEndpoint(s.id), func() error {
		defer close(ended)
		err := s.runOnHost(ctx, host)
		if errcode.Of(err) == errcode.SpoolLost && !sleepUnlessCanceled(ctx, hostChangeTimeout) || ctx.Err() != nil {
			return nil
		}
		return err
	})
}

func (s *spooler) runOnHost(ctx context.Context, host ProducerHost) error {
	if host.IsNodeGone && sleepUnlessCanceled(ctx, s.end-s.load.clock.now()) {
		s.recordStop()
	}
	if host.APIAddress == "" {
		return nil
	}
	s.changeSchedule(func(resumed *schedule) { resumed.skipUntil(s.load.clock.now()) })
	access := s.access
	access.APIAddresses = []string{host.APIAddress}
	dialed, err := s.load.dialer.Dial(ctx, access, uint64(s.id), client.Config{DisableDiscovery: true})
	if err != nil {
		return err
	}
	config := client.SpoolConfig{
		Address: host.APIAddress, Pipeline: s.load.plan.Pipelines[s.load.plan.Topology.Endpoints[s.id].Pipeline].Name,
		Stage: s.load.plan.GetStage(s.id).Name, Append: true,
	}
	name := fmt.Sprintf("producer-%d.%d", s.id, s.generation)
	for _, earlier := range slices.Sorted(maps.Keys(s.spooledCounts)) {
		if earlier == name {
			continue
		}
		if _, err := s.openSpool(ctx, dialed, config, earlier); errcode.Of(err) == errcode.SpoolLost {
			delete(s.spooledCounts, earlier)
		} else if err != nil {
			return err
		}
	}
	opened, err := s.openSpool(ctx, dialed, config, name)
	if err != nil {
		return err
	}
	return s.spoolMessages(ctx, opened, name)
}

// openSpool waits while the node's disk is older than the pipeline.
func (s *spooler) openSpool(ctx context.Context, dialed *client.Client, config client.SpoolConfig, name string) (*client.SpoolProducer, error) {
	config.Name, config.MinSpooledCount = name, s.spooledCounts[name]
	for {
		opened, err := dialed.NewSpoolProducer(ctx, config)
		if errcode.Of(err) != errcode.NotFound || s.generation == 0 || !sleepUnlessCanceled(ctx, spoolPollInterval) {
			return opened, err
		}
	}
}

func (s *spooler) spoolMessages(ctx context.Context, opened *client.SpoolProducer, name string) error {
	s.recordSpooled(opened, name)
	for nextPollTime := time.Duration(0); ctx.Err() == nil; {
		now := s.load.clock.now()
		nextTime := s.takeBatch(now)
		if len(s.unspooled) > 0 {
			var messages []client.Message
			for _, publication := range s.unspooled {
				messages = append(messages, client.Message{Key: publication.Key, Payload: publication.Payload})
			}
			err := opened.Spool(ctx, messages...)
			if s.recordSpooled(opened, name); errcode.Of(err) == errcode.SpoolFull {
				nextTime = now + spoolPollInterval
			} else if err != nil {
				return err
			}
		} else if now >= s.end {
			s.recordStop()
			nextTime = now + spoolPollInterval
		}
		if now >= nextPollTime && len(s.unacknowledged) > 0 {
			if err := s.recordAcknowledged(ctx, opened); err != nil {
				return err
			}
			nextPollTime = now + spoolPollInterval
		}
		sleepUnlessCanceled(ctx, min(nextTime-s.load.clock.now(), spoolPollInterval))
	}
	return ctx.Err()
}

// takeBatch adds the due messages to unspooled, and returns the time of the next one.
func (s *spooler) takeBatch(now time.Duration) (nextTime time.Duration) {
	for isDue := true; isDue && len(s.unspooled) < maxSpoolBatchCount; {
		var publication workload.Publication
		if publication, isDue, nextTime = s.takeDue(now); isDue {
			s.load.recorder.Record(&publication.Record)
			s.unspooled = append(s.unspooled, publication)
		}
	}
	return nextTime
}

func (s *spooler) recordSpooled(opened *client.SpoolProducer, name string) {
	for ; s.spooledCounts[name] < opened.SpooledCount(); s.spooledCounts[name]++ {
		message := s.unspooled[0].Record.Message
		s.load.recorder.Record(&checker.Spooled{Message: message})
		s.unspooled, s.unacknowledged = s.unspooled[1:], append(s.unacknowledged, message)
	}
}

func (s *spooler) recordAcknowledged(ctx context.Context, opened *client.SpoolProducer) error {
	count, err := opened.GetAcknowledgedCount(ctx)
	if count > opened.SpooledCount() {
		return errors.Join(err, fmt.Errorf("%d messages are acknowledged, but only %d were spooled", count, opened.SpooledCount()))
	}
	for uint64(len(s.unacknowledged)) > opened.SpooledCount()-count {
		s.load.recorder.Record(&checker.Acknowledged{Message: s.unacknowledged[0]})
		s.unacknowledged = s.unacknowledged[1:]
	}
	return err
}

func (s *spooler) recordStop() {
	if !s.isStopped {
		s.isStopped = true
		s.load.recorder.Record(&checker.ProducerStopped{Producer: s.id})
	}
}

// sleepUnlessCanceled reports whether duration passed before ctx ended.
func sleepUnlessCanceled(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
