package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

// setSuspicion makes the verdict on the named node imminent on all others, or ends that.
func (c *cluster) setSuspicion(name string, isSuspected bool) {
	c.suspects[name] = isSuspected
	for _, host := range c.Hosts() {
		if node := c.nodes[host.Name]; host.IsRunning() {
			node.env.Clock.AfterFunc(0, func() { node.service.AnticipateFailure(name) })
		}
	}
}

// testReader is the downstream task of all logs. Its own log is never opened, and it is unplaced unless a test assigns it.
var testReader = ident.NewTaskID(testPipeline, 1, 0)

func (c *cluster) assignReader(owner, standby string) {
	record, _ := c.authority.State().Task(testReader)
	c.apply(controlstate.Assign{Task: testReader, Epoch: record.Epoch, Owner: c.nodes[owner].env.Self, Standby: standby})
}

// startWithReader returns a log on n0 and n1 whose other follower n2 owns its reader. The reader's standby is n3.
func startWithReader(t *testing.T) (*cluster, *testOwner) {
	c := newCluster(t, 1, 12, 1)
	c.assignReader("n2", "n3")
	owner := c.histories[0].openOn("n0", "n1")
	owner.commitEntries(50, 1000)
	c.RunFor(5 * time.Second)
	require.Equal(t, []string{"n0", "n1", "n2"}, owner.listReplicas())
	return c, owner
}

func TestLogCommitsOnTheStandbyOfItsReaderBeforeTheVerdict(t *testing.T) {
	t.Parallel()
	c, owner := startWithReader(t)
	c.Host("n2").Crash()
	owner.appendEntries(1, 100)
	c.setSuspicion("n2", true)
	owner.waitUntilCommitted(testRound + testSyncDelay)

	c.markDown("n2")
	owner.waitUntilRepaired(5 * time.Second)
	require.Equal(t, []string{"n0", "n1", "n3"}, owner.listReplicas())
}

func TestFadeOfAReaderCopiesNoLog(t *testing.T) {
	t.Parallel()
	c, owner := startWithReader(t)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		require.Less(t, message.GetWrite().GetEntries().SizeVT(), 1000, "an old entry is sent to %s", packet.To)
		return packet.To != "n2" || !c.suspects["n2"]
	})
	c.setSuspicion("n2", true)
	c.RunFor(testRound)
	require.Contains(t, owner.listReplicas(), "n2", "an idle log")
	owner.commitEntries(1, 100)
	require.NotContains(t, owner.listReplicas(), "n2")

	c.setSuspicion("n2", false)
	owner.waitUntilRepaired(2 * time.Second)
	c.RunFor(2 * time.Second)
	require.Equal(t, []string{"n0", "n1", "n2"}, owner.listReplicas())
	require.Zero(t, c.countEntries("n3"))
	owner.history.checkDisks()
}
