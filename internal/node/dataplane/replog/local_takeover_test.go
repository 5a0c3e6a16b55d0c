package replog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform/sim"
)

// reachLocalVerdict lets the named node take over from the owner in its own view, without any voter.
func (h *history) reachLocalVerdict(claimant, standby string) {
	node := h.nodes[claimant]
	node.env.Clock.AfterFunc(0, func() {
		if record, found := node.control.State().Task(h.task); found && record.Owner.Name != claimant {
			node.service.TakeOverLog(record, node.control.State().PredictAssignment(record, controlstate.Assign{Owner: node.env.Self, Standby: standby}))
		}
	})
}

func (h *history) takeOverLocally(claimant, standby string) *testOwner {
	ownerCount := len(h.owners)
	h.reachLocalVerdict(claimant, standby)
	h.waitUntil(time.Second, "the claimant takes over", func() bool { return len(h.owners) > ownerCount && h.owners[ownerCount].isAdopted })
	return h.owners[ownerCount]
}

// requireStableSuccessor checks that successor is the last instance, and has become the recorded owner.
func (h *history) requireStableSuccessor(successor *testOwner) {
	h.RunFor(3 * renewalDelay)
	require.True(h.t, h.findOwner() == successor && h.owners[len(h.owners)-1] == successor && !successor.isFenced, "stable-successor")
	successor.commitEntries(1, 100)
}

func TestLocalSuccessorIsAssignedBeforeTheLiveOwnerRenews(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	second := first.history.takeOverLocally("n1", spare)
	first.appendEntries(1, 100) // The rejection ends it.
	second.commitEntries(1, 100)
	require.True(t, first.isFenced)

	c.waitUntil(renewalDelay/2, "the assignment", func() bool { return first.history.getRecord().Owner.Name != "n0" || first.history.findOwner() != first })
	first.history.requireStableSuccessor(second)
	require.Equal(t, spare, first.history.getRecord().Standby)
}

func TestLocalSuccessorLeavesItsAssignmentToAVoterThatHasProposedIt(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	c.Host("n0").Crash()
	second := first.history.takeOverLocally("n1", spare)
	second.commitEntries(1, 100)
	first.history.claimOn("n1", spare, true)
	proposalCount := c.authority.ProposalCount
	c.RunFor(renewalDelay / 2)
	require.Equal(t, proposalCount, c.authority.ProposalCount)
	first.history.requireStableSuccessor(second)
}

func TestClaimantWithoutDurableManifestDoesNotEndItsRival(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	h, rival := first.history, first.listReplicas()[2]
	c.Host("n0").Crash()
	h.claimOn("n1", spare, false)
	c.RunFor(2 * testRound)
	c.interceptMessages(func(packet sim.Packet, _ *replogpb.Message) bool {
		return packet.From.Name != "n1" && packet.To != "n1"
	})
	h.takeOverLocally("n1", spare)
	c.RunFor(2 * testRound)

	second := h.takeOverLocally(rival, spare)
	second.commitEntries(1, 100)
	h.requireStableSuccessor(second)
}

func TestLocalVerdictOnAReplacedOwnerDoesNotEndItsSuccessor(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	h := first.history
	c.authority.HasQuorum = false
	c.Host("n0").Crash()
	second := h.takeOverLocally(first.listReplicas()[2], spare)
	second.commitEntries(1, 100)

	for range 2 { // The first claim only learns the ballot of the successor.
		h.reachLocalVerdict("n1", spare)
		c.RunFor(3 * testRound)
	}
	c.authority.HasQuorum = true
	h.requireStableSuccessor(second)
}

func TestFencedOwnerIsAssignedAgainIfItsLocalSuccessorIsLost(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	h := first.history
	second := h.takeOverLocally("n1", spare)
	first.appendEntries(1, 100)
	second.commitEntries(1, 100)
	c.failNodes("n1")

	c.waitUntil(2*renewalDelay, "the renewal", func() bool { return h.findOwner() != nil && h.findOwner() != first })
	h.findOwner().waitUntilCommitted(5 * time.Second)
	h.findOwner().requireComplete()
}

func TestUnassignedSuccessorKeepsItsBallotAndItsWitnesses(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	h := first.history
	c.authority.HasQuorum = false
	second := h.takeOverLocally("n1", spare)
	second.commitEntries(1, 100)
	c.RunFor(2 * renewalDelay)
	require.Less(t, second.log.Ballot(), second.log.assignedEpoch, "unique-ballot")
	second.log.witnesses.moveTo(slices.Clone(h.getRecord().Witnesses.Members[:5]))
	require.Nil(t, second.log.witnesses.next, "the replacement would close the wrong range")
}

