package simulator_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// artifactCluster is a cluster and one archive.
type artifactCluster struct {
	*simulator.Cluster
	t       *testing.T
	content []byte
	hash    string
}

func startArtifactCluster(t *testing.T, seed uint64, nodeCount int) *artifactCluster {
	return startArtifactClusterWithOptions(t, simulator.Options{Seed: seed, NodeCount: nodeCount})
}

func startArtifactClusterWithOptions(t *testing.T, options simulator.Options) *artifactCluster {
	cluster, err := simulator.StartCluster(options)
	require.NoError(t, err)
	cluster.World.Link.BytesPerSecond = 2_500_000
	content := make([]byte, 1_500_000)
	_, _ = rand.NewChaCha8([32]byte{byte(options.Seed)}).Read(content)
	return &artifactCluster{Cluster: cluster, t: t, content: content, hash: fmt.Sprintf("%x", sha256.Sum256(content))}
}

func (c *artifactCluster) uploadArchive(node string) error {
	return c.Await(func(done func(error)) { c.Node(node).Artifacts.Upload(c.hash, c.content, done) })
}

func (c *artifactCluster) fetchArchive(node string) error {
	return c.Await(func(done func(error)) { c.Node(node).Artifacts.Fetch(c.hash, done) })
}

func (c *artifactCluster) submitPipeline() ident.TaskID {
	require.NoError(c.t, c.uploadArchive("n1"))
	pipeline, err := c.Submit(fmt.Sprintf("{name: coded, stages: [{name: run, command: [./run], artifact: 'sha256:%s'}]}", c.hash))
	require.NoError(c.t, err)
	c.World.RunFor(10 * time.Second)
	return ident.NewTaskID(pipeline.ID, 0, 0)
}

// listCopies returns the running nodes that have fsynced the whole archive, and the other running nodes.
func (c *artifactCluster) listCopies() (withCopy, withoutCopy []string) {
	for _, active := range c.ListActiveNodes() {
		name := active.Env.Self.Name
		disk := c.World.Host(name).SyncedDisk()
		var content []byte
		for _, stream := range disk.ListStreams(platform.SpaceArtifact) {
			for _, index := range disk.ListIndexes(stream)[1:] { // The first record must be the manifest.
				chunk, _ := disk.Get(stream, index)
				content = append(content, chunk...)
			}
		}
		if bytes.Equal(content, c.content) {
			withCopy = append(withCopy, name)
		} else {
			withoutCopy = append(withoutCopy, name)
		}
	}
	return withCopy, withoutCopy
}

func (c *artifactCluster) requireCopies(minCount, maxCount int) []string {
	c.t.Helper()
	names, _ := c.listCopies()
	require.True(c.t, len(names) >= minCount && len(names) <= maxCount, "copies are on %v, expected %d to %d", names, minCount, maxCount)
	return names
}

func TestArtifactUploadIsAcknowledgedAfterThreeFsyncs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := startArtifactCluster(t, seed, 6)
		c.World.Link.Duplication, c.World.Link.Reordering = 0.05, 0.05
		c.World.Intercept = func(packet sim.Packet) bool {
			return packet.Service != platform.ServiceArtifact || !c.World.DrawChance(0.05)
		}
		for _, host := range c.World.Hosts() {
			host.SyncDelay = 400 * time.Millisecond
		}
		c.World.After(c.World.DrawDuration(300*time.Millisecond), c.World.Host("n2").Crash)
		require.NoError(t, c.uploadArchive("n1"), "seed %d", seed)
		c.requireCopies(3, 5)
	}
}

func TestArtifactIsRepairedAndPrefetchedWhileAllNodesAreReplaced(t *testing.T) {
	t.Parallel()
	const nodeCount = 9
	c := startArtifactCluster(t, 1, nodeCount)
	id := c.submitPipeline()
	for _, host := range slices.Clone(c.World.Hosts()) {
		host.Crash()
		c.AddNode()
		c.World.RunFor(20 * time.Second)
		require.Subset(t, c.requireCopies(3, nodeCount), []string{c.GetTask(id).Owner.Name, c.GetTask(id).Standby})
	}
}

func TestArtifactIsRepairedAfterDiskLoss(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 2, 9)
	require.NoError(t, c.uploadArchive("n1"))
	holders := excludeNames(c.requireCopies(3, 4), "n1")
	c.submitPipeline()
	for _, name := range holders {
		host := c.World.Host(name)
		host.Crash()
		host.WipeDisk()
		host.Start()
		c.World.RunFor(20 * time.Second)
		require.Contains(t, c.requireCopies(3, 9), name)
	}
}

