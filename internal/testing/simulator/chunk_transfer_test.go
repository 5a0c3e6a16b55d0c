package simulator_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const modelBytes = 12_000_000

func TestEachLinkCarriesATreeOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		c := startTreeCluster(t, simulator.Options{Seed: seed, NodeCount: 12})
		tree := c.buildTree(drawContent(seed, modelBytes))
		uploadNode := c.listHolders(tree)[1]
		if seed > 0 {
			uploadNode = c.listOtherNodes(c.listHolders(tree)...)[0]
		}
		require.Less(t, c.uploadTree(uploadNode, tree), modelBytes*21/20, "seed %d", seed)
		withCopy, _ := c.listTreeCopies(tree)
		require.ElementsMatch(t, c.listHolders(tree), withCopy, "seed %d", seed)
		require.Less(t, slices.Max(slices.Collect(maps.Values(c.sentBytes))), modelBytes*11/10, "seed %d: %v", seed, c.sentBytes)

		c.resetByteCounts()
		c.deployTree(12, tree)
		c.waitUntilDistributed(tree, time.Minute)
		require.Len(t, c.listUsers(), 12)
		require.Less(t, slices.Max(slices.Collect(maps.Values(c.sentBytes))), modelBytes*11/10, "seed %d: %v", seed, c.sentBytes)
		require.Less(t, slices.Max(slices.Collect(maps.Values(c.receivedBytes))), modelBytes*21/20, "seed %d: %v", seed, c.receivedBytes)
	}
}

func TestUpdateSendsOnlyTheChangedChunksThroughAnyNode(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 1, NodeCount: 12})
	content := drawContent(1, modelBytes)
	tree := c.buildTree(content)
	c.uploadTree("n1", tree)
	c.deployTree(1, tree)
	c.waitUntilDistributed(tree, time.Minute)
	withCopy, withoutCopy := c.listTreeCopies(tree)

	for index, offset := range []int{0, modelBytes / 2, modelBytes} {
		content = slices.Insert(slices.Clone(content), offset, []byte("one more line\n")...)
		tree = c.buildTree(content)
		c.resetByteCounts()
		require.Less(t, c.uploadTree(withoutCopy[index], tree, &furrowv1.ArtifactUse{Stage: "run"}), 400_000)
		updated, _ := c.listTreeCopies(tree)
		require.Equal(t, withCopy, updated, "the users have the tree before the update")
		c.deployTree(1, tree)
		c.World.RunFor(10 * time.Second)
		require.Less(t, slices.Max(slices.Collect(maps.Values(c.receivedBytes))), 400_000, "%v", c.receivedBytes)
	}
}

func TestNodeFetchesOnlyTheTreesOfItsArchitecture(t *testing.T) {
	t.Parallel()
	architectures := []string{"arm", "arm", "arm64", "arm64", "amd64", "amd64", "arm64", "arm64", "amd64", "amd64", "arm", "arm"}
	c := startTreeCluster(t, simulator.Options{Seed: 2, NodeCount: len(architectures), EditNode: func(index int, record *controlstate.Node) {
		record.Architecture = architectures[index]
	}})
	trees := map[string]*testTree{}
	var artifacts []*furrowv1.ArtifactSpec
	for index, architecture := range []string{"", "arm64", "amd64"} {
		trees[architecture] = c.buildTree(drawContent(uint64(index), 300_000))
		c.uploadTree("n1", trees[architecture])
		artifacts = append(artifacts, &furrowv1.ArtifactSpec{Hash: trees[architecture].hash, Arch: architecture})
	}
	c.deployStage(8, artifacts...)
	c.World.RunFor(20 * time.Second)
	for _, task := range c.Node("n1").Control.State().TasksOfPipeline(1) {
		for _, name := range []string{task.Owner.Name, task.Standby} {
			node, _ := c.Node("n1").Control.State().Node(name)
			require.NotEqual(t, "arm", node.Architecture)
			for architecture, tree := range trees {
				isExpected := architecture == "" || architecture == node.Architecture || slices.Contains(c.listHolders(tree), name)
				require.Equal(t, isExpected, c.hasTree(name, tree), "tree of %q on %s", architecture, name)
			}
		}
	}
}

