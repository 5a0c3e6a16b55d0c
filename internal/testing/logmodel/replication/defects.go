package replication

// A defect omits or weakens one rule.
type defect uint8

const (
	noDefect defect = iota

	// Rules 2 and 3.
	acknowledgeBeforeFsync
	commitOnAnyThree
	commitOnTwo
	commitInLastSegmentOnly
	// awaitOnlyDepartedFollowers is rule 3 as it suffices without a spare.
	awaitOnlyDepartedFollowers
	countRepliesBeforeJoin
	countRejoinedForEarlierSet

	// Rules 4 and 5.
	skipWitnessFence
	skipReplicaFence
	skipAlternateFence
	// adoptAnyOneReplica is step 5.2 as it suffices without a spare.
	adoptAnyOneReplica
	adoptLongestReply
	ignoreReportedTrim
	publishBeforeCopy
	replaceDuringFailover

	// Rules 7 and 8.
	repairWithoutCopy
	releaseAlternate
	releaseOnSentManifest
	releaseOnOldEvidence

	// Rule 10.
	acceptWriteAfterRestart
	trustRestartedReplica
	trustRestartedAlternate
	countLostQuorumAsEmpty

	// Delivery from a follower.
	deliverUnannounced
	deliverByIndex
	deliverWithEarlierManifest
	announceAdoptedEntries
)
