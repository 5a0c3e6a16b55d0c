package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestBootstrapSucceedsOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	require.Equal(t, errcode.AlreadyExists, errcode.Of(c.bootstrap("n0")))

	c.crashNodes("n0", "n1")
	c.Host("n1").WipeDisk()
	c.Isolate("n1")
	c.startNodes("n0", "n1")
	require.Equal(t, errcode.AlreadyExists, errcode.Of(c.bootstrap("n0")), "after a restart")
	require.Equal(t, errcode.Unavailable, errcode.Of(c.bootstrap("n1")), "wiped, with a silent join address")

	c.addNode("n3", "n0")
	require.Equal(t, errcode.AlreadyExists, errcode.Of(c.bootstrap("n3")), "a join peer knows the cluster")
}

func TestConcurrentBootstrapsFoundOneCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	for _, name := range nameNodes(0, 3) {
		c.addNode(name, "n0")
	}
	first, second := c.startBootstrap("n1"), c.startBootstrap("n2")
	require.NoError(t, c.waitForOutcome(first).err)
	require.Equal(t, errcode.Conflict, errcode.Of(c.waitForOutcome(second).err))
	c.waitForConvergence()
}

func TestNodesOfDifferentClustersIgnoreEachOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3)
	c.crashNodes("n0")
	c.Host("n0").WipeDisk()
	c.Isolate("n0")
	c.startNodes("n0")
	require.NoError(t, c.bootstrap("n0"), "n0 has no join address to ask")
	c.Heal()
	c.proposalTimeout += 7 * time.Second // n0 takes no part in the other cluster's consensus, and so is a silent voter there.
	c.mustPropose("n1", newCreation(1))
	c.RunFor(10 * time.Second)
	require.False(t, c.hasPipeline("n0", 1))
	require.Len(t, c.services["n0"].state.Nodes(), 1)
}

func TestNodeThatIsWronglyDownLearnsItWithinOneSecond(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"n4", "n9"} {
		for _, outage := range []time.Duration{0, 130 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(name, "/", outage), func(t *testing.T) {
				c := startCluster(t, 1, 12, 5)
				c.Isolate(name)
				c.markDown("n0", name)
				c.setVoters("n0", "n1", "n2")
				c.RunFor(outage)
				c.Heal()
				c.waitUntil(time.Second, "learning the verdict", func() bool { return !c.services[name].IsMember() })
				c.waitUntil(time.Second, "rejoin", c.services[name].IsMember)
			})
		}
	}
}

func TestDrainSurvivesFalseVerdict(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	c.mustPropose("n3", controlstate.Drain{Member: c.services["n3"].env.Self})
	c.markDown("n0", "n3")
	c.waitForConvergence()
	node, _ := c.services["n0"].state.Node("n3")
	require.Equal(t, controlstate.NodeDraining, node.Status)
	require.EqualValues(t, 2, node.JoinCount)
}

func TestRevokedNodeCannotRejoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 4, 3)
	c.requireSuccess(c.submit("n0", 0, controlstate.Revoke{Name: "n3"}))
	c.crashNodes("n3")
	c.startNodes("n3")
	c.mustPropose("n0", newCreation(1))
	c.RunFor(10 * time.Second)
	require.False(t, c.services["n3"].IsMember())
	require.False(t, c.hasPipeline("n3", 1))
}

func TestClusterOutlivesAllOriginalNodes(t *testing.T) {
	t.Parallel()
	// Two of three voters commit only after the third has been silent for 7 s.
	t.Run("three voters", func(t *testing.T) { replaceAllNodes(t, 3, 7*time.Second+requestTimeout) })
	t.Run("four voters", func(t *testing.T) { replaceAllNodes(t, 4, requestTimeout) })
}

func replaceAllNodes(t *testing.T, voterCount int, proposalTimeout time.Duration) {
	const nodeCount = 5
	c := startCluster(t, 1, nodeCount, voterCount)
	c.proposalTimeout = proposalTimeout
	for index := range 3 * nodeCount {
		names := nameNodes(index, index+nodeCount+1)
		oldest, newest := names[0], names[nodeCount]
		c.addNode(newest, names[nodeCount-1])
		c.waitForConvergence()
		c.crashNodes(oldest)
		c.removeNode(newest, oldest)
		c.setVoters(names[1 : 1+voterCount]...)
		c.requireSuccess(c.submit(newest, 0, newCreation(ident.PipelineID(index+1))))
	}
	c.waitForConvergence()
	state := c.listRunning()[0].state
	require.Len(t, state.Nodes(), nodeCount)
	require.Len(t, state.Pipelines(), 3*nodeCount)
}

func TestClusterRestartsAfterEveryNodeLosesPower(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodeCount, voterCount int }{{3, 1}, {3, 3}, {9, 5}, {30, 15}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, 1, size.nodeCount, size.voterCount)
			for id := ident.PipelineID(1); id <= 2; id++ {
				if size.voterCount < requiredCopyCount {
					c.mustPropose("n2", newCreation(id))
				} else {
					c.requireSuccess(c.submit("n2", 0, newCreation(id)))
				}
				c.crashNodes(nameNodes(0, size.nodeCount)...)
				c.startNodes(nameNodes(0, size.nodeCount)...)
				restartTime := c.Now()
				if size.voterCount == 1 {
					require.NoError(t, c.bootstrap("n0"))
				}
				c.waitForConvergence()
				require.Less(t, c.Now()-restartTime, 3*time.Second)
				require.Len(t, c.services["n1"].state.Pipelines(), int(id))
			}
		})
	}
}
