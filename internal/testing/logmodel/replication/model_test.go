package replication

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/assert"

	"furrow.example/furrow/internal/testing/logmodel/explorer"
)

type limits = operationCounts

func newBounds(rule commitRule, nodeCount, entryCount uint8, operations limits) bounds {
	return bounds{rule: rule, nodeCount: nodeCount, entryCount: entryCount, limits: operations}
}

func addDelivery(b bounds) bounds {
	b.hasFollowerDelivery = true
	return b
}

func endAtAdoption(b bounds) bounds {
	b.endsAtAdoption = true
	return b
}

func formatBounds(b bounds) string {
	rule := [...]string{withoutSpare: "without spare", withSpare: "with spare", withEither: "with either"}[b.rule]
	return fmt.Sprintf("%s,%d nodes,%d entries,%v,delivery %t,ends %t", rule, b.nodeCount, b.entryCount, b.limits, b.hasFollowerDelivery, b.endsAtAdoption)
}

func TestInvariantsHoldInAllStates(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isDeep        bool
		bounds        bounds
		expectedSteps []string
	}{
		{false, newBounds(withoutSpare, 4, 1, limits{takeovers: 1, followerChanges: 1}), []string{stepCommitBeforeManifest, stepCommitAfterTakeover, stepRelease}},
		{false, endAtAdoption(newBounds(withoutSpare, 3, 1, limits{takeovers: 1, powerLosses: 1, rollbacks: 2})), []string{stepAdoptFromRestarted}},
		{false, newBounds(withSpare, 4, 1, limits{takeovers: 1}), []string{stepAdopt, stepAdoptFromAlternates, stepCommitAfterTakeover}},
		{false, newBounds(withSpare, 5, 1, limits{followerChanges: 1, repairs: 1}), []string{stepRepair, stepRelease, stepCommitBeforeManifest}},
		{false, endAtAdoption(newBounds(withEither, 4, 1, limits{takeovers: 1, followerChanges: 1})), []string{stepAdoptFromAlternates}},
		{false, addDelivery(newBounds(withoutSpare, 3, 1, limits{takeovers: 1})), []string{stepAnnounce}},
		{true, newBounds(withoutSpare, 3, 1, limits{takeovers: 2, followerChanges: 1}), []string{stepCommitByThirdOwner}},
		{true, endAtAdoption(newBounds(withoutSpare, 4, 1, limits{takeovers: 1, followerChanges: 1, repairs: 1, rollbacks: 1})), []string{stepRepair}},
		{true, newBounds(withoutSpare, 4, 1, limits{takeovers: 1, followerChanges: 2}), []string{stepCommitBeforeManifest, stepCommitAfterTakeover, stepRelease}},
		{true, endAtAdoption(newBounds(withSpare, 4, 2, limits{takeovers: 1, trims: 2})), []string{stepTrim, stepAdoptFromAlternates}},
		{true, endAtAdoption(newBounds(withSpare, 4, 2, limits{takeovers: 1, rollbacks: 1, diskLosses: 1})), []string{stepAdoptFromAlternates}},
		{true, endAtAdoption(newBounds(withSpare, 4, 2, limits{takeovers: 1, followerChanges: 1})), []string{stepCommitBeforeManifest, stepAdoptFromAlternates}},
		{true, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 2, rollbacks: 1})), []string{stepAdoptFromAlternates}},
		{true, newBounds(withSpare, 4, 1, limits{takeovers: 1, powerLosses: 1}), []string{stepBuffer}},
		{true, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 1, powerLosses: 2, rollbacks: 2})), []string{stepAdoptFromRestarted}},
		{true, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 1, powerLosses: 2, rollbacks: 1, diskLosses: 1})), []string{stepAdoptFromRestarted}},
		{true, endAtAdoption(newBounds(withSpare, 5, 1, limits{takeovers: 1, followerChanges: 1, repairs: 1})), []string{stepRepair, stepRelease}},
		{true, endAtAdoption(newBounds(withSpare, 5, 1, limits{takeovers: 1, followerChanges: 1, rollbacks: 1})), []string{stepCommitBeforeManifest}},
		{true, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 1, followerChanges: 2})), []string{stepCommitBeforeManifest}},
		{true, newBounds(withEither, 4, 1, limits{takeovers: 1, followerChanges: 1}), []string{stepAdoptFromAlternates}},
		{true, endAtAdoption(newBounds(withEither, 4, 1, limits{takeovers: 2})), []string{stepAdoptFromAlternates}},
		{true, addDelivery(newBounds(withSpare, 4, 1, limits{takeovers: 1, rollbacks: 1})), []string{stepAnnounce}},
	} {
		t.Run(formatBounds(test.bounds), func(t *testing.T) {
			if t.Parallel(); test.isDeep {
				explorer.SkipUnlessDeep(t)
			}
			explorer.RequireInvariants(t, newModel(test.bounds, noDefect), test.expectedSteps...)
		})
	}
}

