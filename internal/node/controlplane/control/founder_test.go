package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

func (c *testCluster) inspectQuorum(name string) (status QuorumStatus) {
	c.services[name].InspectQuorum(func(result QuorumStatus) { status = result })
	c.RunFor(quorumTimeout + time.Millisecond)
	return status
}

func TestRolledBackFounderAdmitsNoNode(t *testing.T) {
	t.Parallel()
	for name, joinAddresses := range map[string]struct{ founder, added []string }{
		"all name members":                 {[]string{"n1", "n2"}, []string{"n0", "n1", "n2"}},
		"only the founder names a member":  {[]string{"n1", "n5", "n6"}, []string{"n0"}},
		"only the new nodes name a member": {[]string{"n5", "n6"}, []string{"n0", "n1"}},
		"the founder has none":             {nil, []string{"n0"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			founderAddresses := []string{"n0", "n0", "n0"} // A node ignores its own address.
			c.addNode("n0", founderAddresses...)
			require.NoError(t, c.bootstrap("n0"))
			image := c.Host("n0").CopyDisk()
			for _, name := range nameNodes(1, 5) {
				c.addNode(name, "n0")
			}
			c.waitForConvergence()
			c.setVoters(nameNodes(0, 5)...)

			c.Host("n0").RestoreDisk(image)
			copy(founderAddresses, joinAddresses.founder)
			c.addNode("n5", joinAddresses.added...)
			c.addNode("n6", joinAddresses.added...)
			c.partitionNodes("n0", "n5", "n6")
			c.RunFor(time.Second)
			c.startNodes("n0")
			c.RunFor(time.Minute)
			for _, name := range []string{"n0", "n5", "n6"} {
				require.False(t, c.services[name].IsMember(), name)
				require.Equal(t, errcode.NoQuorum, errcode.Of(c.submit(name, 0, newCreation(1)).err), name)
			}

			c.Heal()
			c.waitForConvergence()
			c.requireSuccess(c.submit("n5", 0, newCreation(1)))
		})
	}
}

func TestRestartedFounderIsConfirmedOnlyWhenItsJoinAddressesAnswer(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	c.addNode("n0", "n1")
	c.addNode("n1", "n0")
	require.NoError(t, c.bootstrap("n0"))
	c.crashNodes("n0", "n1")
	c.startNodes("n0")
	c.RunFor(time.Minute)
	require.Contains(t, c.inspectQuorum("n0").Reason, "furrow cluster bootstrap")
	require.Equal(t, errcode.Unavailable, errcode.Of(c.bootstrap("n0")))

	c.startNodes("n1")
	c.RunFor(time.Minute)
	require.False(t, c.services["n0"].IsMember())
	require.NoError(t, c.bootstrap("n0"))
	c.waitForConvergence()
}

func TestBootstrapConfirmsARestartedFounderWithoutJoinAddresses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1)
	clusterID := c.services["n0"].state.ClusterID()
	c.crashNodes("n0")
	c.startNodes("n0")
	require.Contains(t, c.inspectQuorum("n0").Reason, "furrow cluster bootstrap")

	require.NoError(t, c.bootstrap("n0"))
	c.addNode("n1", "n0")
	c.waitForConvergence()
	require.Equal(t, clusterID, c.services["n1"].state.ClusterID())
	require.Equal(t, errcode.AlreadyExists, errcode.Of(c.bootstrap("n0")))
}

func TestInspectQuorumNamesSilentVoters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 6, 5)
	require.Equal(t, QuorumStatus{HasQuorum: true}, c.inspectQuorum("n5"))
	c.crashNodes("n4")
	require.Equal(t, QuorumStatus{HasQuorum: true, SilentVoters: []string{"n4"}}, c.inspectQuorum("n5"))
	c.crashNodes("n2", "n3")
	expected := QuorumStatus{SilentVoters: nameNodes(2, 5), Reason: "waiting for the voters [n2 n3 n4]; 2 of 5 answer"}
	require.Equal(t, expected, c.inspectQuorum("n5"))
}
