package replog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

// reopenWithClaims assigns the task to its owner again, as protocol version 2 does.
func (h *history) reopenWithClaims() *testOwner {
	h.enablesClaims = true
	owner := h.openOn(h.getRecord().Owner.Name, h.getRecord().Standby)
	owner.commitEntries(1, 100)
	owner.waitUntilRepaired(5 * time.Second)
	return owner
}

// startWithClaims returns a log on n0 with the standby n1, and a node that is no replica.
func startWithClaims(t *testing.T) (c *cluster, owner *testOwner, spare string) {
	c, owner = startLog(t, 12, 10)
	owner = owner.history.reopenWithClaims()
	c.RunFor(5 * time.Second)
	owner.commitEntries(3, 100)
	return c, owner, c.listOtherNodes(owner.listReplicas()...)[0]
}

// takeOverOn returns the named claimant once it runs the task.
func (h *history) takeOverOn(claimant, standby string) *testOwner {
	ownerCount := len(h.owners)
	h.claimOn(claimant, standby, true)
	h.waitUntil(time.Second, "the claimant takes over", func() bool { return len(h.owners) > ownerCount && h.owners[ownerCount].isAdopted })
	return h.owners[ownerCount]
}

func TestPreparedTakeoverCommitsOneRoundAfterTheVerdict(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	c.Host("n0").Crash()
	first.history.claimOn("n1", spare, false)
	c.RunFor(2 * testRound)

	verdictTime := c.Now()
	second := first.history.takeOverOn("n1", spare)
	second.appendEntries(1, 100)
	second.waitUntilCommitted(time.Second)
	require.Less(t, c.Now()-verdictTime, testRound+testRoundTrip/2)
	second.requireComplete()

	first.history.assign("n1", spare)
	c.RunFor(time.Second)
	second.waitUntilRepaired(5 * time.Second)
	require.GreaterOrEqual(t, second.log.Ballot(), first.history.getRecord().Epoch)
}

func TestClaimDelaysNoCommitAndIsOutbid(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	h, ballot := owner.history, owner.log.Ballot()
	h.claimOn("n1", spare, false)
	c.RunFor(2 * testRound)
	require.NotZero(t, c.countEntries(spare))

	for end := c.Now() + renewalDelay + sweepInterval + time.Second; c.Now() < end; {
		startTime := c.Now()
		owner.commitEntries(1, 100)
		require.LessOrEqual(t, c.Now()-startTime, testRound+testSyncDelay)
	}
	require.Greater(t, owner.log.Ballot(), ballot+1)
	require.Same(t, owner, h.findOwner())
	require.Zero(t, c.countEntries(spare))
}

func TestOwnerOutbidsAClaimToReplaceAFollower(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	owner.history.claimOn("n1", spare, false)
	c.RunFor(2 * testRound)
	c.failNodes("n1")

	owner.commitEntries(1, 100)
	require.NotContains(t, owner.listReplicas(), "n1")
	require.Same(t, owner, owner.history.findOwner())
}

func TestClaimantRequestsTheAssignmentThatNoVoterHasProposed(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	second := first.history.takeOverOn("n1", spare)
	second.commitEntries(1, 100)

	c.RunFor(2 * renewalDelay)
	require.Same(t, second, first.history.findOwner())
	require.True(t, first.isFenced)
}

func TestEntriesThatCommitAfterTheClaimAreAdopted(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	first.history.claimOn("n1", spare, false)
	c.RunFor(2 * testRound)
	first.commitEntries(2, 100)

	second := first.history.takeOverOn("n1", spare)
	first.history.assign("n1", spare)
	second.commitEntries(1, 100)
	second.requireComplete()
}

func TestOneBallotGoesToOneClaimant(t *testing.T) {
	t.Parallel()
	c, first, _ := startWithClaims(t)
	others := c.listOtherNodes(first.listReplicas()...)
	ownerCount := len(first.history.owners)
	for _, name := range others[:2] {
		first.history.claimOn(name, others[2], true)
	}
	c.RunFor(10 * testRound)

	claimants := slices.DeleteFunc(slices.Clone(first.history.owners[ownerCount:]), func(owner *testOwner) bool { return !owner.isAdopted })
	require.LessOrEqual(t, len(claimants), 1)
}

func TestOwnerEndsWhenItsBidFindsATakeover(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	c.Isolate("n0")
	c.nodes["n0"].control.SetConnected(false)
	second := first.history.takeOverOn("n1", spare)
	c.RunFor(3 * testRound)

	// Only its bid can tell the first owner, which has lost both followers.
	c.Heal()
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		return packet.To != "n0" || message.GetRejection() == nil || message.GetRejection().WitnessFence != 0
	})
	first.log.witnesses.outbidClaim(second.log.Ballot())
	first.log.scheduleAdvance()
	c.waitUntil(time.Second, "the first owner ends", func() bool { return first.isFenced })
}

func TestOwnerOpensANewRangeBeforeItsBallotsRunOut(t *testing.T) {
	t.Parallel()
	c, owner, spare := startWithClaims(t)
	for range controlstate.BallotRange {
		owner.history.claimOn("n1", spare, false)
		c.RunFor(2 * testRound)
		require.True(t, c.nodes["n1"].service.logs[owner.history.task].witnesses.isFenceComplete())
		c.RunFor(renewalDelay + time.Second)
	}
	owner.commitEntries(1, 100)
	require.Same(t, owner, owner.history.findOwner())
}

