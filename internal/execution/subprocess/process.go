package subprocess

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

const (
	// guardScript leads the process group of a task. Only the node holds the other end of its standard input, so the
	// read returns when the node closes that or ends in any way, SIGKILL included.
	guardScript = `trap '' HUP INT TERM; read -r line; kill -s KILL 0`
	// exitTimeout bounds the time between the exit of a process and the end of its socket or pipes, in either order.
	exitTimeout     = time.Second
	readBufferBytes = 32 << 10
)

type processOptions struct {
	arguments, environment []string
	directory              string
	memoryLimit            uint64
	startCommand           func(*exec.Cmd) error
	// stdout and stderr are both nil or both set. They are closed when the process has exited.
	stdout, stderr io.WriteCloser
}

// process is a running command with the process group that holds its descendants.
type process struct {
	socket net.Conn
	reader *bufio.Reader
	memory *memoryMonitor
	kill   context.CancelCauseFunc
	// exited is closed after exitError is set.
	exited    chan struct{}
	exitError error
}

// startProcess starts a command whose process group is killed when ctx ends or the command exits.
func startProcess(ctx context.Context, options processOptions) (*process, error) {
	markInheritedDescriptors()
	socket, taskSocket, err := openSocketPair()
	if err != nil {
		return nil, err
	}
	defer taskSocket.Close()
	ctx, kill := context.WithCancelCause(ctx)

	summary := &crashSummary{}
	command := exec.CommandContext(ctx, options.arguments[0], options.arguments[1:]...)
	command.Dir, command.Env, command.ExtraFiles = options.directory, options.environment, []*os.File{taskSocket}
	command.Stderr, command.WaitDelay = summary, exitTimeout
	if options.stdout != nil {
		command.Stdout, command.Stderr = options.stdout, io.MultiWriter(summary, options.stderr)
	}
	group, err := startGuard(ctx)
	if err == nil {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
		err = options.startCommand(command)
	}
	if err != nil {
		kill(err)
		return nil, errors.Join(err, socket.Close())
	}
	raiseOOMScore(command.Process.Pid)

	p := &process{
		socket: socket, reader: bufio.NewReaderSize(socket, readBufferBytes), kill: kill, exited: make(chan struct{}),
		memory: &memoryMonitor{pid: command.Process.Pid, limitBytes: options.memoryLimit, kill: kill},
	}
	go func() {
		_ = command.Wait() // ProcessState describes the exit.
		kill(fmt.Errorf("task process ended (%v)%s", command.ProcessState, summary.formatSuffix()))
		if options.stdout != nil {
			_, _ = options.stdout.Close(), options.stderr.Close()
		}
		// A descendant that has left the process group may still hold the socket.
		_ = socket.SetDeadline(time.Now().Add(exitTimeout))
		p.exitError = context.Cause(ctx)
		close(p.exited)
	}()
	return p, nil
}

// explainDisconnection returns the cause of a failed read or write on the socket.
func (p *process) explainDisconnection() error {
	timer := time.AfterFunc(2*exitTimeout, func() { p.kill(errors.New("task process closed its socket")) })
	defer timer.Stop()
	<-p.exited
	return p.exitError
}

// startGuard creates a process group that is killed when ctx or this process ends.
func startGuard(ctx context.Context) (group int, err error) {
	guard := exec.Command("/bin/sh", "-c", guardScript, "furrow-task-guard")
	guard.Env, guard.SysProcAttr = []string{}, &syscall.SysProcAttr{Setpgid: true}
	if _, err := guard.StdinPipe(); err != nil {
		return 0, err
	}
	if err := guard.Start(); err != nil {
		return 0, err
	}
	group = guard.Process.Pid
	context.AfterFunc(ctx, func() {
		_ = syscall.Kill(-group, syscall.SIGKILL) // The id cannot be reused before Wait.
		_ = guard.Wait()
	})
	return group, nil
}

func openSocketPair() (nodeSocket net.Conn, taskSocket *os.File, err error) {
	syscall.ForkLock.RLock() // macOS has no SOCK_CLOEXEC.
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, fmt.Errorf("create a socket pair: %w", err)
	}
	nodeFile, taskSocket := os.NewFile(uintptr(pair[0]), "node socket"), os.NewFile(uintptr(pair[1]), "task socket")
	defer nodeFile.Close()
	if nodeSocket, err = net.FileConn(nodeFile); err != nil {
		return nil, nil, errors.Join(err, taskSocket.Close())
	}
	return nodeSocket, taskSocket, nil
}
