package simulator_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/artifact"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
)

const faultTreeBytes = 5_000_000

func TestTreeUploadIsAcknowledgedAfterThreeFsyncsWhileAHolderFails(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := startTreeCluster(t, simulator.Options{Seed: seed, NodeCount: 7})
		tree := c.buildTree(drawContent(seed, faultTreeBytes))
		holders := c.listHolders(tree)
		for _, host := range c.World.Hosts() {
			host.SyncDelay = 100 * time.Millisecond
		}
		c.World.After(c.World.DrawDuration(2*time.Second), c.World.Host(holders[seed%3]).Crash)
		c.uploadTree(c.listOtherNodes(holders...)[0], tree)
		withCopy, _ := c.listTreeCopies(tree)
		require.Len(t, withCopy, 3, "seed %d", seed)
	}
}

func TestInterruptedUploadResumesOnAnotherNodeAfterAllHaveRestarted(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 1, NodeCount: 6})
	tree := c.buildTree(drawContent(1, modelBytes))
	others := c.listOtherNodes(c.listHolders(tree)...)
	interrupted := c.startUpload(others[0], tree)
	require.True(t, c.World.RunUntil(time.Minute, func() bool { return interrupted.sentBytes > modelBytes*3/4 }))
	interrupted.hasEnded = true
	c.World.RunFor(artifact.RetentionPeriod + time.Minute)
	for _, host := range c.World.Hosts() {
		host.Crash()
		host.Start()
	}
	require.NoError(t, c.WaitUntilHealthy())
	c.World.RunFor(2 * time.Minute)
	require.Less(t, c.uploadTree(others[1], tree), modelBytes/2)
	withCopy, _ := c.listTreeCopies(tree)
	require.Len(t, withCopy, 3)
}

func TestDownloadResumesAfterARestartAndTheLossOfItsSource(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 2, NodeCount: 7})
	tree := c.buildTree(drawContent(2, modelBytes))
	c.uploadTree("n1", tree)
	host := c.World.Host(c.listOtherNodes(c.listHolders(tree)...)[0])
	c.resetByteCounts()
	c.Node(host.Name).Artifacts.Fetch(tree.hash, func(error) {})
	require.True(t, c.World.RunUntil(time.Minute, func() bool { return c.receivedBytes[host.Name] > modelBytes/2 }))
	host.Crash()
	host.Start()
	require.NoError(t, c.WaitUntilHealthy())

	clear(c.sentBytes)
	c.World.After(time.Second, func() {
		c.World.Host(slices.MaxFunc(c.listOtherNodes(), func(a, b string) int { return c.sentBytes[a] - c.sentBytes[b] })).Crash()
	})
	require.NoError(t, c.fetchTree(host.Name, tree))
	c.World.RunFor(time.Second)
	require.True(t, c.hasTree(host.Name, tree))
	require.Less(t, c.receivedBytes[host.Name], modelBytes*4/3)
}

func TestDamagedChunksAreFetchedAgainEvenIfNoCopyIsWhole(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 3, NodeCount: 3})
	tree := c.buildTree(drawContent(3, faultTreeBytes))
	c.uploadTree("n1", tree)
	c.deployTree(1, tree)
	c.World.RunFor(5 * time.Second)
	c.resetByteCounts()
	indexes := c.World.Host("n1").SyncedDisk().ListIndexes(chunkStream)
	c.World.Host("n1").DamageRecord(chunkStream, getChunkIndex(tree.Root), time.Second)
	c.World.Host("n2").DamageRecord(c.World.Host("n2").SyncedDisk().ListStreams(platform.SpaceArtifact)[0], 0, time.Second)
	for hostIndex, host := range c.World.Hosts() {
		for _, index := range indexes[3*hostIndex:][:3] {
			host.DamageRecord(chunkStream, index, time.Second)
		}
	}
	c.World.RunFor(3 * time.Minute)
	withCopy, _ := c.listTreeCopies(tree)
	require.Len(t, withCopy, 3)
	for name, byteCount := range c.receivedBytes {
		require.Less(t, byteCount, 600_000, name)
	}
	c.World.Host("n2").Crash()
	c.World.Host("n2").Start()
	c.World.RunFor(3 * time.Minute)
	require.Len(t, c.World.Host("n2").SyncedDisk().ListStreams(platform.SpaceArtifact), 1)
}

func TestDownloadRejectsChunksThatDoNotMatchTheirHash(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 4, NodeCount: 6})
	tree := c.buildTree(drawContent(4, 1_500_000))
	c.uploadTree("n1", tree)
	sources, others := c.listTreeCopies(tree)
	index := c.World.Host(sources[0]).SyncedDisk().ListIndexes(chunkStream)[5]
	original, _ := c.World.Host(sources[0]).SyncedDisk().Get(chunkStream, index)
	require.Greater(t, len(original), 10_000, "the chunk is part of the index")
	for _, name := range sources {
		c.World.Host(name).Env().Store.Put(chunkStream, index, make([]byte, len(original)))
	}
	require.Equal(t, errcode.DataUnavailable, errcode.Of(c.fetchTree(others[0], tree)))
	c.World.Host(sources[2]).Env().Store.Put(chunkStream, index, original)
	require.NoError(t, c.fetchTree(others[0], tree))
	c.World.RunFor(time.Second)
	require.True(t, c.hasTree(others[0], tree))
}