// startWithClaimsAndSeparateWitnesses returns a log on n0, n1 and n2 whose witnesses are oldWitnesses, and whose owner
// learns of no successor through a replica.
func startWithClaimsAndSeparateWitnesses(t *testing.T) (*cluster, *testOwner) {
	c, owner := startWithSeparateWitnesses(t)
	owner = owner.history.reopenWithClaims()
	c.RunFor(5 * time.Second)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		isReplicaRejection := message.GetRejection() != nil && message.GetRejection().WitnessFence == 0
		return packet.To != "n0" || !isReplicaRejection
	})
	return c, owner
}

func (c *cluster) freezeViews(names ...string) {
	for _, name := range names {
		c.nodes[name].control.SetConnected(false)
	}
}

func TestClaimantCannotCommitThroughReplacedWitnesses(t *testing.T) {
	t.Parallel()
	c, owner := startWithClaimsAndSeparateWitnesses(t)
	h, ownerCount := owner.history, len(owner.history.owners)
	c.freezeViews(append([]string{"n1"}, oldWitnesses...)...)
	c.Block("n0", "n1")
	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(time.Second)
	require.Equal(t, newWitnesses[0], h.getRecord().Witnesses.Members[0].Name)

	// The former witnesses still store a manifest that names n1.
	owner.commitEntries(1, 100)
	h.claimOn("n1", "n3", true)
	c.RunFor(time.Second)
	require.Len(t, h.owners, ownerCount)
}

func TestOwnerCannotLeaveWitnessesThatHaveItsSuccessor(t *testing.T) {
	t.Parallel()
	c, first := startWithClaimsAndSeparateWitnesses(t)
	c.freezeViews("n1")
	c.Block("n1", "n0")
	first.history.takeOverOn("n1", "n3").commitEntries(1, 100)

	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(time.Second)
	require.Equal(t, oldWitnesses[0], first.history.getRecord().Witnesses.Members[0].Name)
	require.True(t, first.isFenced)
}

func TestAssignedClaimantEndsIfAnotherHasTakenOverFromIt(t *testing.T) {
	t.Parallel()
	c, first := startWithClaimsAndSeparateWitnesses(t)
	h := first.history
	c.Host("n0").Crash()
	second := h.takeOverOn("n1", "n3")
	second.commitEntries(1, 100)
	c.freezeViews("n3")
	c.Block("n3", "n1")
	h.takeOverOn("n3", "n7").commitEntries(1, 100)

	h.assign("n1", "n2")
	c.RunFor(5 * testRound)
	h.checkDisks()
	require.True(t, second.isFenced)
}

func TestClaimNeedsEveryOneOfThreeWitnesses(t *testing.T) {
	t.Parallel()
	c, first := startWithClaimsAndSeparateWitnesses(t)
	ownerCount := len(first.history.owners)
	c.Block("n1", oldWitnesses[0])
	first.history.claimOn("n1", "n3", true)
	c.RunFor(time.Second)
	require.Len(t, first.history.owners, ownerCount)
}

func TestReplicasTakeOverFromASilentOwnerWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c, first := startWithClaimsAndSeparateWitnesses(t)
	h := first.history
	c.freezeViews(c.listOtherNodes()...)
	c.RunFor(time.Minute)
	require.Same(t, first, h.owners[len(h.owners)-1])

	for range 3 {
		lost, ownerCount := h.owners[len(h.owners)-1], len(h.owners)
		c.Host(lost.log.env.Self.Name).Crash()
		c.RunFor(5 * time.Second)
		require.Len(t, h.owners, ownerCount+1)
		h.owners[ownerCount].commitEntries(1, 100)
		h.owners[ownerCount].requireComplete()
		c.Host(lost.log.env.Self.Name).Start()
		c.freezeViews(lost.log.env.Self.Name)
	}
}

func TestIsolatedReplicaClaimsNothing(t *testing.T) {
	t.Parallel()
	c, owner := startWithClaimsAndSeparateWitnesses(t)
	ballot := owner.log.Ballot()
	c.freezeViews("n1")
	c.Isolate("n1")
	c.RunFor(time.Minute)
	c.Heal()
	c.RunFor(time.Minute)
	require.Equal(t, ballot, owner.log.Ballot())
	require.False(t, owner.isFenced)
}

func TestClaimantCannotCommitThroughWitnessesThatLostTheEndOfTheRange(t *testing.T) {
	t.Parallel()
	c, first := startWithClaimsAndSeparateWitnesses(t)
	h := first.history
	c.Block("n0", "n1")
	c.Block("n0", oldWitnesses[2])
	c.Block("n1", "n0")
	h.claimOn("n1", "n3", false)
	c.RunFor(2 * testRound)
	rollBack := c.copyDisks(oldWitnesses[:2]...)
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		return message.GetStoreManifest() == nil && (packet.To != "n0" || message.GetRejection() == nil)
	})
	second := h.takeOverOn("n1", "n3")
	c.Block("n1", "n2")
	c.authority.HasQuorum = false
	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(time.Second)
	require.True(t, first.log.witnesses.mayLeaveWitnesses())

	rollBack()
	c.Block("n0", oldWitnesses[0])
	c.Block("n0", oldWitnesses[1])
	c.Intercept = nil
	c.RunFor(3 * time.Second)
	require.False(t, second.isOpen)
}

func TestBidThatArrivesAfterItsManifestEndsNoOwner(t *testing.T) {
	t.Parallel()
	c, owner := startWithClaimsAndSeparateWitnesses(t)
	c.authority.CommitDelay = 10 * testRound
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		isDelayed := packet.To == oldWitnesses[0] && message.GetFenceWitness() != nil
		if isDelayed {
			c.After(3*testRound, func() { c.deliverPacket(packet) })
		}
		return !isDelayed
	})
	c.preferWitnesses("n0", newWitnesses...)
	c.RunFor(2 * time.Second)
	require.False(t, owner.isFenced)
	require.Equal(t, newWitnesses[0], owner.history.getRecord().Witnesses.Members[0].Name)
}
