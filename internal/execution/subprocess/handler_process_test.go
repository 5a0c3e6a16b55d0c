package subprocess

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// init blocks a handler process, as a file lock before agent.Main would.
func init() {
	if os.Getenv(handlerVariable) != "" {
		time.Sleep(time.Hour)
	}
}

func TestHandlerRunsInProcessIfItsProgramBlocks(t *testing.T) {
	registry := task.Registry{"decode": task.Stateless(func(task.Context, task.Message) error { return nil })}
	pipeline := &furrowv1.PipelineSpec{Stages: []*furrowv1.StageSpec{{Handler: "decode"}}}
	b := NewHandlerFactory(Config{}, executor.NewInProcessFactory(registry))(0, pipeline).(*handlerBackend)
	defer b.Close()
	b.readyTimeout = time.Millisecond
	traits, err := b.Start()
	require.NoError(t, err)
	require.True(t, traits.IsStateless)
}