func TestDownloadPrefersASourceInItsZone(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 3, NodeCount: 9})
	tree := c.buildTree(drawContent(3, 2_000_000))
	c.uploadTree("n1", tree)
	c.deployTree(1, tree)
	c.waitUntilDistributed(tree, time.Minute)
	_, withoutCopy := c.listTreeCopies(tree)
	for _, name := range withoutCopy {
		c.World.RunFor(time.Second)
		c.resetByteCounts()
		require.NoError(t, c.fetchTree(name, tree))
		for sender, byteCount := range c.sentBytes {
			require.True(t, byteCount < 10_000 || c.World.Host(sender).Cell == c.World.Host(name).Cell, "%s has sent %d bytes to %s", sender, byteCount, name)
		}
	}
}

func TestSlowNodeDoesNotHoldBackItsSuccessors(t *testing.T) {
	t.Parallel()
	const sizeBytes, slowBytesPerSecond = 6_000_000, 60_000
	c := startTreeCluster(t, simulator.Options{Seed: 4, NodeCount: 9, ZoneCount: 1})
	tree := c.buildTree(drawContent(4, sizeBytes))
	c.uploadTree("n1", tree)
	others := c.listOtherNodes(c.listHolders(tree)...)
	c.World.Host(others[0]).Link.BytesPerSecond = slowBytesPerSecond
	c.deployTree(18, tree)
	c.World.RunFor(sizeBytes / slowBytesPerSecond * time.Second / 3)
	withCopy, _ := c.listTreeCopies(tree)
	require.Subset(t, withCopy, excludeNames(c.listUsers(), others[0]))
}

func TestTreeCrossesSlowLinksOncePerHolder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		c := startTreeCluster(t, simulator.Options{Seed: seed, NodeCount: 6})
		tree, sentBytes := c.buildTree(drawContent(seed, 3_000_000)), useSlowLinks(c.Cluster)
		require.Less(t, c.uploadTree(c.listOtherNodes(c.listHolders(tree)...)[0], tree), len(tree.content)*11/10, "seed %d", seed)
		require.Less(t, sentBytes[platform.ServiceChunk]+sentBytes[platform.ServiceArtifact], len(tree.content)*33/10, "seed %d", seed)
	}
}

func TestUploadDoesNotWaitForAnAbsentUser(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 5, NodeCount: 9})
	first, second := c.buildTree(drawContent(1, 100_000)), c.buildTree(drawContent(2, 2_000_000))
	c.uploadTree("n1", first)
	c.deployTree(9, first)
	c.waitUntilDistributed(first, time.Minute)
	absent := excludeNames(c.listOtherNodes(c.listHolders(first)...), "n1")[0]
	c.World.Isolate(absent)
	startTime := c.World.Now()
	c.uploadTree("n1", second, &furrowv1.ArtifactUse{Stage: "run"})
	require.Less(t, c.World.Now()-startTime, 8*time.Second)
	_, withoutCopy := c.listTreeCopies(second)
	require.Equal(t, []string{absent}, withoutCopy)
}

// slowLauncher delays each start, as the wait for an artifact does.
type slowLauncher struct {
	executor.Launcher
	clock platform.Clock
}

func (l slowLauncher) Launch(id ident.TaskID, pipeline *furrowv1.PipelineSpec, ready func(executor.Traits, error)) executor.Instance {
	return l.Launcher.Launch(id, pipeline, func(traits executor.Traits, err error) {
		l.clock.AfterFunc(time.Hour, func() { ready(traits, err) })
	})
}