func TestArtifactCopiesAreCollectedOnlyWhenUnused(t *testing.T) {
	t.Parallel()
	t.Run("ideal link", func(t *testing.T) { requireCollectionOfUnusedCopies(t, simulator.RadioLink) })
	t.Run("transport", func(t *testing.T) { requireCollectionOfUnusedCopies(t, newTransportLink()) })
}

func requireCollectionOfUnusedCopies(t *testing.T, link sim.Link) {
	c := startArtifactClusterWithOptions(t, simulator.Options{Seed: 3, NodeCount: 9, Link: link})
	id := c.submitPipeline()
	for _, host := range c.World.Hosts() {
		require.NoError(t, c.fetchArchive(host.Name))
	}
	c.World.RunFor(artifact.RetentionPeriod + 2*time.Minute)
	copies, record := c.requireCopies(3, 6), c.GetTask(id)
	require.Subset(t, copies, []string{record.Owner.Name, record.Standby})
	require.LessOrEqual(t, len(excludeNames(copies, record.Owner.Name, record.Standby, record.SecondStandby)), 3, "holders among %v", copies)

	c.World.Intercept = func(packet sim.Packet) bool {
		require.NotEqual(t, platform.ServiceArtifact, packet.Service, "a replicated artifact causes traffic")
		return true
	}
	c.World.RunFor(time.Minute)
	c.World.Intercept = nil

	require.NoError(t, c.Execute(c.Node("n1"), controlstate.DeletePipeline{ID: id.Pipeline()}))
	c.World.RunFor(artifact.RetentionPeriod - time.Minute)
	restarted := c.World.Host(c.requireCopies(len(copies), len(copies))[0])
	restarted.Crash()
	restarted.Start()
	c.World.RunFor(3 * time.Minute)
	for _, host := range c.World.Hosts() {
		require.Empty(t, host.Env().Store.ListStreams(platform.SpaceArtifact), host.Name)
	}
}

func TestArtifactAvoidsFullDisks(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 4, 6)
	for _, host := range c.World.Hosts()[2:] {
		host.DiskCapacity = 1 << 20
	}
	require.Equal(t, errcode.Backpressure, errcode.Of(c.uploadArchive("n3")))
	require.Equal(t, errcode.InsufficientReplicas, errcode.Of(c.uploadArchive("n1")))
	c.World.Host("n4").DiskCapacity = 1 << 30
	require.NoError(t, c.uploadArchive("n1"))
	require.Equal(t, []string{"n1", "n2", "n4"}, c.requireCopies(3, 3))
}

func TestArtifactDownloadRejectsCorruptSources(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 5, 6)
	require.NoError(t, c.uploadArchive("n1"))
	sources, others := c.listCopies()
	replaceFirstChunk := func(name string, chunk []byte) {
		store := c.World.Host(name).Env().Store
		store.Put(store.ListStreams(platform.SpaceArtifact)[0], 1, chunk)
	}
	original := c.Node("n1").Artifacts.ReadChunk(c.hash, 1)
	for _, name := range sources {
		replaceFirstChunk(name, make([]byte, len(original)))
	}
	require.Equal(t, errcode.DataUnavailable, errcode.Of(c.fetchArchive(others[0])))
	require.Empty(t, c.World.Host(others[0]).Env().Store.ListStreams(platform.SpaceArtifact))
	replaceFirstChunk(sources[2], original)
	require.NoError(t, c.fetchArchive(others[0]))
}

func TestReplacedArtifactIsKeptUntilNoTaskNeedsIt(t *testing.T) {
	t.Parallel()
	c := startArtifactCluster(t, 6, 6)
	require.NoError(t, c.uploadArchive("n1"))
	// The simulator runs only handlers, so this spec bypasses the rule that an artifact requires a command.
	newSpec := func(hash string) *furrowv1.PipelineSpec {
		stage := &furrowv1.StageSpec{Name: "run", Handler: "count", Artifact: hash, Parallelism: 1, Constraints: map[string]string{"name": "n6"}}
		return &furrowv1.PipelineSpec{Name: "coded", Stages: []*furrowv1.StageSpec{stage}}
	}
	require.NoError(t, c.Execute(c.Node("n1"), controlstate.CreatePipeline{ID: 1, Spec: newSpec(c.hash)}))
	c.NewProducer(ident.NewTaskID(1, 0, 0), "producer").Publish("key", nil)
	c.World.RunFor(5 * time.Second)

	c.World.Host("n6").Crash()
	require.NoError(t, c.Execute(c.Node("n1"), controlstate.UpdatePipeline{ID: 1, Revision: 1, Spec: newSpec("")}))
	c.World.RunFor(artifact.RetentionPeriod + time.Minute)
	c.requireCopies(3, 5)

	c.World.Host("n6").Start()
	c.World.RunFor(artifact.RetentionPeriod + 2*time.Minute)
	c.requireCopies(0, 0)
}