func TestTreeAvoidsFullDisksWithoutFillingThem(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 5, NodeCount: 6})
	tree := c.buildTree(drawContent(5, faultTreeBytes))
	for _, host := range c.World.Hosts()[2:] {
		host.DiskCapacity = faultTreeBytes
	}
	err := c.startUpload("n3", tree).waitUntilEnded()
	require.Equal(t, errcode.InsufficientReplicas, errcode.Of(err))
	require.ErrorContains(t, err, "4 have no space for its 4.8 MiB")
	require.Equal(t, errcode.Backpressure, errcode.Of(c.fetchTree("n5", tree)))
	for _, host := range c.World.Hosts()[2:] {
		require.Less(t, c.receivedBytes[host.Name]-c.sentBytes[host.Name], 50_000, host.Name)
	}

	c.World.Host("n4").DiskCapacity = 1 << 30
	require.Less(t, c.uploadTree("n3", tree), 50_000)
	c.deployTree(1, tree)
	c.World.RunFor(time.Minute)
	withCopy, _ := c.listTreeCopies(tree)
	require.Equal(t, []string{"n1", "n2", "n4"}, withCopy)
	c.resetByteCounts()
	c.World.RunFor(2 * time.Minute)
	require.Empty(t, c.sentBytes, "a full node repeats its download")
}

func TestAbandonedUploadYieldsItsSpace(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 6, NodeCount: 3})
	for _, host := range c.World.Hosts() {
		host.DiskCapacity = faultTreeBytes * 3 / 2
	}
	abandoned := c.startUpload("n1", c.buildTree(drawContent(1, faultTreeBytes)))
	require.True(t, c.World.RunUntil(time.Minute, func() bool { return abandoned.sentBytes > faultTreeBytes*9/10 }))
	abandoned.hasEnded = true
	c.World.RunFor(time.Minute)
	c.uploadTree("n2", c.buildTree(drawContent(2, faultTreeBytes)))
}

func TestCollectionKeepsTheChunksThatAnotherTreeShares(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 7, NodeCount: 4})
	shared := drawContent(1, 1_000_000)
	first, second := c.buildTree(slices.Concat(shared, drawContent(2, 1_000_000))), c.buildTree(slices.Concat(drawContent(3, 1_000_000), shared))
	c.uploadTree("n1", first)
	c.deployTree(1, first)
	c.uploadTree("n1", second)
	c.deployTree(1, second)
	c.waitUntilDistributed(second, time.Minute)
	c.resetByteCounts()
	c.World.RunFor(artifact.RetentionPeriod + 2*time.Minute)
	require.Empty(t, c.sentBytes)
	for _, name := range c.listHolders(second) {
		require.True(t, c.hasTree(name, second), name)
		require.Less(t, c.World.Host(name).Env().Store.Usage().LiveBytes, int64(2_200_000), name)
	}

	require.NoError(t, c.Execute(c.Node("n1"), controlstate.DeletePipeline{ID: 1}))
	c.World.RunFor(artifact.RetentionPeriod + 2*time.Minute)
	for _, host := range c.World.Hosts() {
		require.Empty(t, slices.Concat(host.SyncedDisk().ListStreams(platform.SpaceChunk), host.SyncedDisk().ListStreams(platform.SpaceArtifact)), host.Name)
	}
}

func TestDrainingHolderIsNeededUntilThreeOthersHaveItsTree(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 8, NodeCount: 3})
	tree := c.buildTree(drawContent(8, faultTreeBytes))
	c.uploadTree("n1", tree)
	c.deployTree(1, tree)
	require.NoError(t, c.Execute(c.Node("n2"), controlstate.Drain{Member: c.Node("n1").Env.Self}))
	c.World.RunFor(5 * time.Second)
	c.AddNode()
	require.True(t, c.World.RunUntil(time.Minute, func() bool { return !c.Node("n1").Artifacts.HasNeededCopy() }))
	withCopy, _ := c.listTreeCopies(tree)
	require.Len(t, withCopy, 4)
}

func TestTreeIsReplicatedAgainAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 9, NodeCount: 9})
	tree := c.buildTree(drawContent(9, 2_000_000))
	c.uploadTree("n1", tree)
	c.deployTree(1, tree)
	c.waitUntilDistributed(tree, time.Minute)
	withCopy, withoutCopy := c.listTreeCopies(tree)
	survivors := []string{withoutCopy[0], withoutCopy[1], withCopy[0]}
	recovery := &chain{Cluster: c.Cluster, t: t}
	recovery.crashNodes(c.listOtherNodes(survivors...)...)
	recovery.forceRecovery()
	c.World.RunFor(time.Minute)
	withCopy, _ = c.listTreeCopies(tree)
	require.ElementsMatch(t, survivors, withCopy)
}