func TestTaskThatWaitsForItsArtifactsReportsTheProgress(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 6, NodeCount: 6, WrapLauncher: func(clock platform.Clock, launcher executor.Launcher) executor.Launcher {
		return slowLauncher{launcher, clock}
	}})
	tree := c.buildTree(drawContent(6, modelBytes))
	c.uploadTree("n1", tree)
	c.deployTree(6, tree)
	c.World.RunFor(3 * time.Second)
	owner := c.Node(c.listOtherNodes(c.listHolders(tree)...)[0])
	status := owner.Health.ListStatuses()[0]
	require.Regexp(t, `waits for its artifacts: \d\.\d MiB of 11 MiB have arrived \([1-7]\d%\)`, status.Reason)
	require.Equal(t, health.Late, status.Health.GetState())
	require.Contains(t, status.Health.GetCause(), status.Reason)
	c.waitUntilDistributed(tree, time.Minute)
	require.NotContains(t, owner.Health.ListStatuses()[0].Reason, "artifacts")
}

func TestMoveWaitsUntilItsTargetHasTheArtifacts(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 7, NodeCount: 9})
	tree, id := c.buildTree(drawContent(7, modelBytes)), ident.NewTaskID(1, 0, 0)
	c.uploadTree("n1", tree)
	c.deployTree(1, tree)
	c.waitUntilDistributed(tree, time.Minute)
	_, withoutCopy := c.listTreeCopies(tree)
	moveTask := func(timeout time.Duration) error {
		return c.Await(func(done func(error)) { c.Node("n1").Scheduler.Move(id, withoutCopy[0], timeout, done) })
	}
	require.ErrorContains(t, moveTask(2*time.Second), "still downloading its artifacts")
	require.NoError(t, moveTask(time.Minute))
	require.True(t, c.hasTree(withoutCopy[0], tree))
}

func TestNodesForwardASmallTreeToEachOther(t *testing.T) {
	t.Parallel()
	const nodeCount, sizeBytes = 32, 100_000
	c := startTreeCluster(t, simulator.Options{Seed: 8, NodeCount: nodeCount})
	first, second := c.buildTree(drawContent(1, sizeBytes)), c.buildTree(drawContent(2, sizeBytes))
	c.uploadTree("n1", first)
	c.deployTree(nodeCount, first)
	c.waitUntilDistributed(first, time.Minute)
	c.resetByteCounts()
	c.uploadTree("n1", second, &furrowv1.ArtifactUse{Stage: "run"})
	withCopy, _ := c.listTreeCopies(second)
	require.Len(t, withCopy, nodeCount)
	require.Less(t, slices.Max(slices.Collect(maps.Values(c.sentBytes))), sizeBytes*nodeCount/2, "%v", c.sentBytes)
}

func TestLargeTreeAndItsTasksGoToTheFewLargeDisks(t *testing.T) {
	t.Parallel()
	const sizeBytes, smallLimit = 3_000_000, 4_000_000
	large := []string{"n1", "n2", "n3"}
	c := startTreeCluster(t, simulator.Options{Seed: 9, NodeCount: 24, EditNode: func(index int, record *controlstate.Node) {
		if index >= len(large) {
			record.DiskLimit = smallLimit
		}
	}})
	for _, host := range c.World.Hosts()[len(large):] {
		host.DiskCapacity = smallLimit * 3 / 4
	}
	tree := c.buildTree(drawContent(9, sizeBytes))
	c.uploadTree("n9", tree)
	for _, name := range excludeNames(c.listOtherNodes(large...), "n9") {
		require.Less(t, c.receivedBytes[name], 500, "%s has received more than queries", name)
	}

	var size artifact.Size
	require.NoError(t, c.Await(func(done func(error)) {
		c.Node("n10").Artifacts.ReplicateForPipeline(tree.hash, treePipelineName, func(reported artifact.Size, err error) {
			size = reported
			done(err)
		})
	}))
	require.Equal(t, artifact.Size{StoredBytes: tree.StoredBytes, UnpackedBytes: sizeBytes}, size)
	c.deployStage(6, &furrowv1.ArtifactSpec{Hash: tree.hash, DiskBytes: size.CountDiskBytes()})
	c.World.RunFor(10 * time.Second)
	for _, task := range c.Node("n1").Control.State().TasksOfPipeline(1) {
		require.Subset(t, large, []string{task.Owner.Name, task.Standby})
	}
}
