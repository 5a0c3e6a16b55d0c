package defects

const randomTrials = "TestPromisesHoldUnderRandomFaults"

var catalog = []defect{
	{
		name:     "P1 acknowledge on two replicas",
		file:     "internal/replog/replication.go",
		original: "range l.followers {\n\t\tindex = min(index, l.findEnd(f.held))",
		mutated:  "range l.followers[:1] {\n\t\tindex = min(index, l.findEnd(f.held))",
		check:    check{"internal/simulator", randomTrials, "P1: message .* was acknowledged with 2 synced copies"},
	},
	{
		name:     "P1 acknowledge before fsync",
		file:     "internal/replog/server.go",
		original: "s.env.Store.Sync(func() { s.sendReply(origin, class, reply) })",
		mutated:  "s.sendReply(origin, class, reply); s.env.Store.Sync(func() {})",
		check:    check{"internal/simulator", randomTrials, "P1: message .* was acknowledged with [12] synced copies"},
	},
	{
		name:     "P2 trim before the consumer's checkpoint",
		file:     "internal/proxy/retention.go",
		original: "min(o.checkpointIndex, o.findRetainIndex())",
		mutated:  "o.checkpointIndex",
		check:    check{"internal/simulator", randomTrials, "has trimmed the inputs"},
	},
	{
		name:     "P2 no deduplication of publishes",
		file:     "internal/runner/publishes.go",
		original: "range publish.Messages[duplicateCount:]",
		mutated:  "range publish.Messages[min(duplicateCount, 0):]",
		check:    check{"internal/simulator", randomTrials, "has accepted outputs .* for input"},
	},
	{
		name:     "P3 restart upstream tasks",
		file:     "internal/runner/service.go",
		original: "\t\ts.reconcileTask(id)\n",
		mutated: `s.reconcileTask(id)
			for _, upstream := range s.control.State().UpstreamTasks(id) {
				if task := s.tasks[upstream]; task != nil { task.supervisor.stop() }
			}
		`,
		check: check{"internal/simulator", randomTrials, "P3: task .* was restarted within epoch"},
	},
	{
		name:     "P4 skip the replica fence",
		file:     "internal/replog/replica/replica.go",
		original: "if version.Epoch < r.fenceEpoch {",
		mutated:  "if false {",
		check:    check{"internal/replog", "TestFaultCase12FenceIsLostOrDelayedWhileOldOwnerAppends", "epoch"},
	},
	{
		name:     "P4 skip the witness fence",
		file:     "internal/replog/witness/store.go",
		original: "if epoch < record.FenceEpoch {",
		mutated:  "if false {",
		check:    check{"internal/replog", "TestWitnessFenceStopsOwnerThatReplacesFencedFollowers", "epoch|Not equal"},
	},
	{
		name:     "P5 report NO_QUORUM for a proposed submission",
		file:     "internal/control/requester.go",
		original: `errcode.New(errcode.OutcomeUnknown, "request %x %s;`,
		mutated:  `errcode.New(errcode.NoQuorum, "request %x %s;`,
		check:    check{"internal/simulator", randomTrials, "P5: refused pipeline .* exists"},
	},
	{
		name:     "P5 replace a follower only after consensus has marked it Down",
		file:     "internal/replog/followers.go",
		original: "{ return f.hasTimedOut() || l.isGone(f) }",
		mutated:  "{ return !l.service.control.State().IsLive(f.member) }",
		check:    check{"internal/simulator", "TestRunningTasksReplaceFollowersWithoutAQuorum", "timeout before all results arrive"},
	},
	{
		name:     "P6 trust a rolled-back replica",
		file:     "internal/replog/failover.go",
		original: "case reply.member == l.layout.LastSegment().Replicas[position]:",
		mutated:  "case reply.member.HasSameDisk(l.layout.LastSegment().Replicas[position]):",
		check:    check{"internal/simulator", "TestRolledBackReplicasWaitForTheAbsentIntactOne", `P6:|actual  : "running"`},
	},
	{
		name:     "P6 ignore the marks of observers",
		file:     "internal/diskmark/verifier.go",
		original: "if hasLaterMark(observed, own, start) {",
		mutated:  "if false && hasLaterMark(observed, own, start) {",
		check:    check{"internal/simulator", "TestRolledBackReplicasWaitForTheAbsentIntactOne", `P6:|actual  : "running"`},
	},
	{
		name:     "P6 count a rolled-back voter like any other",
		file:     "internal/epaxos/quorum.go",
		original: "(voters.all|q.wiped).count() >= q.enlarged",
		mutated:  "(voters.all|q.wiped).count() >= q.majority",
		check:    check{"internal/epaxos", "TestFaultCase02RestartedVoterCompletesNoMajority", "Error"},
	},
	{
		name:     "P6 commit on two of three voters",
		file:     "internal/epaxos/quorum.go",
		original: "max(majority, maxRollbacks+1)",
		mutated:  "majority",
		check:    check{"internal/epaxos", "TestThreeVotersSurviveTwoLosses", "is committed as both"},
	},
	{
		name:     "EPaxos with one ballot variable",
		file:     "internal/epaxos/acceptor.go",
		original: "target.promisedBallot = promised",
		mutated:  "target.promisedBallot, target.acceptedBallot = promised, promised",
		check:    check{"internal/epaxos", "TestFaultCase16SuccessiveRecoveries", "is committed as both"},
	},
}
