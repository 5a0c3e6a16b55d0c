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

	"furrow.example/furrow/internal/base/redact"
	"furrow.example/furrow/internal/execution/guard"
)

const (
	// exitTimeout bounds the time between the exit of a process and the end of its socket, in either order.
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
	// redactor applies to both, before anything divides or truncates their lines.
	redactor *redact.Redactor
}

// process is a running command with its descendants.
type process struct {
	socket net.Conn
	reader *bufio.Reader
	memory *memoryMonitor
	kill   context.CancelCauseFunc
	// exited is closed after exitError is set.
	exited    chan struct{}
	exitError error
}

// startProcess starts a command that is killed when ctx ends. Its descendants end with it.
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
	stdout, stderr := options.redactor.NewWriter(io.Discard), options.redactor.NewWriter(summary)
	if options.stdout != nil {
		stdout, stderr = options.redactor.NewWriter(options.stdout), options.redactor.NewWriter(io.MultiWriter(summary, options.stderr))
		command.Stdout = stdout
	}
	command.Stderr = stderr
	guarded, err := guard.Start(command, options.startCommand)
	if err != nil {
		kill(err)
		return nil, errors.Join(err, socket.Close())
	}
	raiseOOMScore(guarded.PID)

	p := &process{
		socket: socket, reader: bufio.NewReaderSize(socket, readBufferBytes), kill: kill, exited: make(chan struct{}),
		memory: &memoryMonitor{process: guarded, limitBytes: options.memoryLimit, kill: kill},
	}
	go func() {
		cause := guarded.Wait()
		_, _ = stdout.Flush(), stderr.Flush()
		kill(fmt.Errorf("task process ended (%s)%s", cause.Error(), summary.formatSuffix()))
		if options.stdout != nil {
			_, _ = options.stdout.Close(), options.stderr.Close()
		}
		// A process that the guard could not end may still hold the socket.
		_ = socket.SetDeadline(time.Now().Add(exitTimeout))
		p.exitError = context.Cause(ctx)
		close(p.exited)
	}()
	return p, nil
}

// pollSocket reports, without blocking, whether the task has sent bytes that are unread, or else has disconnected.
func (p *process) pollSocket() (hasUnreadBytes, isDisconnected bool) {
	if p.reader.Buffered() > 0 {
		return true, false
	}
	socket, _ := p.socket.(syscall.Conn)
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // The next read or write reports a closed socket.
			count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
			hasUnreadBytes, isDisconnected = count > 0, count == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
		})
	}
	return hasUnreadBytes, isDisconnected
}

// explainDisconnection returns the cause of a failed read or write on the socket.
func (p *process) explainDisconnection() error {
	timer := time.AfterFunc(2*exitTimeout, func() { p.kill(errors.New("task process closed its socket")) })
	defer timer.Stop()
	<-p.exited
	return p.exitError
}

// isExitError reports whether err is the result of explainDisconnection.
func (p *process) isExitError(err error) bool {
	select {
	case <-p.exited:
		return errors.Is(err, p.exitError)
	default:
		return false
	}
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
