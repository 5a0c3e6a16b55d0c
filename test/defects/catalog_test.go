package defects

const randomTrials = "TestPromisesHoldUnderRandomFaults"

var catalog = []defect{
	{
		name:     "P1 acknowledge on two replicas",
		file:     "internal/node/dataplane/replog/replication.go",
		original: "range l.followers {\n\t\tindex = min(index, l.findEnd(f.held))",
		mutated:  "range l.followers[:1] {\n\t\tindex = min(index, l.findEnd(f.held))",
		check:    check{"internal/testing/simulator", randomTrials, "P1: message .* was acknowledged with 2 synced copies"},
	},
	{
		name:     "P1 acknowledge before fsync",
		file:     "internal/node/dataplane/replog/server.go",
		original: "s.env.Store.Sync(func() { s.sendReply(origin, class, reply) })",
		mutated:  "s.sendReply(origin, class, reply); s.env.Store.Sync(func() {})",
		check:    check{"internal/testing/simulator", randomTrials, "P1: message .* was acknowledged with [12] synced copies"},
	},
	{
		name:     "P1 leave a damaged entry unrepaired",
		file:     "internal/node/dataplane/replog/restorer.go",
		original: "r.isDamaged[task] = true",
		mutated:  "delete(r.isDamaged, task)",
		check:    check{"internal/testing/simulator", randomTrials, "P1: entry .* stays damaged"},
	},
	{
		name:     "P1 count a damaged replica as a short one",
		file:     "internal/node/dataplane/replog/replica/damage.go",
		original: "reported.Extents.AddAll(r.damaged)",
		mutated:  "reported.Damaged = nil",
		check:    check{"internal/node/dataplane/replog", "TestDamagedReplicaIsNeitherCompleteNorShortInAFailover", "no-loss"},
	},
	{
		name:     "P1 share a page between two commits",
		file:     "internal/platform/wal/format.go",
		original: "= vfs.PageBytes",
		mutated:  "= vfs.PageBytes / 8",
		check:    check{"internal/platform/wal", "TestPowerLossWithTornWritesKeepsAPrefixThatIncludesSyncedWrites", "does not contain"},
	},
	{
		name:     "P2 trim before the consumer's checkpoint",
		file:     "internal/node/dataplane/proxy/retention.go",
		original: "min(o.checkpointIndex, o.findRetainIndex())",
		mutated:  "o.checkpointIndex",
		check:    check{"internal/testing/simulator", randomTrials, "has trimmed the inputs"},
	},
	{
		name:     "P2 no deduplication of publishes",
		file:     "internal/node/dataplane/runner/publishes.go",
		original: "range publish.Messages[duplicateCount:]",
		mutated:  "range publish.Messages[min(duplicateCount, 0):]",
		check:    check{"internal/testing/simulator", randomTrials, "has accepted outputs .* for input"},
	},
	{
		name:     "P3 restart upstream tasks",
		file:     "internal/node/dataplane/runner/service.go",
		original: "\t\ts.reconcileTask(id)\n",
		mutated: `s.reconcileTask(id)
			for _, upstream := range s.control.State().UpstreamTasks(id) {
				if task := s.tasks[upstream]; task != nil { task.supervisor.stop() }
			}
		`,
		check: check{"internal/testing/simulator", randomTrials, "P3: task .* was restarted within epoch"},
	},
	{
		name:     "P2 replay old steps with the current code",
		file:     "internal/node/dataplane/runner/revisions.go",
		original: "if mayReplay(current.stage) {",
		mutated:  "if true {",
		check:    check{"internal/testing/simulator", randomTrials, "P2: step .* did not start from the state of the previous"},
	},
	{
		name:     "resume timers by the calendar clock",
		file:     "internal/node/dataplane/runner/timers.go",
		original: "-timer.ElapsedNanoseconds)-unloggedTime",
		mutated:  "-max(0, clock.WallTime().UnixNano()-timer.SetUnixNanoseconds))",
		check:    check{"internal/testing/simulator", randomTrials, "the timer of step .* expired .* early"},
	},
	{
		name:     "P4 skip the replica fence",
		file:     "internal/node/dataplane/replog/replica/replica.go",
		original: "if version.Epoch < r.fenceEpoch {",
		mutated:  "if false {",
		check:    check{"internal/node/dataplane/replog", "TestFaultCase12FenceIsLostOrDelayedWhileOldOwnerAppends", "epoch"},
	},
	{
		name:     "P4 skip the witness fence",
		file:     "internal/node/dataplane/replog/witness/store.go",
		original: "if epoch < record.FenceEpoch {",
		mutated:  "if false {",
		check:    check{"internal/node/dataplane/replog", "TestWitnessFenceStopsOwnerThatReplacesFencedFollowers", "epoch|Not equal"},
	},
	{
		name:     "P5 report NO_QUORUM for a proposed submission",
		file:     "internal/node/controlplane/control/requester.go",
		original: `errcode.New(errcode.OutcomeUnknown, "request %x %s;`,
		mutated:  `errcode.New(errcode.NoQuorum, "request %x %s;`,
		check:    check{"internal/testing/simulator", randomTrials, "P5: refused pipeline .* exists"},
	},
	{
		name:     "P5 replace a follower only after consensus has marked it Down",
		file:     "internal/node/dataplane/replog/followers.go",
		original: "{ return f.hasTimedOut() || l.isGone(f) }",
		mutated:  "{ return !l.service.control.State().IsLive(f.member) }",
		check:    check{"internal/testing/simulator", "TestRunningTasksReplaceFollowersWithoutAQuorum", "timeout before all results arrive"},
	},
	{
		name:     "P6 trust a rolled-back replica",
		file:     "internal/node/dataplane/replog/failover.go",
		original: "case reply.member == l.layout.LastSegment().Replicas[position]:",
		mutated:  "case reply.member.HasSameDisk(l.layout.LastSegment().Replicas[position]):",
		check:    check{"internal/testing/simulator", "TestRolledBackReplicasWaitForTheAbsentIntactOne", `P6:|actual  : "running"`},
	},
	{
		name:     "P6 ignore the marks of observers",
		file:     "internal/node/controlplane/diskmark/verifier.go",
		original: "if hasLaterMark(observed, own, start) {",
		mutated:  "if false && hasLaterMark(observed, own, start) {",
		check:    check{"internal/testing/simulator", "TestRolledBackReplicasWaitForTheAbsentIntactOne", `P6:|actual  : "running"`},
	},
	{
		name:     "P6 count a rolled-back voter like any other",
		file:     "internal/node/controlplane/epaxos/quorum.go",
		original: "(voters.all|q.wiped|q.absent).count() >= q.enlarged",
		mutated:  "(voters.all|q.wiped|q.absent).count() >= q.majority",
		check:    check{"internal/node/controlplane/epaxos", "TestFaultCase02RestartedVoterCompletesNoMajority", "Error"},
	},
	{
		name:     "P6 commit on two of three voters",
		file:     "internal/node/controlplane/epaxos/quorum.go",
		original: "max(majority, maxRollbacks+1)",
		mutated:  "majority",
		check:    check{"internal/node/controlplane/epaxos", "TestThreeVotersSurviveTwoLosses", "is committed as both"},
	},
	{
		name:     "P6 let a restarted founder vote alone",
		file:     "internal/node/controlplane/control/service.go",
		original: "return !a.founder.isSuspended(epoch)",
		mutated:  "return true",
		check:    check{"internal/testing/simulator", randomTrials, "P6: .* is cut off with the rolled-back founder"},
	},
	{
		name:     "P6 resume without absent voters whatever the disk marks say",
		file:     "internal/node/controlplane/epaxos/absence.go",
		original: "verdict == diskmark.Unknown && unrestartedCount == 0",
		mutated:  "unrestartedCount == 0",
		check:    check{"internal/testing/simulator", "TestTwoRolledBackVotersWaitForTheAbsentIntactOne", "P6: rolled-back voters"},
	},
	{
		name:     "P5 wait for absent voters after a shutdown",
		file:     "internal/node/controlplane/epaxos/restart.go",
		original: "s.group.absence.start()",
		mutated:  "",
		check:    check{"internal/testing/simulator", randomTrials, "did not resume without"},
	},
	{
		name:     "EPaxos with one ballot variable",
		file:     "internal/node/controlplane/epaxos/acceptor.go",
		original: "target.promisedBallot = promised",
		mutated:  "target.promisedBallot, target.acceptedBallot = promised, promised",
		check:    check{"internal/node/controlplane/epaxos", "TestFaultCase16SuccessiveRecoveries", "is committed as both"},
	},
}
