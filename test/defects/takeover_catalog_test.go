package defects

const (
	logDirectory       = "internal/node/dataplane/replog"
	detectorDirectory  = "internal/node/controlplane/detector"
	schedulerDirectory = "internal/node/controlplane/scheduler"
)

// takeoverCatalog has the defects of local verdicts. Most break no promise, but cause a second failover or a false one.
var takeoverCatalog = []defect{
	{
		name:     "P3 renew a fenced owner at once",
		file:     logDirectory + "/renewal.go",
		original: "r.env.Clock.AfterFunc(renewalDelay, func() {",
		mutated:  "r.env.Clock.AfterFunc(map[bool]time.Duration{true: renewalDelay}[added.expected != nil], func() {",
		check:    check{logDirectory, "TestLocalSuccessorIsAssignedBeforeTheLiveOwnerRenews", "stable-successor"},
	},
	{
		name:     "P3 propose a takeover before its manifest is durable",
		file:     logDirectory + "/claim.go",
		original: "\tl.applyRecord()\n",
		mutated:  "\tl.applyRecord()\n\tl.env.Clock.AfterFunc(successionDelay, func() { l.service.renewer.hastenTakeover(l.claim.expected) })\n",
		check:    check{logDirectory, "TestClaimantWithoutDurableManifestDoesNotEndItsRival", "stable-successor|timeout"},
	},
	{
		name:     "P3 leave the assignment of a local takeover to the voters",
		file:     logDirectory + "/failover.go",
		original: "\tl.requestAssignment()\n",
		mutated:  "",
		check:    check{logDirectory, "TestLocalSuccessorIsAssignedBeforeTheLiveOwnerRenews", "before the assignment"},
	},
	{
		name:     "P4 take an own proposal for the assignment",
		file:     logDirectory + "/claim.go",
		original: "\t\tl.service.renewer.hastenTakeover(l.claim.expected)\n",
		mutated:  "\t\tl.service.renewer.hastenTakeover(l.claim.expected)\n\t\tl.witnesses.confirmAssignment()\n\t\tl.scheduleAdvance()\n",
		check:    check{logDirectory, "TestUnassignedSuccessorKeepsItsBallotAndItsWitnesses", "unique-ballot"},
	},
	{
		name:     "P3 replace witnesses before the assignment",
		file:     logDirectory + "/witnesses.go",
		original: " && c.isAssigned &&\n",
		mutated:  " &&\n",
		check:    check{logDirectory, "TestUnassignedSuccessorKeepsItsBallotAndItsWitnesses", "wrong range"},
	},
	{
		name:     "P3 never renew a fenced owner",
		file:     logDirectory + "/log.go",
		original: "\tl.service.renewer.renewIfUnreplaced(l.task, l.assignedEpoch, isPassedEarly)\n",
		mutated:  "\t_ = isPassedEarly\n",
		check:    check{logDirectory, "TestFencedOwnerIsAssignedAgainIfItsLocalSuccessorIsLost", "before the renewal"},
	},
	{
		name:     "P3 apply a local verdict to the suspect's successor",
		file:     logDirectory + "/claim.go",
		original: "(!l.claim.isLocal || ",
		mutated:  "(true || ",
		check:    check{logDirectory, "TestLocalVerdictOnAReplacedOwnerDoesNotEndItsSuccessor", "stable-successor"},
	},
	{
		name:     "P3 assign a task to another node than its live standby",
		file:     schedulerDirectory + "/proposer.go",
		original: "\t\tfailover.markDown(node)\n",
		mutated: "\t\tfailover.planner = placement.NewPlanner(p.state, func(name string) placement.Condition {\n" +
			"\t\t\tif slices.ContainsFunc(p.state.TasksOwnedBy(node.Member.Name), func(task *controlstate.Task) bool { return task.Standby == name }) {\n" +
			"\t\t\t\treturn placement.Failed\n\t\t\t}\n\t\t\treturn p.getCondition(name)\n\t\t})\n\t\tfailover.markDown(node)\n",
		check: check{schedulerDirectory, "TestVotersAssignWhatTheStandbysHavePlanned", "Not equal"},
	},
	{
		name:     "P3 leave a task with a live standby to its claim",
		file:     schedulerDirectory + "/plan.go",
		original: "if !p.isReviewed[task.ID] && ",
		mutated:  "if !p.isReviewed[task.ID] && (task.Standby == \"\" || p.hasRunningOwner(task)) && ",
		check:    check{schedulerDirectory, "TestVotersAssignWhatTheStandbysHavePlanned", "condition does not hold"},
	},
	{
		name:     "P3 reach a local verdict while an observer hears the suspect",
		file:     detectorDirectory + "/local_decider.go",
		original: "newProbeRequest(current.node.Member), missing...)",
		mutated:  "newProbeRequest(current.node.Member), missing[:0]...)",
		check:    check{detectorDirectory, "TestNoLocalVerdictWhileOneObserverHearsSuspect", "Should be false"},
	},
	{
		name:     "P3 reach a local verdict behind a queue",
		file:     detectorDirectory + "/local_decider.go",
		original: "current.informedAt+limits.probeInterval",
		mutated:  "now",
		check:    check{detectorDirectory, "TestQueueOnTheDownlinkOfAStandbyCausesNoVerdict", "Should be empty"},
	},
	{
		name:     "P3 reach a local verdict without an accuser in the suspect's cell",
		file:     detectorDirectory + "/investigation.go",
		original: "(!state.HasGeography() || ",
		mutated:  "(true || ",
		check:    check{detectorDirectory, "TestNoLocalVerdictOnAMeshWithoutAnAccuserInTheCell", "Should be empty"},
	},
}
