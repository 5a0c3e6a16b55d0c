package epaxos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
)

// connectOnly delivers only instance messages among the given nodes, and none of the lost kinds.
func (c *cluster) connectOnly(indexes []int, lostKinds ...epaxospb.Kind) {
	c.filterMessages(func(from, to int, envelope *epaxospb.Envelope) bool {
		return slices.Contains(indexes, from) && slices.Contains(indexes, to) &&
			envelope.GetInstance() != nil && !slices.Contains(lostKinds, envelope.GetInstance().GetKind())
	})
}

// proposeAmong has the first of the given nodes write key 0, and runs until that attempt stops at lostKind. It
// suspends all monitors, so that the test decides who recovers.
func (c *cluster) proposeAmong(indexes []int, lostKind epaxospb.Kind) operation {
	for _, node := range c.nodes {
		node.group.replica.monitor.alarm.Reset(2 * time.Second)
	}
	c.connectOnly(indexes, lostKind)
	proposed := c.proposeWrite(indexes[0], 0)
	c.world.RunFor(3 * round)
	return proposed
}

func (c *cluster) beginRecovery(index int, id InstanceID) {
	if r := c.nodes[index].group.replica; r.log.findCommitted(id) == nil {
		r.beginRecovery(r.log.getOrCreate(id))
	}
}

// Nine voters have a majority of 5 and a fast quorum of 7. Voter 0 proposes the target, voter 8 may first propose a
// conflicting command, voter 1 recovers the target, and voter 4 may then recover the conflicting command.
func TestRecoveryRules(t *testing.T) {
	t.Parallel()
	const (
		noKind         = epaxospb.Kind_KIND_UNSPECIFIED
		preAcceptReply = epaxospb.Kind_KIND_PRE_ACCEPT_REPLY
		acceptReply    = epaxospb.Kind_KIND_ACCEPT_REPLY
	)
	target, conflict := InstanceID{0, 1}, InstanceID{8, 1}
	for name, test := range map[string]struct {
		conflictVoters, targetVoters, responders, conflictResponders []int
		conflictLostKind, targetLostKind                             epaxospb.Kind
		recoversConflict, isAborted                                  bool
		expected                                                     RecoveryCounters
	}{
		"committed": {
			targetVoters: []int{0, 2, 3, 4, 5}, targetLostKind: noKind, responders: []int{1, 2},
			expected: RecoveryCounters{FoundCommitted: 1},
		},
		"accepted": {
			targetVoters: []int{0, 2, 3, 4, 5}, targetLostKind: acceptReply, responders: []int{1, 5, 6, 7, 8},
			expected: RecoveryCounters{FoundAccepted: 1},
		},
		"coordinator responds": {
			targetVoters: listRange(0, 9), targetLostKind: preAcceptReply, responders: listRange(0, 5),
			isAborted: true, expected: RecoveryCounters{AbortedByCoordinator: 1},
		},
		"too few fast votes": {
			targetVoters: listRange(0, 3), targetLostKind: preAcceptReply, responders: listRange(1, 6),
			isAborted: true, expected: RecoveryCounters{AbortedByVoteCount: 1},
		},
		"no conflict": {
			targetVoters: listRange(0, 4), targetLostKind: preAcceptReply, responders: listRange(1, 6),
			expected: RecoveryCounters{Validations: 1, ProposedAfterValidation: 1},
		},
		"committed conflict": {
			conflictVoters: []int{8, 4, 5, 6, 7}, conflictLostKind: noKind,
			targetVoters: listRange(0, 4), targetLostKind: preAcceptReply, responders: listRange(1, 6),
			isAborted: true, expected: RecoveryCounters{Validations: 1, AbortedByCommittedConflict: 1},
		},
		"silent coordinator of conflict": {
			conflictVoters: []int{8, 5}, conflictLostKind: preAcceptReply,
			targetVoters: listRange(0, 4), targetLostKind: preAcceptReply, responders: listRange(1, 6),
			isAborted: true, expected: RecoveryCounters{Validations: 1, AbortedByConflictCoordinator: 1},
		},
		"conflict commits during wait": {
			conflictVoters: []int{8, 4, 5, 6, 7}, conflictLostKind: acceptReply, recoversConflict: true,
			targetVoters: listRange(0, 4), targetLostKind: preAcceptReply, responders: []int{1, 2, 3, 4, 8},
			isAborted: true, expected: RecoveryCounters{Validations: 1, Waits: 1, AbortedAfterWait: 1},
		},
		"conflict aborts during wait": {
			conflictVoters: []int{8}, conflictLostKind: preAcceptReply, recoversConflict: true,
			targetVoters: listRange(0, 4), targetLostKind: preAcceptReply, responders: []int{1, 2, 3, 4, 8},
			expected: RecoveryCounters{Validations: 1, Waits: 1, ProposedAfterWait: 1},
		},
		"conflict waits too": {
			conflictVoters: []int{8, 4, 5, 6, 7}, conflictLostKind: preAcceptReply, recoversConflict: true,
			targetVoters: listRange(0, 4), targetLostKind: preAcceptReply, responders: []int{1, 2, 3, 4, 8},
			conflictResponders: []int{1, 4, 5, 6, 7},
			isAborted:          true, expected: RecoveryCounters{Validations: 1, Waits: 1, AbortedByWaitingConflict: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 9, 9)
			if test.conflictVoters != nil {
				c.proposeAmong(test.conflictVoters, test.conflictLostKind)
			}
			c.proposeAmong(test.targetVoters, test.targetLostKind)
			c.connectOnly(test.responders, epaxospb.Kind_KIND_PRE_ACCEPT, preAcceptReply, acceptReply)
			c.beginRecovery(1, target)
			c.world.RunFor(3 * round)
			if test.conflictResponders != nil {
				c.connectOnly(test.conflictResponders)
			}
			if test.recoversConflict {
				c.beginRecovery(4, conflict)
				c.world.RunFor(3 * round)
			}
			c.connectOnly(test.responders, epaxospb.Kind_KIND_PRE_ACCEPT, preAcceptReply)
			log := c.nodes[1].group.replica.log
			c.waitUntil(time.Second, "commit", func() bool { return log.findCommitted(target) != nil })
			require.Equal(t, test.expected, c.nodes[1].group.Counters().RecoveryRules)
			require.Equal(t, test.isAborted, log.findCommitted(target).value.isNop)

			c.healNetwork()
			c.waitForVoters(10*time.Second, listRange(0, 9)...)
			require.Len(t, c.history.executions, int(c.lastOperationID), "aborted commands are resubmitted")
		})
	}
}

