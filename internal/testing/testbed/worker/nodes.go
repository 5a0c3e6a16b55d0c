package worker

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/portlease"
	"furrow.example/furrow/internal/testing/testbed/faultfs"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

const maxNormalPriorityNodesPerCore = 4

var errShutDown = errors.New("the worker has shut down")

// hostedNode is the disk, the ports and the successive processes of one node.
type hostedNode struct {
	name    string
	config  nodeproc.Config
	options nodeproc.Options
	records history.Buffer
	// process is the latest process, which may have ended.
	process atomic.Pointer[nodeproc.Process]

	// mutex serializes the calls that change the node.
	mutex      sync.Mutex
	startCount int
	isClosed   bool
}

// AddNode reserves ports and directories for a node.
func (s *Service) AddNode(definition NodeDefinition, addresses *portlease.NodeAddresses) error {
	credentials, err := pki.ParseCredentials(definition.Credentials)
	if err != nil {
		return err
	}
	name := credentials.Name()
	if err := pki.ValidateNodeName(name); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isShutDown {
		return errShutDown
	}
	if *addresses, err = s.ports.ReserveAddresses(); err != nil {
		return err
	}
	node := &hostedNode{name: name}
	node.config = nodeproc.Config{
		DataDirectory:     filepath.Join(s.directories.data, name),
		RollbackDirectory: filepath.Join(s.directories.data, name+".rollback"),
		CredentialsPath:   filepath.Join(s.directories.data, name+".pem"),
		Address:           addresses.Peer, APIAddress: addresses.API,
		Zone: definition.Zone, Class: definition.Class, DiskLimit: definition.DiskLimit, HasDebugLog: s.setup.HasDebugLog,
		Mesh: s.meshConfig, HasRealisticRuntime: s.setup.HasRealisticRuntime,
	}
	if definition.IsProfiled {
		node.config.ProfilePathPrefix = filepath.Join(s.directories.work, name)
	}
	node.options = nodeproc.Options{
		Executable:       s.config.Executable,
		LogPath:          filepath.Join(s.directories.work, name+".log"),
		MeshFile:         s.meshFile,
		IsSingleThreaded: s.setup.NodeCount > runtime.NumCPU(),
		HasLowPriority:   s.setup.NodeCount > maxNormalPriorityNodesPerCore*runtime.NumCPU(),
		ReducesWakeups:   s.setup.ReducesWakeups,
		CoreIndex:        len(s.nodes),
	}
	s.nodes[name] = node
	return credentials.Save(node.config.CredentialsPath)
}

// StartNode prepares the disk of a stopped node and starts its process.
func (s *Service) StartNode(start NodeStart, _ *Empty) error {
	return s.changeNode(start.Name, func(node *hostedNode) error { return node.start(start) })
}

// SetNodeConditions returns when the conditions are in effect.
func (s *Service) SetNodeConditions(change NodeConditions, _ *Empty) error {
	return s.changeNode(change.Name, func(node *hostedNode) error {
		return node.process.Load().SetConditions(change.Conditions)
	})
}

// StopNode returns as soon as the node is silent, so that the probes that follow are not delayed by its exit.
func (s *Service) StopNode(stop NodeStop, _ *Empty) error {
	return s.changeNode(stop.Name, func(node *hostedNode) error {
		process := node.process.Load()
		err := process.Stop(stop.Mode)
		go process.Kill()
		return err
	})
}

// RetireNode deletes the disk of a node that never runs again, so that a long run does not fill the machine.
func (s *Service) RetireNode(name string, _ *Empty) error {
	return s.changeNode(name, func(node *hostedNode) error {
		node.killProcess()
		return node.prepareDisk(scenario.EmptyDisk, 0)
	})
}

func (s *Service) changeNode(name string, change func(*hostedNode) error) error {
	s.mutex.Lock()
	node := s.nodes[name]
	s.mutex.Unlock()
	if node == nil {
		return fmt.Errorf("node %q has not been added", name)
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.isClosed {
		return errShutDown
	}
	if err := change(node); err != nil {
		return fmt.Errorf("node %s: %w", name, err)
	}
	return nil
}

func (n *hostedNode) start(start NodeStart) error {
	n.killProcess()
	if err := n.prepareDisk(start.Disk, start.Seed); err != nil {
		return err
	}
	n.startCount++
	config := n.config
	config.JoinAddresses, config.Seed, config.Conditions = start.JoinAddresses, start.Seed, start.Conditions
	if config.ProfilePathPrefix != "" {
		config.ProfilePathPrefix += fmt.Sprintf(".%d", n.startCount)
	}
	process, err := nodeproc.Start(config, n.options, &n.records)
	if err != nil {
		n.isClosed = true
		return err
	}
	n.process.Store(process)
	return nil
}

func (n *hostedNode) prepareDisk(disk scenario.Return, seed uint64) error {
	var err error
	switch disk {
	case scenario.StaleDisk:
		return faultfs.RollBack(n.config.RollbackDirectory)
	case scenario.EmptyDisk:
		err = os.RemoveAll(n.config.DataDirectory)
	case scenario.CorruptDisk:
		err = faultfs.Corrupt(n.config.DataDirectory, rand.New(rand.NewPCG(seed, 1)))
	default:
		return nil
	}
	return errors.Join(err, os.RemoveAll(n.config.RollbackDirectory)) // The undo log no longer matches the disk.
}

func (n *hostedNode) takeRecords() []byte {
	if process := n.process.Load(); process != nil {
		process.CollectRecords()
	}
	return n.records.TakeData()
}

func (n *hostedNode) killProcess() {
	if process := n.process.Load(); process != nil {
		process.Kill()
	}
}

func (n *hostedNode) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	n.killProcess()
}
