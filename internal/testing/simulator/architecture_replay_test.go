package simulator_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// architectureLauncher fails, as that of a subprocess does, for a stage without artifacts for its architecture.
type architectureLauncher struct {
	executor.Launcher
	architecture string
}

func (l *architectureLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	return l.Launcher.Launch(id, pipeline, func(traits executor.Traits, err error) {
		if !spec.SupportsArchitecture(pipeline.GetStages()[id.StageIndex()], l.architecture) {
			err = errors.New("the stage has no artifact for " + l.architecture)
		}
		ready(traits, err)
	})
}

// isReplayedAfterUpdates runs a stateful task on the only amd64 node, and applies one update for each list of architectures:
// the first while that node is down, the others after its return.
func isReplayedAfterUpdates(t *testing.T, updates ...[]string) bool {
	architectures := []string{"arm64", "arm64", "arm64", "arm64", "amd64"}
	var launcher *architectureLauncher // That of the node which is starting.
	c := startTreeCluster(t, simulator.Options{
		Seed: 1, NodeCount: len(architectures),
		WrapLauncher: func(_ platform.Clock, wrapped executor.Launcher) executor.Launcher {
			launcher = &architectureLauncher{Launcher: wrapped}
			return launcher
		},
		EditNode: func(index int, record *controlstate.Node) {
			record.Architecture, launcher.architecture = architectures[index], architectures[index]
		},
	})
	tree, id := c.buildTree(drawContent(1, 1000)), ident.NewTaskID(1, 0, 0)
	c.uploadTree("n1", tree)
	buildDefinition := func(names ...string) *furrowv1.PipelineSpec {
		stage := &furrowv1.StageSpec{Name: "run", Handler: "count", Parallelism: 1}
		for _, name := range names {
			stage.Artifacts = append(stage.Artifacts, &furrowv1.ArtifactSpec{Hash: tree.hash, Arch: name})
		}
		return &furrowv1.PipelineSpec{Name: treePipelineName, Stages: []*furrowv1.StageSpec{stage}}
	}
	require.NoError(t, c.Execute(c.Node("n1"), controlstate.CreatePipeline{ID: 1, Spec: buildDefinition("amd64")}))
	producer := c.NewProducer(id, "producer")
	producer.Publish("key", []byte("first"))
	c.World.RunFor(3 * time.Second)

	c.World.Host("n5").Crash()
	c.World.RunFor(10 * time.Second)
	require.NoError(t, c.Execute(c.Node("n1"), controlstate.UpdatePipeline{ID: 1, Revision: 1, Spec: buildDefinition(updates[0]...)}))
	require.True(t, c.World.RunUntil(time.Minute, func() bool { return strings.Contains(c.GetTaskStatus(id).Reason, "no artifact for arm64") }))

	c.World.Host("n5").Start()
	for index, names := range updates[1:] {
		c.World.RunFor(10 * time.Second)
		require.NoError(t, c.Execute(c.Node("n1"), controlstate.UpdatePipeline{ID: 1, Revision: uint64(index + 2), Spec: buildDefinition(names...)}))
	}
	return c.World.RunUntil(2*time.Minute, func() bool { return c.GetTask(id).MinRevision > 1 })
}

func TestTaskMovesToTheArchitectureOfItsRetiredCode(t *testing.T) {
	t.Parallel()
	require.True(t, isReplayedAfterUpdates(t, []string{"amd64", "arm64"}))
	require.True(t, isReplayedAfterUpdates(t, []string{"arm64"}, []string{"amd64", "arm64"}))
}

func TestTaskReplaysOnAnArchitectureThatAnUpdateHasRemoved(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "HANG-96", isReplayedAfterUpdates(t, []string{"arm64"}))
}
