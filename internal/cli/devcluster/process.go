package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"furrow.example/furrow/errcode"
)

const (
	terminationTimeout = 3 * time.Second
	logTailBytes       = 2000
)

// process is one run of a node.
type process struct {
	node   Node
	handle *os.Process
	exited chan struct{}
	// isDisabled means that the caller killed or paused the process. Cluster.mutex guards it.
	isDisabled bool
}

func startProcess(node Node) (*process, error) {
	log, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(node.Argv[0], node.Argv[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, newProcessAttributes()
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start node %s: %w", node.Name, err)
	}
	node.PID = command.Process.Pid
	p := &process{node: node, handle: command.Process, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		_ = command.Wait() // The node's log has the cause.
	}()
	return p, nil
}

// describeExit returns an error with the end of the node's log.
func (p *process) describeExit() error {
	log, err := os.ReadFile(p.node.LogPath)
	return errors.Join(fmt.Errorf("node %s has exited; %s ends with:\n%s",
		p.node.Name, p.node.LogPath, log[max(0, len(log)-logTailBytes):]), err)
}

func (p *process) kill() {
	_ = p.handle.Kill() // A signal to a child fails only if it has exited.
	<-p.exited
}

func (p *process) terminate() {
	_ = p.handle.Signal(syscall.SIGTERM)
	_ = p.handle.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(terminationTimeout):
		p.kill()
	}
}

// Kill ends the named node with SIGKILL, and waits for it to exit.
func (c *Cluster) Kill(name string) error {
	return c.updateProcess(name, func(p *process) (*process, error) {
		p.isDisabled = true
		p.kill()
		return p, nil
	})
}

// Pause stops the named node with SIGSTOP.
func (c *Cluster) Pause(name string) error {
	return c.updateProcess(name, func(p *process) (*process, error) {
		p.isDisabled = true
		return p, p.handle.Signal(syscall.SIGSTOP)
	})
}

// Resume continues the named node with SIGCONT.
func (c *Cluster) Resume(name string) error {
	return c.updateProcess(name, func(p *process) (*process, error) {
		p.isDisabled = false
		return p, p.handle.Signal(syscall.SIGCONT)
	})
}

// Restart kills the named node if it is running, and starts it on the same data directory and addresses.
func (c *Cluster) Restart(name string) error {
	return c.updateProcess(name, func(p *process) (*process, error) {
		p.kill()
		return startProcess(p.node)
	})
}

func (c *Cluster) updateProcess(name string, update func(*process) (*process, error)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.processes, func(p *process) bool { return p.node.Name == name })
	if index < 0 {
		return errcode.New(errcode.NotFound, "local cluster has no node %q", name)
	}
	updated, err := update(c.processes[index])
	if err != nil {
		return fmt.Errorf("node %s: %w", name, err)
	}
	c.processes[index] = updated
	return nil
}
