package runner_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// An update of protocol version 1 stores neither the earlier code nor which stages it has changed (HANG-56).
func TestStepsBeforeAnUpdateOfProtocolVersion1NeedReplaysRevision(t *testing.T) {
	t.Parallel()
	f := startFixture(t, simulator.Options{Seed: 1, NodeCount: 9, ProtocolVersion: controlstate.FirstProtocolVersion}, "handler: number, max_attempts: 1")
	f.startConsumer()
	f.publish(1, 0)
	f.requireResults()
	f.onProcess = func(task.Context, task.Config, task.Message) error { return errors.New("connection refused") }
	f.publish(1, 0)
	f.waitForState(f.middle, taskstatus.Failed)
	f.onProcess = nil
	f.updateChain(1, "handler: number, max_attempts: 2")
	f.World.RunFor(5 * time.Second)
	require.Len(t, f.consumer.Results, 1)
	require.Contains(t, f.waitForState(f.middle, taskstatus.Failed).Reason, "replays_revision: 1")

	f.updateChain(2, "handler: number, max_attempts: 2, replays_revision: 1")
	f.requireResults()
}
