package epaxos

// Counters counts the protocol events of one node.
type Counters struct {
	// Proposals counts the instances that this node has coordinated, resubmissions included.
	Proposals uint64
	// FastCommits and SlowCommits count those that it committed after one and after two round trips.
	FastCommits, SlowCommits uint64
	// Resubmissions counts the commands that were queued again after an abort or a Reconfigure.
	Resubmissions uint64
	// Executions counts executed instances, and Cycles the executed components of more than one instance.
	Executions, Cycles uint64
	// Retransmissions counts the requests that were sent again to a voter.
	Retransmissions uint64
	// CatchUpCommits counts the missed commits that were learned by comparing progress with another voter.
	CatchUpCommits uint64

	// Recoveries counts the ballots that this node has started for stalled instances.
	Recoveries uint64
	// RecoveryRules counts the rules that those recoveries applied.
	RecoveryRules RecoveryCounters

	// Reconfigurations counts the executed Reconfigure commands.
	Reconfigurations uint64
	// SnapshotDownloads counts the snapshots that were fetched from another node.
	SnapshotDownloads uint64
	// RestartActivations counts the configurations in which this node has voted as a restarted voter.
	RestartActivations uint64
	// AbsenceExceptions counts the times that this node has begun to count quorums without absent voters.
	AbsenceExceptions uint64
}

// RecoveryCounters has one counter for each rule of recovery, in the order in which the rules apply.
type RecoveryCounters struct {
	// FoundCommitted: a voter had committed the instance.
	FoundCommitted uint64
	// FoundAccepted: a voter had accepted a value, which was proposed again.
	FoundAccepted uint64
	// AbortedByCoordinator: the unrestarted coordinator answered without having committed.
	AbortedByCoordinator uint64
	// AbortedByVoteCount: too many voters had cast no fast vote.
	AbortedByVoteCount uint64
	// Validations: the fast path may have succeeded, so the voters were asked for conflicting instances.
	Validations uint64
	// ProposedAfterValidation: there was no conflicting instance.
	ProposedAfterValidation uint64
	// AbortedByCommittedConflict: a conflicting instance had committed without a dependency edge.
	AbortedByCommittedConflict uint64
	// AbortedByConflictCoordinator: a fast quorum would have needed the coordinator of a conflicting instance.
	AbortedByConflictCoordinator uint64
	// Waits: the recovery waited for uncommitted conflicting instances.
	Waits uint64
	// AbortedAfterWait: one of them committed without a dependency edge.
	AbortedAfterWait uint64
	// ProposedAfterWait: all of them committed as Nop or with a dependency edge.
	ProposedAfterWait uint64
	// AbortedByWaitingConflict: the recovery of one of them was waiting too.
	AbortedByWaitingConflict uint64
	// DecidedByLateReply: a reply from outside the first quorum ended the validation or the wait.
	DecidedByLateReply uint64
}
