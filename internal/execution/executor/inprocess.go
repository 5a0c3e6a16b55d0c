package executor

import (
	"fmt"
	"io"
	"math"
	"runtime"

	"furrow.example/furrow/internal/base/redact"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// NewInProcessFactory returns a factory of backends that run the handlers of registry in this process.
func NewInProcessFactory(registry task.Registry) BackendFactory {
	return func(id ident.TaskID, pipeline *furrowv1.PipelineSpec) Backend {
		name := pipeline.Stages[id.StageIndex()].Handler
		factory, found := registry[name]
		if !found {
			factory = func(task.Config) (task.Task, error) {
				return nil, fmt.Errorf("handler %q is not registered in this node's binary", name)
			}
		}
		return NewInProcessBackend(factory, NewTaskConfig(id, pipeline))
	}
}

// NewInProcessBackend returns a backend that calls a Go task directly, and turns its panics into errors.
func NewInProcessBackend(factory task.Factory, config task.Config) Backend {
	return &inProcessBackend{factory: factory, config: config, redactor: redact.New(config.Secrets)}
}

type inProcessBackend struct {
	factory  task.Factory
	config   task.Config
	task     task.Task
	redactor *redact.Redactor
	// stepCount counts the started steps, as the subprocess protocol does.
	stepCount   uint64
	callbacks   CommitCallbacks
	batch       batchFunction
	isStateless bool
}

func recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v", value)
	}
}

func (b *inProcessBackend) Start() (traits Traits, err error) {
	defer recoverPanic(&err)
	created, err := b.factory(b.config)
	if err != nil {
		return traits, err
	}
	if created, b.batch, err = unwrapBatched(created); err != nil {
		return traits, err
	}
	b.task, traits.Batch = created, b.batch.BatchTraits
	_, traits.IsStateless = created.(task.Func)
	if _, traits.IsKeyed = created.(task.KeyedFunc); traits.IsKeyed {
		traits.IsStateless = true
	}
	b.isStateless = traits.IsStateless
	_, traits.HasStart = created.(task.Starter)
	if _, isVerified := created.(task.Checksummer); isVerified {
		traits.Runtime = "Go on " + runtime.GOARCH
	}
	return traits, nil
}

func (b *inProcessBackend) Restore(snapshot io.Reader, _ int) (err error) {
	defer recoverPanic(&err)
	return b.task.Restore(snapshot)
}

func (b *inProcessBackend) Process(steps []Step, report func(Result) error) (err error) {
	defer recoverPanic(&err)
	b.batch.pending = nil
	for index := range steps {
		ctx := newStepContext(&steps[index])
		ctx.redactor, ctx.node = b.redactor, b.config.Node
		b.stepCount++
		if err := b.batch.provideResult(ctx, steps[index:], !b.isStateless); err != nil {
			return err
		}
		if err := b.callHandler(ctx); err != nil {
			return err
		}
		if err := ctx.getError(); err != nil {
			return err
		}
		ctx.result.CommitToken = b.callbacks.Add(b.stepCount, ctx.callbacks...)
		ctx.result.EndsBatch = ctx.step.Budget.AddResult(ctx.step, ctx.result) && len(b.batch.pending) == 0
		if err := report(ctx.result); err != nil || ctx.result.EndsBatch {
			return err
		}
	}
	return nil
}

func (b *inProcessBackend) RunCommitCallbacks(tokens []uint64) (err error) {
	defer recoverPanic(&err)
	return b.callbacks.RunCommitCallbacks(tokens)
}

func (b *inProcessBackend) callHandler(ctx *stepContext) error {
	if process, isKeyed := b.task.(task.KeyedFunc); isKeyed {
		entries := newStepEntries(ctx)
		err := process(ctx, entries, ctx.step.Message)
		ctx.result.Writes = entries.listWrites()
		return err
	}
	if ctx.step.Message.Timer != task.StartTimer {
		return b.task.Process(ctx, ctx.step.Message)
	}
	if starter, ok := b.task.(task.Starter); ok {
		return starter.Start(ctx)
	}
	return nil
}

func (b *inProcessBackend) Snapshot(w io.Writer) (needsRestore bool, err error) {
	defer recoverPanic(&err)
	return false, b.task.Snapshot(w)
}

func (b *inProcessBackend) ComputeChecksum() (uint32, error) {
	return b.computeBoundedChecksum(maxStepChecksumBytes)
}

func (b *inProcessBackend) ComputePartialChecksum() (uint32, error) {
	if value, ok := b.task.(interface{ ComputePartialChecksum(maxBytes int) uint32 }); ok {
		return value.ComputePartialChecksum(maxStepChecksumBytes), nil
	}
	return b.ComputeChecksum()
}

func (b *inProcessBackend) InspectState() (Inspection, error) {
	checksum, err := b.computeBoundedChecksum(math.MaxInt)
	return Inspection{Checksum: checksum}, err
}

func (b *inProcessBackend) computeBoundedChecksum(maxBytes int) (checksum uint32, err error) {
	defer recoverPanic(&err)
	if checksummer, ok := b.task.(task.Checksummer); ok {
		checksum = checksummer.ComputeChecksum(maxBytes)
	}
	return checksum, nil
}

// Interrupt does nothing: Go cannot stop a goroutine.
func (*inProcessBackend) Interrupt() {}

func (b *inProcessBackend) Close() {
	defer recoverPanic(new(error))
	if closer, ok := b.task.(io.Closer); ok {
		_ = closer.Close() // The instance has no further effect, so nobody could act on the error.
	}
}
