package ownership

import (
	"fmt"
	"testing"

	"furrow.example/furrow/internal/testing/logmodel/explorer"
)

type limits = operationCounts

func newModel(operations limits, d defect) explorer.Model[state] {
	return &model{bounds: bounds{limits: operations}, defect: d}
}

func TestInvariantsHoldInAllStates(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isDeep        bool
		limits        limits
		expectedSteps []string
	}{
		{false, limits{claims: 1, followerChanges: 1, crashes: 1}, []string{stepCommitUnassigned, stepFinishBid, stepClose}},
		{false, limits{claims: 1, ownAssignments: 1}, []string{stepOwnAssignment}},
		{false, limits{witnessChanges: 2, deletions: 3, followerChanges: 1}, []string{stepCommitWitnesses, stepDelete}},
		{true, limits{claims: 1, ownAssignments: 1, witnessChanges: 1}, []string{stepOwnAssignment, stepCommitOnNewWitnesses}},
		{true, limits{claims: 1, assignments: 1, followerChanges: 1}, []string{stepCommitAgainstRecord}},
		{true, limits{claims: 1, ownAssignments: 1, assignments: 1}, []string{stepOwnAssignment, stepCommitAgainstRecord}},
		{true, limits{claims: 1, assignments: 1, crashes: 1}, []string{stepCrash, stepCommitAgainstRecord}},
		{true, limits{claims: 1, witnessChanges: 1, deletions: 3}, []string{stepCommitOnNewWitnesses, stepDelete}},
		{true, limits{assignments: 1, witnessChanges: 1, deletions: 3, followerChanges: 1}, []string{stepCommitOnNewWitnesses}},
		{true, limits{claims: 2, crashes: 1}, []string{stepCommitUnassigned}},
		{true, limits{claims: 2, followerChanges: 1}, []string{stepCommitUnassigned}},
		{true, limits{claims: 2, rollbacks: 1}, []string{stepRollback}},
	} {
		t.Run(fmt.Sprint(test.limits), func(t *testing.T) {
			if t.Parallel(); test.isDeep {
				explorer.SkipUnlessDeep(t)
			}
			explorer.RequireInvariants(t, newModel(test.limits, noDefect), test.expectedSteps...)
		})
	}
}

// With claims in later ranges too, two claims and an assignment exceed the limit of a search.
func TestInvariantsHoldWhileTwoSuccessorsPropose(t *testing.T) {
	t.Parallel()
	explorer.SkipUnlessDeep(t)
	rivals := bounds{limits: limits{claims: 2, ownAssignments: 1}, claimsOnlyInFirstRange: true}
	explorer.RequireInvariants(t, &model{bounds: rivals}, stepRivalAssignment)
}

func TestInvariantsHoldInRandomWalks(t *testing.T) {
	t.Parallel()
	for _, operations := range []limits{
		{claims: 3, ownAssignments: 1, assignments: 1, witnessChanges: 1, deletions: 2, followerChanges: 1},
		{claims: 4, ownAssignments: 2, assignments: 2, witnessChanges: 2, deletions: 6, followerChanges: 2, crashes: 2, rollbacks: 1},
	} {
		t.Run(fmt.Sprint(operations), func(t *testing.T) {
			t.Parallel()
			explorer.RequireInvariantsInWalks(t, &model{bounds: bounds{limits: operations, hasDelayedWrites: true}}, 2000,
				stepCommitUnassigned, stepCommitAgainstRecord, stepCommitOnNewWitnesses, stepOwnAssignment, stepDelayedWrite)
		})
	}
}

func TestSearchFindsEachDefect(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		defect   defect
		limits   limits
		expected string
	}{
		"trust a restarted witness":               {trustRestartedWitness, limits{claims: 1, rollbacks: 1}, recoverability},
		"grant a ballot twice":                    {grantBallotTwice, limits{claims: 2}, uniqueBallot},
		"skip the fence of a replica":             {skipReplicaFence, limits{claims: 1}, recoverability},
		"commit before the manifest is durable":   {commitBeforeManifest, limits{claims: 1}, recoverability},
		"skip the bid for the assigned ballot":    {skipBidForAssignedBallot, limits{claims: 1, ownAssignments: 1, followerChanges: 1}, oneWriter},
		"ignore a successor in a bid":             {ignoreSuccessorInBid, limits{claims: 1}, recoverability},
		"leave witnesses with an open range":      {leaveOpenRange, limits{claims: 1, witnessChanges: 1}, oneWriter},
		"propose witnesses before the copy":       {proposeBeforeCopy, limits{witnessChanges: 1}, recoverability},
		"write to one set during a replacement":   {writeToOneSet, limits{witnessChanges: 1, followerChanges: 1}, recoverability},
		"delete the manifest of a new witness":    {deleteNewManifest, limits{witnessChanges: 1, deletions: 1}, recoverability},
		"treat an own proposal as the assignment": {assumeOwnAssignment, limits{claims: 1, assignments: 1}, uniqueBallot},
		"replace witnesses without an assignment": {replaceWitnessesUnassigned, limits{claims: 1, ownAssignments: 1, witnessChanges: 1}, convergence},
		"propose no assignment":                   {skipOwnProposal, limits{claims: 1}, stableSuccessor},
		"propose before the manifest is durable":  {proposeAtVerdict, limits{claims: 2}, stableSuccessor},
		"renew a fenced owner at once":            {renewAtOnce, limits{claims: 1}, stableSuccessor},
		"assign a claimed task at once":           {assignAtOnce, limits{claims: 1, crashes: 1}, stableSuccessor},
		"never renew a fenced owner":              {skipRenewal, limits{claims: 1, crashes: 1}, convergence},
		"never assign a claimed task":             {leaveTaskToClaims, limits{claims: 1, crashes: 1}, convergence},
		"count a rejection within a batch":        {countRejectionInBatch, limits{claims: 2}, uniqueBallot},
		"skip the epoch check within a batch":     {skipEpochCheckInBatch, limits{assignments: 1, witnessChanges: 1, deletions: 3}, convergence},
		"abandon witnesses after a failed batch":  {abandonAfterFailedBatch, limits{witnessChanges: 1}, convergence},
		"move a task together with its group":     {moveTaskWithItsGroup, limits{}, recoverability},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			explorer.RequireViolation(t, newModel(test.limits, test.defect), newModel(test.limits, noDefect), test.expected)
		})
	}
}
