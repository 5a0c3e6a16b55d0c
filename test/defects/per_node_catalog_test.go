package defects

const (
	perNodeTrials   = "TestPerNodeStagesUnderRandomFaults"
	perNodeScenario = "TestPerNodeStagesSurviveRebootsAndHoldTheirOutputsAfterLostDisks"
)

var perNodeCatalog = []defect{
	{
		name:     "P1 acknowledge the input of a per-node stage before its outputs are uploaded",
		file:     "internal/node/dataplane/spool/acknowledgements.go",
		original: "s.listReceivers(f.target), nil, true,",
		mutated:  "s.listReceivers(f.target), nil, false,",
		check:    check{"internal/testing/testbed", perNodeScenario, "was acknowledged or delivered when only nodes"},
	},
	{
		name:     "P2 upload the outputs of a per-node task after a loss",
		file:     "internal/node/dataplane/spool/outputs.go",
		original: "case hasReport && !isHolding:",
		mutated:  "case false:",
		check:    check{"internal/testing/testbed", perNodeScenario, "not in that sender's accepted history"},
	},
	{
		name:     "P2 forget the outputs that a per-node task had logged and not spooled",
		file:     "internal/node/dataplane/nodetask/outputs.go",
		original: "return output.LogPosition <= last",
		mutated:  "return output.LogPosition+last > 0",
		check:    check{"internal/testing/simulator", perNodeTrials, "missing without a report|has lost or repeated a step"},
	},
}
