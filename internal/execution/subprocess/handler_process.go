package subprocess

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/execution/guard"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// handlerVariable names the handler that a child process of a node binary serves.
const handlerVariable = "FURROW_TASK_HANDLER"

// A child process sends one byte when it reaches ServeHandlerIfChild, within handlerReadyTimeout. The code before that
// may wait for a resource that the node holds.
const handlerReadyTimeout = 20 * time.Second

// servedHandlers describes this program, and is set before any node starts.
var servedHandlers []string

// ServeHandlerIfChild must run before a node starts. In a process of NewHandlerFactory it serves one of handlers.
// In any other it declares that this program does so, and returns at once.
func ServeHandlerIfChild(handlers task.Registry) (isChild bool, err error) {
	name, isChild := os.LookupEnv(handlerVariable)
	if !isChild {
		servedHandlers = slices.Collect(maps.Keys(handlers))
		return false, nil
	}
	_ = os.Unsetenv(handlerVariable) // The handler may run this program as a client.
	if handlers[name] == nil {
		return true, fmt.Errorf("handler %q is not registered in this program", name)
	}
	descriptor, _ := strconv.Atoi(os.Getenv(socketVariable))
	if _, err := syscall.Write(descriptor, []byte{0}); err != nil {
		return true, err
	}
	return true, Serve(handlers[name])
}

// ListServedHandlers returns the handlers that NewHandlerFactory can run.
func ListServedHandlers() []string { return servedHandlers }

// NewHandlerFactory returns a factory that runs the handler of a stage in a second process of this program, with the same
// arguments, environment, directory and access. If the handler does not start there, inProcess runs it, unless its
// factory has ended that process.
func NewHandlerFactory(config Config, inProcess executor.BackendFactory) executor.BackendFactory {
	return func(id ident.TaskID, pipeline *furrowv1.PipelineSpec) executor.Backend {
		child := &backend{config: config, id: id, stage: pipeline.Stages[id.StageIndex()], taskConfig: executor.NewTaskConfig(id, pipeline)}
		child.ctx, child.cancel = context.WithCancel(context.Background())
		return &handlerBackend{Backend: child, child: child, fallback: inProcess(id, pipeline), readyTimeout: handlerReadyTimeout}
	}
}

type handlerBackend struct {
	executor.Backend
	child        *backend
	fallback     executor.Backend
	readyTimeout time.Duration
}

func (b *handlerBackend) Start() (executor.Traits, error) {
	traits, err := b.startChild()
	if err == nil || b.child.ctx.Err() != nil || errors.Is(err, executor.ErrFatalStart) {
		return traits, err
	}
	b.child.Close()
	b.Backend = b.fallback
	return b.fallback.Start()
}

func (b *handlerBackend) startChild() (executor.Traits, error) {
	if err := b.child.launchProcess(); err != nil {
		return executor.Traits{}, err
	}
	timer := time.AfterFunc(b.readyTimeout, func() { b.child.process.kill(context.DeadlineExceeded) })
	_, err := b.child.process.reader.ReadByte()
	if timer.Stop(); err != nil {
		return executor.Traits{}, err
	}
	traits, err := b.child.requestStart()
	if err != nil && b.child.process.isExitError(err) {
		err = fmt.Errorf("%w: %w", executor.ErrFatalStart, err)
	}
	return traits, err
}

// Interrupt may run concurrently with Start. It has no effect on an in-process backend.
func (b *handlerBackend) Interrupt() { b.child.Interrupt() }

func (b *backend) buildHandlerOptions() (processOptions, error) {
	executable, err := guard.GetExecutablePath()
	return processOptions{
		arguments: append([]string{executable}, os.Args[1:]...), startCommand: (*exec.Cmd).Start,
		environment: appendProtocolVariables(append(os.Environ(), handlerVariable+"="+b.stage.Handler)),
	}, err
}
