package executor_test

import (
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// blockingBackend blocks in Snapshot and Restore until it is interrupted.
type blockingBackend struct {
	executor.Backend
	interrupted chan struct{}
	once        sync.Once
}

func (*blockingBackend) Start() (executor.Traits, error)    { return executor.Traits{}, nil }
func (*blockingBackend) Close()                             {}
func (b *blockingBackend) Interrupt()                       { b.once.Do(func() { close(b.interrupted) }) }
func (b *blockingBackend) Snapshot(io.Writer) (bool, error) { return false, b.Restore(nil, 0) }

func (b *blockingBackend) Restore(io.Reader, int) error {
	<-b.interrupted
	return errors.New("interrupted")
}

func TestTimeoutInterruptsSnapshotAndRestore(t *testing.T) {
	for name, call := range map[string]func(executor.Instance, func(error)){
		"Snapshot": func(instance executor.Instance, done func(error)) {
			instance.Snapshot(func(_ *executor.SnapshotBuffer, err error) { done(err) })
		},
		"Restore": func(instance executor.Instance, done func(error)) { instance.Restore(executor.StoredSnapshot{}, done) },
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := &blockingBackend{interrupted: make(chan struct{})}
			callbacks := make(chan func(), 3)
			launcher := executor.NewLauncher(func(callback func()) { callbacks <- callback },
				func(ident.TaskID, *furrowv1.PipelineSpec) executor.Backend { return backend }, "")
			pipeline := &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{{Name: "a", TimeoutMs: 1000}}}
			instance := launcher.Launch(ident.NewTaskID(1, 0, 0), pipeline, func(executor.Traits, error) {})
			defer instance.Close()
			(<-callbacks)()

			call(instance, func(err error) { require.ErrorContains(t, err, "timeout of 1s", name) })
			<-backend.interrupted
			synctest.Wait()
			require.Len(t, callbacks, 1, name)
			(<-callbacks)()
		})
	}
}
