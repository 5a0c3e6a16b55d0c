package defects

const (
	connectorDirectory = "internal/execution/connector"
	runnerDirectory    = "internal/node/dataplane/runner"
)

// connectorCatalog has the defects of sources, sinks and commit callbacks.
var connectorCatalog = []defect{
	{
		name:     "acknowledge to a broker before the commit",
		file:     "internal/node/dataplane/stepper/commit_callbacks.go",
		original: "m.Appender.AfterCommit(func() { m.runCallbacks(tokens, func() { m.callbackBatchCount-- }) })",
		mutated:  "m.runCallbacks(tokens, func() { m.callbackBatchCount-- })",
		check:    check{runnerDirectory, "TestSourceThatIsCutOffNeitherAcknowledgesNorTakesTheSessionBack", "Not equal"},
	},
	{
		name:     "connect to a broker without the ownership",
		file:     "internal/node/dataplane/stepper/connector_operators.go",
		original: "o.Appender.ConfirmOwnership(func() {",
		mutated:  "o.Env.Clock.AfterFunc(0, func() {",
		check:    check{runnerDirectory, "TestSourceThatIsCutOffNeitherAcknowledgesNorTakesTheSessionBack", "Not equal|timeout"},
	},
	{
		name:     "delete a file whose outputs are only spooled",
		file:     "internal/node/dataplane/stepper/commit_callbacks.go",
		original: "m.AfterAcknowledged(func() {",
		mutated:  "m.Appender.AfterCommit(func() {",
		check:    check{runnerDirectory, "TestDirectorySourceReleasesFilesOnlyAfterTheUpload", "before the upload"},
	},
	{
		name:     "acknowledge the last message of the history, so that the broker may reuse its id",
		file:     connectorDirectory + "/mqtt_source.go",
		original: "s.acknowledger.scheduleAcknowledgements(step, 1)",
		mutated:  "s.acknowledger.scheduleAcknowledgements(step, 0)",
		check:    check{connectorDirectory, "TestMQTTSourceKeepsAnEqualMessageWithAReusedPacketID", "Not equal"},
	},
}
