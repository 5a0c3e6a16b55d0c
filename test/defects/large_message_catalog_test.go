package defects

const largeMessageTrials = "TestLargeMessagesUnderRandomFaults"

var largeMessageCatalog = []defect{
	{
		name:     "P2 send a fetched range at a later offset",
		file:     "internal/node/dataplane/proxy/large_delivery.go",
		original: " || s.payloadOffset != offset:",
		mutated:  " || offset < 0:",
		check:    check{"internal/node/dataplane/proxy", "TestRangeThatReferencesOvertookIsDiscarded", "the received payload differs"},
	},
	{
		name:     "P2 refer to an input prefix that precedes a checkpoint",
		file:     "internal/node/dataplane/steplog/input_prefix.go",
		original: "if content.Checkpoint != nil {",
		mutated:  "if false {",
		check:    check{"internal/node/dataplane/steplog", "TestCheckpointEndsTheInputPrefix", "Error"},
	},
	{
		name:     "P2 complete an input with the prefix of another payload",
		file:     "internal/node/dataplane/steplog/input_prefix.go",
		original: "rest, found := bytes.CutPrefix(published.Payload, a.prefix.Data); found",
		mutated:  "rest := published.Payload[len(a.prefix.Data):]; true",
		check:    check{"internal/node/dataplane/steplog", "TestInputPrefixOfAnotherPayloadIsIgnored", "Error"},
	},
	{
		name:     "P1 accept a staged payload with another checksum",
		file:     "internal/node/dataplane/ingress/uploads.go",
		original: "staged.checksum.Sum32() != message.StagedChecksum {",
		mutated:  "false {",
		check:    check{"internal/node/dataplane/runner", "TestStagedMessageNeedsAllItsBytes", "Error"},
	},
	{
		name:     "P2 deliver a large payload with a range of another fragment",
		file:     "internal/node/dataplane/steplog/stored_payload.go",
		original: "p.recordIndex + uint64(ordinal),",
		mutated:  "p.recordIndex + uint64(min(ordinal, 2)),",
		check:    check{"internal/testing/simulator", largeMessageTrials, "P[12]: "},
	},
}
