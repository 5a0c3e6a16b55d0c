package agent_test

import (
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/agent"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/execution/subprocess"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

var isChildProcess = os.Getenv("FURROW_TASK_FD") != ""

var testHandlers = task.Registry{
	"decode": task.Stateless(func(ctx task.Context, message task.Message) error {
		var workers sync.WaitGroup
		workers.Go(func() { ctx.Emit("", []byte{message.Payload[0]}) })
		workers.Wait()
		return nil
	}),
	"fatal": func(task.Config) (task.Task, error) {
		if isChildProcess {
			os.Exit(1)
		}
		return nil, errors.New("the factory has run in the node")
	},
	"exclusive": func(task.Config) (task.Task, error) {
		if isChildProcess {
			return nil, errors.New("the device is busy")
		}
		return task.Func(func(task.Context, task.Message) error { return nil }), nil
	},
}

func TestMain(m *testing.M) {
	if isChildProcess {
		os.Exit(agent.Main(testHandlers))
	}
	m.Run()
}

func createIsolatedHandler(t *testing.T, name string) executor.Backend {
	pipeline := &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{{Handler: name}}}
	backend := subprocess.NewHandlerFactory(subprocess.Config{}, executor.NewInProcessFactory(testHandlers))(0, pipeline)
	t.Cleanup(backend.Close)
	return backend
}

func startIsolatedHandler(t *testing.T, name string) executor.Backend {
	backend := createIsolatedHandler(t, name)
	_, err := backend.Start()
	require.NoError(t, err)
	return backend
}

func TestFatalErrorOfAnIsolatedHandlerFailsItsStep(t *testing.T) {
	steps, resultCount := []executor.Step{{Message: task.Message{Payload: []byte("tile")}}, {}}, 0
	err := startIsolatedHandler(t, "decode").Process(steps, func(executor.Result) error {
		resultCount++
		return nil
	})
	require.ErrorContains(t, err, "index out of range")
	require.Equal(t, 1, resultCount)
}

func TestFatalErrorOfAFactoryDoesNotFallBackToTheNode(t *testing.T) {
	_, err := createIsolatedHandler(t, "fatal").Start()
	require.ErrorIs(t, err, executor.ErrFatalStart)
}

func TestHandlerThatCannotStartInAChildRunsInProcess(t *testing.T) {
	require.NoError(t, startIsolatedHandler(t, "exclusive").Process(make([]executor.Step, 1), func(executor.Result) error { return nil }))
}
