package ownership

// A defect omits or weakens one rule.
type defect uint8

const (
	noDefect defect = iota

	// Rules 11 and 13 to 15.
	trustRestartedWitness
	grantBallotTwice
	skipReplicaFence
	commitBeforeManifest
	skipBidForAssignedBallot
	ignoreSuccessorInBid

	// Rules 6 and 9.
	leaveOpenRange
	proposeBeforeCopy
	writeToOneSet
	deleteNewManifest

	// Local verdicts.
	assumeOwnAssignment
	replaceWitnessesUnassigned
	skipOwnProposal
	proposeAtVerdict
	renewAtOnce
	assignAtOnce
	skipRenewal
	leaveTaskToClaims

	// Batches of tasks that share witnesses.
	countRejectionInBatch
	skipEpochCheckInBatch
	abandonAfterFailedBatch
	moveTaskWithItsGroup
)
