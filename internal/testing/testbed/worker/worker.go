// Package worker hosts one machine's share of the nodes and clients of a run. It decides nothing: it does what the
// coordinator's calls say, and hands over the records.
package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"net/rpc"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"furrow.example/furrow/internal/network/portlease"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

// ServiceName is the prefix of the method names of Service in calls.
const ServiceName = "Worker"

// Config holds the settings that belong to the machine and not to the run.
type Config struct {
	// Executable is passed to nodeproc.Options.
	Executable string
	// Host is the address of this machine on which nodes open their sockets.
	Host netip.Addr
	// PortBase is the first port that nodes may use. With 0, a random one is chosen.
	PortBase uint16
	// ParentDirectory is where the work directory is created. If it is empty, the system's temporary directory is used.
	ParentDirectory string
}

// Service has the methods that the coordinator calls, in the form that net/rpc requires.
type Service struct {
	config   Config
	lifetime context.Context
	cancel   context.CancelFunc
	clock    runClock
	// records holds the events of the clients and of the machine.
	records history.Buffer
	ports   *portlease.Allocator

	// These are set by Setup.
	setup       Setup
	directories directories
	load        *load
	// meshConfig and meshFile are nil in a flat network.
	meshConfig *mesh.Config
	meshFile   *os.File

	mutex      sync.Mutex
	nodes      map[string]*hostedNode
	isShutDown bool
}

// runClock tells the time since the start of the run, as the coordinator counts it.
type runClock struct{ originUnixNano atomic.Int64 }

func (c *runClock) now() time.Duration {
	return time.Duration(time.Now().UnixNano() - c.originUnixNano.Load())
}

// Serve answers the coordinator on conn until conn or ctx ends. Then it stops all nodes and clients.
func Serve(ctx context.Context, conn io.ReadWriteCloser, config Config) error {
	s := &Service{config: config, nodes: map[string]*hostedNode{}, ports: portlease.NewAllocator(config.Host, int(config.PortBase))}
	s.lifetime, s.cancel = context.WithCancel(ctx)
	defer s.cancel()
	server := rpc.NewServer()
	if err := server.RegisterName(ServiceName, s); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	server.ServeConn(conn) // It returns after the last call has.
	if s.isShutDown {
		return nil
	}
	err := fmt.Errorf("the connection to the coordinator ended before the run did; logs are in %s", s.directories.work)
	return errors.Join(err, s.Shutdown(Shutdown{KeepsFiles: true}, nil))
}

// Setup creates the directories of the run.
func (s *Service) Setup(setup Setup, machine *Machine) error {
	parsed, err := scenario.Parse(setup.ScenarioSource)
	if err != nil {
		return err
	}
	parsed.Seed = setup.Seed
	parsed.ScaleLoad(setup.LoadFactor)
	storage := resolveStorage(setup.Storage, setup.NodeCount)
	if s.directories, err = createDirectories(s.config.ParentDirectory, storage); err != nil {
		return err
	}
	s.setup = setup
	s.load = newLoad(s.lifetime, parsed, &s.clock, &s.records)
	go recordHostUsage(s.lifetime, setup.MachineIndex, &s.records)
	*machine = Machine{CoreCount: runtime.NumCPU(), Storage: storage, WorkDirectory: s.directories.work}
	return s.createMesh(parsed.BuildMeshConfig())
}

// ReadClock returns the machine's time.
func (s *Service) ReadClock(_ Empty, now *time.Time) error {
	*now = time.Now()
	return nil
}

// SetOrigin sets the start of the run, on this machine's clock.
func (s *Service) SetOrigin(origin time.Time, _ *Empty) error {
	s.clock.originUnixNano.Store(origin.UnixNano())
	return nil
}

// ConnectClients creates the producers and the consumers of this machine's pipelines.
func (s *Service) ConnectClients(access Access, _ *Empty) error {
	return s.load.connect(access, func(pipeline int) bool {
		return SelectMachine(pipeline, s.setup.MachineCount) == s.setup.MachineIndex
	})
}

// StartFill makes the producers fill the keyed state of their pipelines.
func (s *Service) StartFill(_ Empty, _ *Empty) error {
	s.load.startFill()
	return nil
}

// StartLoad starts the producers.
func (s *Service) StartLoad(period LoadPeriod, _ *Empty) error {
	s.load.start(period)
	return nil
}

// SetLoadConditions changes the clients of some pipelines of this machine.
func (s *Service) SetLoadConditions(changes []LoadConditions, _ *Empty) error {
	for _, change := range changes {
		s.load.setConditions(change)
	}
	return nil
}

// SetProducerHost restarts a spooling producer of this machine. Calls must not overlap, and follow StartLoad.
func (s *Service) SetProducerHost(host ProducerHost, _ *Empty) error {
	s.load.spoolers[host.Producer].setHost(host)
	return nil
}

// PublishProbes schedules probe messages to tasks of this machine's pipelines.
func (s *Service) PublishProbes(probes Probes, _ *Empty) error {
	for _, target := range probes.Tasks {
		s.load.producers[s.load.plan.FindProbeProducer(target)].addProbe(probe{target, probes.ScheduledAt})
	}
	return nil
}

// SetMeasured starts or ends the period in which the traffic of the clients is measured.
func (s *Service) SetMeasured(isMeasured bool, _ *Empty) error {
	s.records.Record(s.load.dialer.SetMeasured(isMeasured))
	return nil
}

// CollectRecords returns the new records of the nodes and the clients.
func (s *Service) CollectRecords(_ Empty, batch *Batch) error {
	batch.Watermark = time.Now()
	batch.Chunks = []history.Chunk{{Data: s.records.TakeData()}}
	for _, node := range s.listNodes() {
		if data := node.takeRecords(); len(data) > 0 {
			batch.Chunks = append(batch.Chunks, history.Chunk{Node: node.name, Data: data})
		}
	}
	return nil
}

// Shutdown stops all nodes and clients, and removes the run's files.
func (s *Service) Shutdown(shutdown Shutdown, _ *Empty) error {
	s.mutex.Lock()
	s.isShutDown = true
	s.mutex.Unlock()
	s.cancel()
	var stopping sync.WaitGroup
	for _, node := range s.listNodes() {
		stopping.Go(node.close)
	}
	stopping.Wait()
	_ = s.meshFile.Close() // It is nil in a flat network.
	return errors.Join(s.ports.Close(), s.directories.remove(shutdown.KeepsFiles))
}

func (s *Service) listNodes() []*hostedNode {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.nodes))
}