func TestSuccessorWithoutAReplicaGetsTheLastEntriesWithItsClaim(t *testing.T) {
	t.Parallel()
	c, first, successor := startWithClaims(t)
	first.commitEntries(40, suffixBytes/24)
	first.appendEntries(2, 100)
	c.RunFor(testRoundTrip * 3 / 4)
	c.failNodes("n0", "n1")
	c.RunFor(testRound)
	first.history.claimOn(successor, "", false)
	c.RunFor(3 * testRound)

	verdictTime := c.Now()
	second := first.history.takeOverOn(successor, "")
	require.LessOrEqual(t, c.Now()-verdictTime, testRound)
	require.Equal(t, first.log.lastIndex, second.adoptedIndex)
	require.True(t, second.log.isStoredLocally(second.adoptedIndex-20))
	require.False(t, second.log.isStoredLocally(second.adoptedIndex-30))
	second.commitEntries(1, 100)
	second.requireComplete()
}

func TestSuccessorOfALostStandbyNeitherWritesToItNorReadsFromIt(t *testing.T) {
	t.Parallel()
	c, first, successor := startWithClaims(t)
	first.commitEntries(200, 4<<10)
	c.Host("n0").Crash() // No view shows these losses.
	c.Host("n1").Crash()
	c.interceptMessages(func(packet sim.Packet, message *replogpb.Message) bool {
		require.False(t, packet.To == "n1" && (message.GetWrite() != nil || message.GetRead() != nil), "%T", message.Body)
		return true
	})
	second := first.history.takeOverOn(successor, c.listOtherNodes(first.listReplicas()...)[1])
	second.commitEntries(1, 100)
	second.readAll()
}

func TestClaimBelowTheOwnersBallotIsRepeated(t *testing.T) {
	t.Parallel()
	c, first, successor := startWithClaims(t)
	first.log.witnesses.outbidClaim(first.log.Ballot() + 10) // Only replicas learn of this bid.
	first.log.scheduleAdvance()
	c.RunFor(3 * testRound)
	c.failNodes("n0", "n1")
	first.history.claimOn(successor, "", false)
	c.RunFor(3 * testRound)
	claimed := c.nodes[successor].service.logs[first.history.task]
	require.True(t, claimed != nil && claimed.witnesses.isFenceComplete())
}

func TestStandbyProposesItsAssignmentIfTheOwnerHasClosedTheRange(t *testing.T) {
	t.Parallel()
	c, first := startWithClaimsAndSeparateWitnesses(t)
	h := first.history
	c.preferWitnesses("n0", newWitnesses...)
	c.waitUntil(time.Minute, "the closing bid", func() bool { return first.log.Ballot() == first.log.witnesses.getClosingBallot() })
	c.Host("n0").Crash()
	h.reachLocalVerdict("n1", "n3")
	c.waitUntil(time.Second, "the assignment", func() bool { return h.getRecord().Owner.Name == "n1" && h.findOwner() != nil })
	h.findOwner().waitUntilCommitted(time.Second)
	h.findOwner().requireComplete()
}

// enlargeMembership adds minDeferringClusterSize members that are Down.
func (c *cluster) enlargeMembership() {
	for index := range uint64(minDeferringClusterSize) {
		member := ident.Member{Name: fmt.Sprint("absent", index), Disk: index + 1, Incarnation: 1}
		join := controlstate.Join{Node: controlstate.Node{Member: member, JoinCount: 1, Status: controlstate.NodeUp}}
		require.NoError(c.t, errors.Join(c.authority.Apply(join, controlstate.MarkDown{Member: member, JoinCount: 1})...))
	}
}

func TestSuccessorOfAFailedOwnerWaitsForSlowVoters(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	c.Host("n0").Crash()
	c.verdicts["n0"] = true
	second := first.history.takeOverLocally("n1", spare)
	c.enlargeMembership()
	c.RunFor(maxRenewalDelay - time.Second)
	require.Equal(t, "n0", first.history.getRecord().Owner.Name)
	first.history.requireStableSuccessor(second)
}

func TestSuccessorProposesAtOnceWhenTheOwnerTurnsOutToBeAlive(t *testing.T) {
	t.Parallel()
	c, first, spare := startWithClaims(t)
	c.verdicts["n0"] = true
	second := first.history.takeOverLocally("n1", spare)
	first.appendEntries(1, 100) // The rejection ends it.
	c.enlargeMembership()
	c.RunFor(renewalDelay / 2)
	require.Equal(t, "n0", first.history.getRecord().Owner.Name)
	clear(c.verdicts)
	c.nodes["n1"].service.handleHealthChange("n0", detector.Alive)
	first.history.requireStableSuccessor(second)
}
