package simulator_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	treePipelineName = "trees"
	// uploaderDelay is the one-way delay between an uploader and its node.
	uploaderDelay = 20 * time.Millisecond
)

var chunkStream = platform.Stream{Space: platform.SpaceChunk}

// treeCluster is a cluster on the real transport. It counts the bytes of the chunk store's messages.
type treeCluster struct {
	*simulator.Cluster
	t                        *testing.T
	sentBytes, receivedBytes map[string]int
	// isDropped, if not nil, selects messages that are lost.
	isDropped func(sim.Packet) bool
	revision  uint64
}

type testTree struct {
	*chunktree.Tree
	content []byte
	hash    string
}

func startTreeCluster(t *testing.T, options simulator.Options) *treeCluster {
	if options.Link == (sim.Link{}) {
		options.Link = newTransportLink()
	}
	cluster, err := simulator.StartCluster(options)
	require.NoError(t, err)
	c := &treeCluster{Cluster: cluster, t: t, sentBytes: map[string]int{}, receivedBytes: map[string]int{}}
	c.World.Intercept = func(packet sim.Packet) bool {
		if packet.Service == platform.ServiceChunk && packet.From.Name != packet.To {
			c.sentBytes[packet.From.Name] += len(packet.Payload)
			c.receivedBytes[packet.To] += len(packet.Payload)
		}
		return c.isDropped == nil || !c.isDropped(packet)
	}
	return c
}

func (c *treeCluster) resetByteCounts() {
	clear(c.sentBytes)
	clear(c.receivedBytes)
}

func drawContent(seed uint64, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(content)
	return content
}

func (c *treeCluster) buildTree(content []byte) *testTree {
	tree, err := chunktree.Build(bytes.NewReader(content), int64(len(content)), &furrowv1.ArchiveAttributes{UnpackedBytes: int64(len(content))})
	require.NoError(c.t, err)
	return &testTree{Tree: tree, content: content, hash: tree.Root.FormatID()}
}

// uploader does what client.UploadChunks does on one node, over a link of World.Link.BytesPerSecond.
type uploader struct {
	cluster *treeCluster
	tree    *testTree
	host    *sim.Host
	member  ident.Member
	request *furrowv1.PollUploadRequest
	// linkFreeTime is when the link will have carried sentBytes.
	linkFreeTime time.Duration
	sentBytes    int
	hasEnded     bool
	err          error
}

func (c *treeCluster) startUpload(name string, tree *testTree, uses ...*furrowv1.ArtifactUse) *uploader {
	u := &uploader{cluster: c, tree: tree, host: c.World.Host(name), member: c.Node(name).Env.Self}
	u.request = &furrowv1.PollUploadRequest{Hash: tree.hash, StoredBytes: tree.StoredBytes, Pipeline: treePipelineName, Uses: uses}
	u.sendPoll()
	return u
}

// callNode runs call on the node after delay, unless the uploader or the node's run has ended.
func (u *uploader) callNode(delay time.Duration, call func()) {
	u.cluster.World.After(delay, func() {
		if !u.hasEnded && u.host.IsRunning() && u.cluster.Node(u.host.Name).Env.Self == u.member {
			u.host.Env().Clock.AfterFunc(0, call)
		}
	})
}

func (u *uploader) sendPoll() {
	u.callNode(uploaderDelay, func() {
		u.cluster.Node(u.host.Name).Artifacts.PollUpload(u.request, func(response *furrowv1.PollUploadResponse, err error) {
			u.cluster.World.After(uploaderDelay, func() { u.handleResponse(response, err) })
		})
	})
}

func (u *uploader) handleResponse(response *furrowv1.PollUploadResponse, err error) {
	if u.hasEnded || err != nil || response.GetIsStored() && len(response.GetPendingNodes()) == 0 {
		u.hasEnded, u.err = true, err
		return
	}
	world := u.cluster.World
	for _, requested := range response.GetRequestedHashes() {
		hash := chunktree.Hash(requested)
		content, err := u.tree.ReadChunk(hash)
		require.NoError(u.cluster.t, err)
		encoded := append([]byte{0}, content...) // Random content does not compress.
		u.sentBytes += len(encoded)
		u.linkFreeTime = max(u.linkFreeTime, world.Now()) + time.Duration(len(encoded))*time.Second/time.Duration(world.Link.BytesPerSecond)
		u.callNode(u.linkFreeTime-world.Now()+uploaderDelay, func() { u.cluster.Node(u.host.Name).Artifacts.SupplyChunk(u.tree.hash, hash, encoded) })
	}
	u.request.Cursor = response.GetCursor()
	u.sendPoll()
}

