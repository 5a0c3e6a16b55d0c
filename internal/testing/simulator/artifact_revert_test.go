package simulator_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/knownbug"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// fullDiskLauncher fails each start while isFull returns true.
type fullDiskLauncher struct {
	executor.Launcher
	isFull func() bool
}

func (l fullDiskLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	return l.Launcher.Launch(id, pipeline, func(traits executor.Traits, err error) {
		if l.isFull() {
			err = errors.New("no disk space to unpack the artifact")
		}
		ready(traits, err)
	})
}

func TestRevertReleasesTheChunksThatKeepItsTaskFromStarting(t *testing.T) {
	t.Parallel()
	isFull := func() bool { return false }
	c := startTreeCluster(t, simulator.Options{Seed: 1, NodeCount: 3, WrapLauncher: func(_ platform.Clock, launcher executor.Launcher) executor.Launcher {
		return fullDiskLauncher{launcher, func() bool { return isFull() }}
	}})
	first, second := c.buildTree(drawContent(1, 1000)), c.buildTree(drawContent(2, 1000))
	isFull = func() bool {
		withCopy, _ := c.listTreeCopies(second)
		return len(withCopy) == 3
	}
	for _, tree := range []*testTree{first, second, first} {
		c.uploadTree("n1", tree)
		c.deployTree(1, tree)
		c.World.RunFor(5 * time.Second)
	}
	require.Contains(t, c.GetTaskStatus(ident.NewTaskID(1, 0, 0)).Reason, "no disk space")
	c.World.RunFor(artifact.RetentionPeriod + 2*time.Minute)
	knownbug.ExpectFailure(t, "HANG-97", !isFull())
}
