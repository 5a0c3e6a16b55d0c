//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"furrow.example/furrow/benchmarks/meshnet"
)

const (
	// stepTimeout bounds each wait: for a start, a replacement, or missing outputs.
	stepTimeout   = 40 * time.Second
	retryInterval = 50 * time.Millisecond
)

// cluster is the private network, directory and processes of one instance of a system.
type cluster struct {
	*options
	directory string
	client    *node
	nodes     []*node
	// background holds the goroutines and processes that end with the cluster's context.
	background sync.WaitGroup
}

type node struct {
	host          *meshnet.Host
	name, address string
	// processes starts with the server.
	processes []*os.Process
}

// runCluster calls action with nodeCount nodes and a client, joined by link or, if that is nil, by one loopback device.
// Afterwards it ends their processes and deletes their data. If action fails, it keeps the logs.
func runCluster(ctx context.Context, o *options, name string, nodeCount int, link *meshnet.Link, action func(context.Context, *cluster) error) (err error) {
	defer func() {
		if err != nil {
			log.Printf("%s: %v", name, err)
		}
	}()
	parent, hostCount, conditions := o.throughputDirectory, 1, meshnet.Link{}
	if link != nil {
		parent, hostCount, conditions = o.failoverDirectory, nodeCount+1, *link
	}
	network, err := meshnet.New(hostCount, conditions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	nodes := make([]*node, nodeCount+1)
	for index := range nodes {
		nodes[index] = &node{host: network.Hosts[0], name: fmt.Sprint("n", index), address: fmt.Sprint("127.0.0.", index+1)}
		if link != nil {
			nodes[index].host, nodes[index].address = network.Hosts[index], network.Hosts[index].Address.String()
		}
	}
	c := &cluster{options: o, nodes: nodes[:nodeCount], client: nodes[nodeCount]}
	if c.directory, err = os.MkdirTemp(parent, strings.ReplaceAll(name, "/", "-")+"-"); err != nil {
		return err
	}
	defer os.RemoveAll(c.directory)
	if err := os.Mkdir(c.getPath("logs"), 0o755); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	err = action(ctx, c)
	cancel()
	c.background.Wait()
	logPath := filepath.Join("logs", filepath.Base(c.directory))
	if err != nil {
		err = fmt.Errorf("%w (see %s)", err, logPath)
	} else if !o.keepsLogs {
		return nil
	}
	return errors.Join(err, os.CopyFS(filepath.Join(o.outputDirectory, logPath), os.DirFS(c.getPath("logs"))))
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) getNode(name string) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })]
}

// startProcess runs program on target until ctx ends.
func (c *cluster) startProcess(ctx context.Context, target *node, program string, arguments ...string) error {
	logFile, err := os.OpenFile(c.getPath("logs/"+target.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	c.background.Go(func() {
		// Pdeathsig fires when the parent thread ends, so that thread must outlive the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		started <- target.host.Run(command.Start)
		if err := command.Wait(); ctx.Err() == nil {
			log.Printf("%s: %s on %s exited early: %v", c.directory, program, target.name, err)
		}
	})
	if err := <-started; err != nil {
		return err
	}
	target.processes = append(target.processes, command.Process)
	return nil
}

// setLost drops the node's packets and stops its processes, so that no peer gets a reset; or reverses that.
func (n *node) setLost(isLost bool) (err error) {
	n.host.SetBlackholed(isLost)
	signal := syscall.SIGCONT
	if isLost {
		signal = syscall.SIGSTOP
	}
	for _, process := range n.processes {
		err = errors.Join(err, process.Signal(signal))
	}
	return err
}

// retryOperation calls operation until it succeeds, for at most stepTimeout.
func retryOperation(ctx context.Context, description string, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for {
		err := operation(ctx)
		if err == nil {
			return nil
		}
		if !sleepFor(ctx, retryInterval) {
			return fmt.Errorf("%s: %w: %w", description, ctx.Err(), err)
		}
	}
}

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// Dial opens a connection from the node. It implements nats.CustomDialer.
func (n *node) Dial(network, address string) (connection net.Conn, err error) {
	err = n.host.Run(func() error {
		connection, err = net.DialTimeout(network, address, time.Second)
		return err
	})
	return connection, err
}

// dialContext is Dial for an http.Transport.
func (n *node) dialContext(_ context.Context, network, address string) (net.Conn, error) {
	return n.Dial(network, address)
}