func TestDeadCoordinatorBlocksExecutionForFewRounds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, MaxVoters, MaxVoters)
	blocking := c.proposeWrite(1, 0)
	c.world.RunFor(roundTripTime / 2)
	c.hosts[1].Crash()
	latency := c.executeWrite(0, 0)
	t.Logf("latency behind a crashed coordinator: %v", latency)
	require.LessOrEqual(t, latency, 7*round)
	require.True(t, c.history.hasExecuted(blocking))
	require.EqualValues(t, 1, c.sumCounters(func(counters Counters) uint64 { return counters.Recoveries }))
}

// With one variable for the promised and the accepted ballot, voter 0 would report its stale value as the newest.
func TestFaultCase16SuccessiveRecoveries(t *testing.T) {
	t.Parallel()
	c, target := newCluster(t, 1, 3, 3), InstanceID{0, 1}
	for _, node := range c.nodes {
		node.group.replica.quorums.regular = 2 // As if each voter counted another as absent.
	}
	c.proposeAmong([]int{0, 1}, epaxospb.Kind_KIND_ACCEPT)

	c.connectOnly([]int{1, 2}, epaxospb.Kind_KIND_COMMIT)
	c.beginRecovery(1, target)
	c.beginRecovery(0, target)
	c.beginRecovery(0, target)
	c.world.RunFor(3 * round)
	require.True(t, c.nodes[1].group.replica.log.findCommitted(target).value.isNop)

	c.connectOnly([]int{0, 2})
	c.beginRecovery(0, target)
	c.world.RunFor(3 * round)
	require.True(t, c.nodes[0].group.replica.log.findCommitted(target).value.isNop)
}

func TestFaultCase16ConcurrentRecoveries(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			voterCount := []int{3, 5, 9, 15}[seed%4]
			c := newCluster(t, seed, voterCount, voterCount)
			drawVoters := func(minCount int) []int {
				return c.world.Random.Perm(voterCount)[:drawElement(c.world, listRange(minCount, voterCount+1))]
			}
			var instances []InstanceID
			for coordinator := range 2 {
				lostKind := drawElement(c.world, []epaxospb.Kind{epaxospb.Kind_KIND_ACCEPT, epaxospb.Kind_KIND_COMMIT})
				c.proposeAmong(append([]int{coordinator}, drawVoters(1)...), lostKind)
				instances = append(instances, InstanceID{coordinator, 1})
			}
			// No Commit arrives, so each voter that commits has derived the value by itself.
			c.world.Link.Jitter, c.world.Link.Reordering, c.world.Link.Duplication = round, 0.1, 0.1
			for range 30 {
				c.connectOnly(drawVoters(voterCount/2+1), epaxospb.Kind_KIND_COMMIT)
				for _, index := range c.world.Random.Perm(voterCount)[:2] {
					c.beginRecovery(index, drawElement(c.world, instances))
				}
				c.world.RunFor(c.world.DrawDuration(5 * round))
			}
			c.healNetwork()
			c.waitForVoters(30*time.Second, listRange(0, voterCount)...)
			require.Len(t, c.history.executions, 2)
		})
	}
}

func TestEachRecoveryProlongsTheNextInquiry(t *testing.T) {
	t.Parallel()
	measureInquiry := func(recoveryCount int) time.Duration {
		c := newCluster(t, 1, 5, 5)
		c.proposeAmong(listRange(0, 3), epaxospb.Kind_KIND_PRE_ACCEPT_REPLY)
		c.connectOnly([]int{1, 2})
		for range recoveryCount {
			c.beginRecovery(1, InstanceID{0, 1})
			c.world.RunFor(round)
		}
		sendTimes := map[epaxospb.Kind]time.Duration{}
		c.filterMessages(func(from, _ int, envelope *epaxospb.Envelope) bool {
			if from == 2 {
				sendTimes[envelope.GetInstance().GetKind()] = c.world.Now()
			}
			return false
		})
		c.waitUntil(time.Minute, "voter 2 starts a recovery", func() bool { return sendTimes[epaxospb.Kind_KIND_RECOVER] != 0 })
		return sendTimes[epaxospb.Kind_KIND_RECOVER] - sendTimes[epaxospb.Kind_KIND_INQUIRE]
	}
	longest := measureInquiry(maxInquiryDoublings)
	require.InEpsilon(t, longest/2, measureInquiry(maxInquiryDoublings-1), 0.2)
	require.InEpsilon(t, longest, measureInquiry(maxInquiryDoublings+1), 0.2)
}