func (u *uploader) waitUntilEnded() error {
	u.cluster.t.Helper()
	require.True(u.cluster.t, u.cluster.World.RunUntil(10*time.Minute, func() bool { return u.hasEnded }), "the upload has not ended")
	return u.err
}

func (c *treeCluster) uploadTree(name string, tree *testTree, uses ...*furrowv1.ArtifactUse) (sentBytes int) {
	c.t.Helper()
	u := c.startUpload(name, tree, uses...)
	require.NoError(c.t, u.waitUntilEnded())
	return u.sentBytes
}

func (c *treeCluster) fetchTree(name string, tree *testTree) error {
	return c.Await(func(done func(error)) { c.Node(name).Artifacts.Fetch(tree.hash, done) })
}

// deployStage creates or updates the pipeline. The simulator runs only handlers, so this bypasses the rule that artifacts
// require a command.
func (c *treeCluster) deployStage(parallelism uint32, artifacts ...*furrowv1.ArtifactSpec) {
	definition := &furrowv1.PipelineSpec{Name: treePipelineName, Stages: []*furrowv1.StageSpec{{Name: "run", Handler: "identity", Parallelism: parallelism, Artifacts: artifacts}}}
	var operation controlstate.Operation = controlstate.CreatePipeline{ID: 1, Spec: definition}
	if c.revision > 0 {
		operation = controlstate.UpdatePipeline{ID: 1, Revision: c.revision, Spec: definition}
	}
	require.NoError(c.t, c.Execute(c.DrawActiveNode(), operation))
	c.revision++
}

func (c *treeCluster) deployTree(parallelism uint32, tree *testTree) {
	c.deployStage(parallelism, &furrowv1.ArtifactSpec{Hash: tree.hash})
}

// hasTree reports whether the node has fsynced every chunk, and these yield the content.
func (c *treeCluster) hasTree(name string, tree *testTree) bool {
	disk := c.World.Host(name).SyncedDisk()
	reader, err := chunktree.NewReader(tree.Root, func(hash chunktree.Hash) ([]byte, error) {
		encoded, _ := disk.Get(chunkStream, getChunkIndex(hash))
		return chunktree.VerifyChunk(encoded, hash)
	})
	if err != nil {
		return false
	}
	content, err := io.ReadAll(reader)
	return err == nil && bytes.Equal(content, tree.content)
}

func getChunkIndex(hash chunktree.Hash) (index uint64) {
	for _, value := range hash[:8] {
		index = index<<8 | uint64(value)
	}
	return index >> 1
}

// listTreeCopies returns the running nodes that have the tree, and the other running nodes.
func (c *treeCluster) listTreeCopies(tree *testTree) (withCopy, withoutCopy []string) {
	for _, host := range c.World.Hosts() {
		if host.IsRunning() && c.hasTree(host.Name, tree) {
			withCopy = append(withCopy, host.Name)
		} else if host.IsRunning() {
			withoutCopy = append(withoutCopy, host.Name)
		}
	}
	return withCopy, withoutCopy
}

func (c *treeCluster) listHolders(tree *testTree) []string {
	return c.DrawActiveNode().Artifacts.ListHolders(tree.hash, treePipelineName, tree.StoredBytes)
}

func (c *treeCluster) listOtherNodes(names ...string) (others []string) {
	for _, host := range c.World.Hosts() {
		if !slices.Contains(names, host.Name) {
			others = append(others, host.Name)
		}
	}
	return others
}

// listUsers returns the owners and standbys of the pipeline's tasks.
func (c *treeCluster) listUsers() (names []string) {
	for _, task := range c.DrawActiveNode().Control.State().TasksOfPipeline(1) {
		names = append(names, task.Owner.Name, task.Standby, task.SecondStandby)
	}
	slices.Sort(names)
	return excludeNames(slices.Compact(names), "")
}

// waitUntilDistributed returns the time until the holders and the users have the tree.
func (c *treeCluster) waitUntilDistributed(tree *testTree, timeout time.Duration) time.Duration {
	c.t.Helper()
	startTime, hasCopy := c.World.Now(), map[string]bool{}
	for ; ; c.World.RunFor(max(250*time.Millisecond, (c.World.Now()-startTime)/20)) {
		users := c.listUsers()
		missing := slices.DeleteFunc(slices.Concat(users, c.listHolders(tree)), func(name string) bool {
			hasCopy[name] = hasCopy[name] || c.hasTree(name, tree)
			return hasCopy[name]
		})
		if len(users) > 0 && len(missing) == 0 {
			return c.World.Now() - startTime
		}
		require.Less(c.t, c.World.Now()-startTime, timeout, "nodes %v lack the tree", missing)
	}
}