func TestInvariantsHoldInRandomWalks(t *testing.T) {
	t.Parallel()
	for _, rule := range []commitRule{withoutSpare, withSpare, withEither} {
		for rollbackCount := range uint8(3) {
			b := addDelivery(newBounds(rule, 5, 3, limits{
				takeovers: 2, followerChanges: 2, repairs: 1, trims: 2, powerLosses: 2, rollbacks: rollbackCount, diskLosses: 2 - rollbackCount,
			}))
			t.Run(formatBounds(b), func(t *testing.T) {
				t.Parallel()
				explorer.RequireInvariantsInWalks(t, newModel(b, noDefect), 500,
					stepCommit, stepCommitByThirdOwner, stepAdoptFromRestarted, stepTrim, stepRelease, stepAnnounce)
			})
		}
	}
}

func TestSearchFindsEachDefect(t *testing.T) {
	t.Parallel()
	takeover := newBounds(withSpare, 4, 1, limits{takeovers: 1})
	replacement := newBounds(withSpare, 5, 1, limits{followerChanges: 1})
	delivery := addDelivery(newBounds(withoutSpare, 3, 1, limits{takeovers: 1}))
	for name, test := range map[string]struct {
		defect   defect
		bounds   bounds
		expected string
	}{
		"acknowledge before the fsync":        {acknowledgeBeforeFsync, newBounds(withSpare, 4, 1, limits{powerLosses: 1}), threeCopies},
		"commit without the standby":          {commitOnAnyThree, takeover, recoverability},
		"commit on the owner and the standby": {commitOnTwo, takeover, threeCopies},
		"commit in the last segment only":     {commitInLastSegmentOnly, replacement, recoverability},
		"await only departed followers":       {awaitOnlyDepartedFollowers, replacement, recoverability},
		"use a spare before it is durable":    {awaitOnlyDepartedFollowers, newBounds(withEither, 4, 1, limits{followerChanges: 1}), recoverability},
		"count replies from before a join":    {countRepliesBeforeJoin, newBounds(withoutSpare, 4, 1, limits{followerChanges: 2}), recoverability},
		"count a rejoined node for its earlier set": {
			countRejoinedForEarlierSet, newBounds(withoutSpare, 3, 1, limits{takeovers: 1, followerChanges: 1, powerLosses: 1}), noLoss,
		},
		"skip the fence of the witnesses":     {skipWitnessFence, newBounds(withoutSpare, 4, 1, limits{takeovers: 1, followerChanges: 1}), noLoss},
		"skip the fence of a replica":         {skipReplicaFence, takeover, noLoss},
		"read the spare without a fence":      {skipAlternateFence, takeover, noLoss},
		"adopt any one replica":               {adoptAnyOneReplica, takeover, noLoss},
		"adopt the longest reply":             {adoptLongestReply, endAtAdoption(newBounds(withSpare, 4, 2, limits{takeovers: 1})), noLoss},
		"ignore a reported trim":              {ignoreReportedTrim, newBounds(withSpare, 4, 1, limits{takeovers: 1, trims: 1}), noLoss},
		"publish before the copy":             {publishBeforeCopy, takeover, threeCopies},
		"replace followers during a failover": {replaceDuringFailover, newBounds(withoutSpare, 4, 1, limits{takeovers: 1, followerChanges: 1}), recoverability},
		"repair without a copy":               {repairWithoutCopy, newBounds(withSpare, 5, 1, limits{followerChanges: 1, repairs: 1}), recoverability},
		"release the spare":                   {releaseAlternate, replacement, threeCopies},
		"release on a sent manifest":          {releaseOnSentManifest, replacement, recoverability},
		"release on old evidence":             {releaseOnOldEvidence, replacement, recoverability},
		"accept a write after a restart":      {acceptWriteAfterRestart, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 1, powerLosses: 1})), noLoss},
		"trust a restarted replica":           {trustRestartedReplica, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 1, rollbacks: 1})), noLoss},
		"trust a restarted spare":             {trustRestartedAlternate, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 1, rollbacks: 1})), noLoss},
		"count three lost replicas as empty":  {countLostQuorumAsEmpty, endAtAdoption(newBounds(withSpare, 4, 1, limits{takeovers: 1, diskLosses: 3})), noLoss},
		"deliver an unannounced entry":        {deliverUnannounced, delivery, committedDelivery},
		"deliver by index":                    {deliverByIndex, delivery, committedDelivery},
		"deliver with an earlier manifest":    {deliverWithEarlierManifest, delivery, committedDelivery},
		"announce adopted entries":            {announceAdoptedEntries, delivery, committedDelivery},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			explorer.RequireViolation(t, newModel(test.bounds, test.defect), newModel(test.bounds, noDefect), test.expected)
		})
	}
}

func TestFailoverNeedsTheOwnerOrTheStandbyOrBothOthers(t *testing.T) {
	t.Parallel()
	const ownerNode, standbyNode = 0, 1
	m := &model{bounds: newBounds(withSpare, 4, 1, limits{takeovers: 1})}
	for reachable := range buildPrefix(m.nodeCount) + 1 {
		s := m.NewInitialState()
		s.fenceWitnesses(0)
		for node := range m.nodeCount {
			if reachable.contains(node) {
				m.fenceReplica(&s, 1, node)
			}
		}
		_, isKnown := m.findRequiredCount(&s, 1, 0)
		expected := reachable.contains(ownerNode) || reachable.contains(standbyNode) || bits.OnesCount8(uint8(reachable)) >= 2
		assert.Equal(t, expected, isKnown, "reachable nodes %04b", reachable)
	}
}