func TestTreeReachesAllUsersUnderRandomFaults(t *testing.T) {
	t.Parallel()
	checkTreeUnderRandomFaults(t, func(c *treeCluster, tree *testTree) []string {
		c.uploadTree("n1", tree)
		return c.listHolders(tree)[1:]
	})
}

func TestTreeReachesAllUsersUnderRandomFaultsAfterARestartDuringItsUpload(t *testing.T) {
	t.Parallel()
	checkTreeUnderRandomFaults(t, func(c *treeCluster, tree *testTree) []string {
		restarted := c.World.Hosts()[1+c.World.Random.IntN(8)]
		c.World.After(c.World.DrawDuration(2*time.Second), func() {
			restarted.Crash()
			c.World.After(c.World.DrawDuration(2*time.Second), restarted.Start)
		})
		c.uploadTree("n1", tree)
		c.World.RunFor(4 * time.Second)
		withCopy, _ := c.listTreeCopies(tree)
		require.GreaterOrEqual(c.t, len(withCopy), 3)
		return withCopy[:2]
	})
}

// The faults leave the two disks that uploadTree returns alone, which is what the guarantee requires.
func checkTreeUnderRandomFaults(t *testing.T, uploadTree func(*treeCluster, *testTree) (keptDisks []string)) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startTreeCluster(t, simulator.Options{Seed: seed, NodeCount: 9})
			tree, random := c.buildTree(drawContent(seed, 4_000_000)), c.World.Random
			c.isDropped = func(packet sim.Packet) bool {
				return (packet.Service == platform.ServiceChunk || packet.Service == platform.ServiceArtifact) && c.World.DrawChance(0.03)
			}
			keptDisks := uploadTree(c, tree)
			c.deployTree(6, tree)
			for range 12 {
				host := c.World.Hosts()[random.IntN(9)]
				switch fault := random.IntN(5); {
				case fault == 0:
					c.World.Isolate(host.Name)
				case fault == 1:
					host.Pause()
				case fault == 2:
					if indexes := host.SyncedDisk().ListIndexes(chunkStream); len(indexes) > 0 {
						host.DamageRecord(chunkStream, indexes[random.IntN(len(indexes))], time.Second)
					}
				case fault == 3 || slices.Contains(keptDisks, host.Name):
					host.Crash()
				default:
					host.Crash()
					host.WipeDisk()
				}
				c.World.RunFor(c.World.DrawDuration(1500 * time.Millisecond))
				if c.World.Rejoin(host.Name); host.IsPaused() {
					host.Resume()
				} else if !host.IsRunning() {
					host.Start()
				}
			}
			c.World.RunFor(time.Minute)
			c.waitUntilDistributed(tree, 2*time.Minute)
		})
	}
}

func TestLargeTreeWaitsForItsHolderToReturn(t *testing.T) {
	t.Parallel()
	c := startTreeCluster(t, simulator.Options{Seed: 10, NodeCount: 18})
	tree := c.buildTree(drawContent(10, modelBytes))
	c.uploadTree("n1", tree)
	c.deployTree(1, tree)
	c.waitUntilDistributed(tree, time.Minute)
	c.World.RunFor(5 * time.Second)
	holder := c.World.Host(excludeNames(c.listHolders(tree), c.listUsers()...)[0])
	c.resetByteCounts()
	holder.Crash()
	c.World.RunFor(20 * time.Second)
	holder.Start()
	c.World.RunFor(2 * time.Minute)
	require.Empty(t, c.sentBytes)

	holder.Crash()
	c.World.RunFor(5 * time.Second)
	c.waitUntilDistributed(tree, 2*time.Minute)
	require.NotEmpty(t, c.sentBytes)
}

func TestNewHolderOfAnUploadCatchesUpFromTheOthers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		c := startTreeCluster(t, simulator.Options{Seed: seed, NodeCount: 6})
		tree := c.buildTree(drawContent(seed, modelBytes))
		holders := c.listHolders(tree)
		interrupted := c.startUpload(holders[0], tree)
		require.True(t, c.World.RunUntil(time.Minute, func() bool { return interrupted.sentBytes > modelBytes*7/8 }))
		c.World.Host(holders[0]).Crash()
		c.World.RunFor(2 * time.Second)
		// The replacement is the head of the chain, with or without a relay.
		name := excludeNames(c.listHolders(tree), holders...)[0]
		if seed > 0 {
			name = c.listOtherNodes(append(holders, name)...)[0]
		}
		require.Less(t, c.uploadTree(name, tree), modelBytes/2, "seed %d", seed)
	}
}
