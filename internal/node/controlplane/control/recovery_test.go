package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func (c *testCluster) forceRecovery(name string, isDryRun bool) (report RecoveryReport, err error) {
	o := &outcome{}
	c.services[name].ForceRecovery(isDryRun, func(result RecoveryReport, err error) {
		report = result
		o.record(nil, err)
	})
	c.waitForOutcome(o)
	return report, o.err
}

func TestForceRecoveryIsRefusedWithQuorumOrWithoutCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 5, 3)
	c.crashNodes("n0")
	_, err := c.forceRecovery("n4", false)
	require.Equal(t, errcode.Conflict, errcode.Of(err))
	c.addNode("n5")
	_, err = c.forceRecovery("n5", false)
	require.Equal(t, errcode.NotFound, errcode.Of(err))
}

func TestForceRecoveryKeepsWhatAnySurvivorStored(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 7, 3)
	c.Isolate("n6")
	id := ident.NewTaskID(1, 0, 0)
	c.mustPropose("n3", newCreation(1), controlstate.Assign{Task: id, Owner: c.services["n3"].env.Self})
	c.RunFor(2 * time.Second)
	c.crashNodes(nameNodes(0, 7)...)
	c.Heal()
	c.startNodes(nameNodes(3, 7)...)

	report, err := c.forceRecovery("n6", true)
	require.NoError(t, err)
	require.Equal(t, nameNodes(3, 7), report.ReachableNodes)
	require.Equal(t, nameNodes(0, 3), report.MissingVoters)
	require.Equal(t, 1, report.PipelineCount)
	require.NotEmpty(t, report.PossibleLosses)
	require.Equal(t, errcode.NoQuorum, errcode.Of(c.submit("n6", 0, newCreation(2)).err), "a dry run changes nothing")

	report, err = c.forceRecovery("n6", false)
	require.NoError(t, err)
	require.Positive(t, report.Generation)
	c.waitForConvergence()
	task, _ := c.services["n4"].state.Task(id)
	require.Equal(t, report.Generation, controlstate.GenerationOf(task.Epoch))
	require.True(t, c.services["n4"].state.IsDown("n0"))
	c.setVoters("n3", "n4", "n5")
	c.requireSuccess(c.submit("n4", 0, newCreation(2)))
}

func TestForceRecoveryFencesOldQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 8, 3)
	id := ident.NewTaskID(1, 0, 0)
	c.mustPropose("n5", newCreation(1), controlstate.Assign{Task: id, Owner: c.services["n5"].env.Self})
	c.partitionNodes("n0", "n1", "n3")
	_, err := c.forceRecovery("n2", false)
	require.NoError(t, err)
	c.mustPropose("n2", newCreation(2))

	// The old generation goes on, and forgets the other side.
	c.setVoters("n0", "n1", "n3")
	c.mustPropose("n0", newCreation(3), controlstate.Assign{Task: id, Epoch: 1, Owner: c.services["n3"].env.Self})
	for _, name := range append(nameNodes(4, 8), "n2") {
		c.removeNode("n0", name)
	}
	c.Heal()
	c.waitForConvergence()
	require.True(t, c.hasPipeline("n0", 2))
	require.False(t, c.hasPipeline("n0", 3))
	require.False(t, c.services["n0"].IsVoter())
	require.Empty(t, c.services["n3"].state.TasksOwnedBy("n3"))
}

func TestForceRecoveryOnBothSidesConverges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 9, 3)
	c.crashNodes(nameNodes(0, 3)...)
	c.partitionNodes(nameNodes(3, 6)...)
	for _, name := range []string{"n3", "n6"} {
		_, err := c.forceRecovery(name, false)
		require.NoError(t, err)
	}
	c.RunFor(10 * time.Second)
	c.Heal()
	c.waitForConvergence()
}
