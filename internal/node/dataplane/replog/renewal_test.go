package replog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

type proposalCounter struct {
	Control
	proposalCount int
}

func (c *proposalCounter) Propose(id uint64, operations []controlstate.Operation, timeout time.Duration, done func([]error, error)) {
	c.proposalCount++
	c.Control.Propose(id, operations, timeout, done)
}

func TestFencedTasksShareRenewalProposals(t *testing.T) {
	t.Parallel()
	world, authority := sim.NewWorld(1), controltest.NewAuthority()
	var control proposalCounter
	host := world.AddHost("n1", func(env platform.Env) { control.Control = authority.Join(env, controlstate.Node{}) })
	host.Start()
	stages := []*furrowv1.StageSpec{{Name: "copy", Parallelism: 100}}
	authority.Apply(controlstate.CreatePipeline{ID: 1, Spec: &furrowv1.PipelineSpec{Name: "survey", Stages: stages}})
	world.RunFor(time.Second)
	renewer := newEpochRenewer(host.Env(), &control, viewDetector{control: control.Control.(*controltest.Service)})
	authority.HasQuorum = false
	for _, task := range control.State().TasksOfPipeline(1) {
		authority.Apply(controlstate.Assign{Task: task.ID, Owner: host.Env().Self})
		renewer.renewIfUnreplaced(task.ID, 1, false)
		world.RunFor(time.Millisecond)
	}
	world.RunFor(10 * time.Second)
	authority.HasQuorum = true
	world.RunFor(20 * time.Second)

	require.LessOrEqual(t, control.proposalCount, 6)
	require.Len(t, control.State().TasksOwnedBy("n1"), 100)
	for _, task := range control.State().TasksOwnedBy("n1") {
		require.EqualValues(t, 2, task.Epoch)
	}
}

func TestAssignedOwnerThatAClaimHasOvertakenIsRenewedAtOnce(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	h := first.history
	c.failNodes("n0")
	c.Host(spare).Pause()
	h.assign(spare, "n1")
	c.RunFor(testRound)
	h.claimOn("n1", "", false)
	c.RunFor(2 * testRound)
	c.Host(spare).Resume()
	c.waitUntil(renewalDelay/2, "the failover", func() bool { return h.findOwner() != nil && h.findOwner().isAdopted })
	require.True(t, h.owners[len(h.owners)-2].isFenced)
	h.findOwner().commitEntries(1, 100)
}

func TestAssignedClaimantThatARivalHasPassedIsRenewedAtOnce(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	h := first.history
	c.failNodes("n0")
	second := h.takeOverOn("n1", spare)
	second.commitEntries(1, 100)
	h.takeOverOn(first.listReplicas()[2], spare).commitEntries(1, 100)
	h.assign("n1", spare)
	c.waitUntil(renewalDelay/2, "the renewal", func() bool { return h.findOwner() != nil && h.findOwner() != second && h.findOwner().isAdopted })
	h.findOwner().commitEntries(1, 100)
	h.findOwner().requireComplete()
}
