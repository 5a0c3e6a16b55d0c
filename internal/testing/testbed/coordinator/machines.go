package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/rpc"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

const (
	collectInterval       = 25 * time.Millisecond
	clockEstimateInterval = 5 * time.Second
	clockSampleCount      = 8
	// workerTimeout bounds the calls that a worker answers without waiting for anything but its own processes.
	workerTimeout = time.Minute
)

// machine is the connection to one worker.
type machine struct {
	worker.Machine
	index, nodeCount int
	client           *rpc.Client
	// origin is the start of the run on the machine's clock. After setup, only collectRecords uses it.
	origin        time.Time
	maxClockError atomic.Int64
	// clientCalls and meshCalls hold the calls that change the machine's clients and its mesh.
	clientCalls, meshCalls callQueue
}

func (m *machine) call(ctx context.Context, method string, argument, reply any) error {
	finished := make(chan error, 1)
	go func() { finished <- m.client.Call(worker.ServiceName+"."+method, argument, reply) }()
	var err error
	select {
	case err = <-finished:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("machine %d: %s: %w", m.index, method, err)
	}
	return nil
}

// callQueue orders calls to a worker. It is used on the event loop, and the zero value is empty.
type callQueue struct{ lastFinished chan struct{} }

// enqueueCall makes a call after the earlier ones of queue, without blocking the event loop. A failure aborts the run.
func (s *session) enqueueCall(queue *callQueue, target *machine, method string, argument any) {
	previous, finished := queue.lastFinished, make(chan struct{})
	queue.lastFinished = finished
	go func() {
		defer close(finished)
		if previous != nil {
			<-previous
		}
		if err := target.call(s.ctx, method, argument, nil); err != nil {
			s.abort(err)
		}
	}()
}

// afterCalls runs done on the event loop when the calls that are now in queues have finished.
func (s *session) afterCalls(queues []callQueue, done func()) {
	go func() {
		for _, queue := range queues {
			if queue.lastFinished != nil {
				<-queue.lastFinished
			}
		}
		s.loop.Post(done)
	}()
}

// forEachMachine runs visit for all machines concurrently, and returns the first error.
func (s *session) forEachMachine(visit func(*machine) error) error {
	var group errgroup.Group
	for _, current := range s.machines {
		group.Go(func() error { return visit(current) })
	}
	return group.Wait()
}

func (s *session) callAllMachines(method string, argument any) error {
	return s.forEachMachine(func(m *machine) error { return m.call(s.ctx, method, argument, nil) })
}

func (s *session) connectMachines(scenarioSource []byte) error {
	machineCount := max(1, s.options.RemoteWorkerCount)
	s.merger = history.NewMerger(machineCount)
	for index := range machineCount {
		conn, err := s.connectWorker()
		if err != nil {
			return err
		}
		nodeCount := (s.scenario.CountNodes() + machineCount - 1 - index) / machineCount
		s.machines = append(s.machines, &machine{index: index, nodeCount: nodeCount, client: rpc.NewClient(conn), origin: s.origin})
	}
	return s.forEachMachine(func(m *machine) error {
		setup := worker.Setup{
			MachineIndex: m.index, MachineCount: machineCount, ScenarioSource: scenarioSource, Seed: s.scenario.Seed,
			LoadFactor: s.options.LoadFactor, NodeCount: m.nodeCount, Storage: s.options.Storage,
			ReducesWakeups: s.options.ReducesWakeups, HasDebugLog: s.options.HasDebugLog, HasRealisticRuntime: s.options.HasRealisticRuntime,
		}
		if err := m.call(context.WithoutCancel(s.ctx), "Setup", setup, &m.Machine); err != nil {
			return err
		}
		return s.synchronizeClock(m)
	})
}

func (s *session) connectWorker() (net.Conn, error) {
	if s.options.RemoteWorkerCount == 0 {
		coordinatorEnd, workerEnd := net.Pipe()
		// The worker outlives s.ctx, to answer Shutdown. Each of its failures is also the failure of a call.
		go func() { _ = worker.Serve(context.Background(), workerEnd, s.options.LocalWorker) }()
		return coordinatorEnd, nil
	}
	listener := s.options.Listener
	s.printProgress("waiting on %v for worker %d of %d", listener.Addr(), len(s.machines)+1, s.options.RemoteWorkerCount)
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()
	return listener.Accept()
}

// clockSample says that the start of the run, on a machine's clock, is within maxError of origin.
type clockSample struct {
	origin   time.Time
	maxError time.Duration
}

// correctOrigin keeps previous unless the sample contradicts it. The samples of a busy machine are imprecise, and an
// error above the link delay would sort a record before its cause.
func (c clockSample) correctOrigin(previous time.Time) clockSample {
	if difference := previous.Sub(c.origin).Abs(); difference <= c.maxError {
		return clockSample{origin: previous, maxError: difference + c.maxError}
	}
	return c
}

// synchronizeClock checks the machine's clock offset against the fastest of several round trips. The error is at most
// that round trip.
func (s *session) synchronizeClock(m *machine) error {
	ctx, cancel := context.WithTimeout(s.ctx, workerTimeout)
	defer cancel()
	if s.options.RemoteWorkerCount > 0 {
		best := clockSample{maxError: math.MaxInt64}
		for range clockSampleCount {
			var remoteTime time.Time
			sentAt := s.now()
			if err := m.call(ctx, "ReadClock", worker.Empty{}, &remoteTime); err != nil {
				return err
			}
			if oneWayTime := (s.now() - sentAt) / 2; oneWayTime < best.maxError {
				best = clockSample{origin: remoteTime.Add(-sentAt - oneWayTime), maxError: oneWayTime}
			}
		}
		best = best.correctOrigin(m.origin)
		m.origin = best.origin
		m.maxClockError.Store(max(m.maxClockError.Load(), int64(best.maxError)))
	}
	return m.call(ctx, "SetOrigin", m.origin, nil)
}

// collectRecords passes the machine's records to observe, on the event loop, until the run ends.
func (s *session) collectRecords(m *machine, observe func(m *machine, records []checker.Record, watermark time.Duration)) error {
	for collectTicks, clockTicks := time.Tick(collectInterval), time.Tick(clockEstimateInterval); ; {
		var err error
		select {
		case <-clockTicks:
			err = s.synchronizeClock(m)
		case <-collectTicks:
			var records []checker.Record
			var watermark time.Duration
			if records, watermark, err = s.fetchBatch(m); err == nil {
				err = s.loop.Call(s.ctx, func() { observe(m, records, watermark) })
			}
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) fetchBatch(m *machine) (records []checker.Record, watermark time.Duration, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, workerTimeout)
	defer cancel()
	var batch worker.Batch
	if err := m.call(ctx, "CollectRecords", worker.Empty{}, &batch); err != nil {
		return nil, 0, err
	}
	for _, chunk := range batch.Chunks {
		decoded, err := chunk.Decode(m.origin)
		if err != nil {
			return nil, 0, err
		}
		records = append(records, decoded...)
	}
	return records, batch.Watermark.Sub(m.origin), nil
}

func (s *session) shutDownMachines(keepsFiles bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), workerTimeout)
	defer cancel()
	for _, m := range s.machines {
		if keepsFiles && m.WorkDirectory != "" {
			s.printProgress("the logs of machine %d are in %s", m.index, m.WorkDirectory)
		}
	}
	return s.forEachMachine(func(m *machine) error {
		return errors.Join(m.call(ctx, "Shutdown", worker.Shutdown{KeepsFiles: keepsFiles}, nil), m.client.Close())
	})
}
