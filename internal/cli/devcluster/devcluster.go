// Package devcluster runs a cluster of agent processes on loopback, for `furrow dev`, the demo and tests.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/portlease"
)

// The defaults of Config.
const (
	DefaultNodeCount = 5
	DefaultZoneCount = 3
)

const maxNodeCount = 1000

// Config describes a local cluster.
type Config struct {
	// Directory holds the credentials, data and logs. A cluster that it already holds is resumed.
	Directory string
	// NodeCount defaults to the size of the resumed cluster, or DefaultNodeCount.
	NodeCount int
	ZoneCount int
	// Executable is a program with the agent command. The default is the running program.
	Executable string
	// AgentArguments are appended to the command line of every node.
	AgentArguments []string
}

// Node describes one agent. It is an element of ClusterFile.
type Node struct {
	Name          string `json:"name"`
	PID           int    `json:"pid"`
	APIAddress    string `json:"api_address"`
	DataDirectory string `json:"data_directory"`
	// Argv restarts the node, from any working directory.
	Argv    []string `json:"argv"`
	Address string   `json:"address"`
	Zone    string   `json:"zone"`
	LogPath string   `json:"log_path"`
}

// Cluster is a set of agent processes. It restarts none of them by itself. It is safe for concurrent use.
type Cluster struct {
	config        Config
	authority     *pki.Authority
	token         string
	directoryLock *os.File
	ports         *portlease.Allocator

	mutex     sync.Mutex
	layout    layout
	processes []*process
}

// Start returns when every node has joined and the voter set is complete. ctx bounds only this call.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := openDirectory(config)
	if err != nil {
		return nil, err
	}
	if err := c.startCluster(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func openDirectory(config Config) (c *Cluster, err error) {
	config.ZoneCount = cmp.Or(config.ZoneCount, DefaultZoneCount)
	if config.NodeCount < 0 || config.NodeCount > maxNodeCount || config.ZoneCount < 0 {
		return nil, errcode.New(errcode.InvalidArgument, "node count %d must be 1 to %d, and zone count %d must be positive",
			config.NodeCount, maxNodeCount, config.ZoneCount)
	}
	if config.Executable == "" {
		if config.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(config.Directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("directory %s is in use by another cluster: %w", config.Directory, err), lock.Close())
	}
	return &Cluster{config: config, directoryLock: lock, ports: portlease.NewAllocator(netip.MustParseAddr("127.0.0.1"), 0)}, nil
}

func (c *Cluster) startCluster(ctx context.Context) error {
	if err := os.RemoveAll(c.getPath(ClusterFile)); err != nil {
		return err
	}
	if err := c.startNodes(); err != nil {
		return err
	}
	if err := c.bootstrapOnce(ctx); err != nil {
		return err
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	clientConfig, err := c.ClientConfig().Encode()
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(c.ClientConfigPath(), clientConfig, 0o600); err != nil {
		return err
	}
	if err := c.writeDashboardFile(); err != nil {
		return err
	}
	return c.writeJSON(ClusterFile, map[string][]Node{"nodes": c.Nodes()})
}

func (c *Cluster) startNodes() (err error) {
	if err := c.loadDirectory(); err != nil {
		return err
	}
	if c.token, err = c.authority.IssueToken(pki.RoleAdmin); err != nil {
		return err
	}
	nodeCount := cmp.Or(c.config.NodeCount, len(c.layout.Nodes), DefaultNodeCount)
	if nodeCount < len(c.layout.Nodes) {
		return errcode.New(errcode.InvalidArgument, "node count %d is less than the %d nodes of the cluster in %s",
			nodeCount, len(c.layout.Nodes), c.config.Directory)
	}
	for len(c.layout.Nodes) < nodeCount {
		if err := c.enrollNode(); err != nil {
			return err
		}
	}
	for range nodeCount {
		if _, err := c.startNextNode(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startNextNode() (Node, error) {
	started, err := startProcess(c.describeNode(len(c.processes)))
	if err != nil {
		return Node{}, err
	}
	c.processes = append(c.processes, started)
	return started.node, nil
}

// AddNode enrolls and starts another node. It does not wait for it to join.
func (c *Cluster) AddNode() (Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.enrollNode(); err != nil {
		return Node{}, err
	}
	return c.startNextNode()
}

// Nodes returns all nodes, whether or not they are running.
func (c *Cluster) Nodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes := make([]Node, len(c.processes))
	for index, process := range c.processes {
		nodes[index] = process.node
	}
	return nodes
}

// ClientConfig returns the configuration of a client with the admin role.
func (c *Cluster) ClientConfig() client.Config {
	config := client.Config{Token: c.token, Authority: string(c.authority.Trust().Encode())}
	for _, node := range c.Nodes() {
		config.Addresses = append(config.Addresses, node.APIAddress)
	}
	return config
}

// ClientConfigPath returns the file to which Start wrote ClientConfig.
func (c *Cluster) ClientConfigPath() string { return c.getPath(ClientConfigFile) }

// DashboardPath returns the path of DashboardFile.
func (c *Cluster) DashboardPath() string { return c.getPath(DashboardFile) }

// Stop ends all nodes and waits for them. The directory can be resumed afterwards. Further calls do nothing.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directoryLock == nil {
		return nil
	}
	var group sync.WaitGroup
	for _, process := range c.processes {
		group.Go(process.terminate)
	}
	group.Wait()
	err := errors.Join(os.RemoveAll(c.getPath(ClusterFile)), c.ports.Close(), c.directoryLock.Close())
	c.directoryLock = nil
	return err
}
