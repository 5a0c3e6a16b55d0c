package health_test

import (
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestBusyPipelineStaysHealthyThroughAFailoverWithoutStatusPackets(t *testing.T) {
	f := startFixture(t, 5, "handler: identity, config: {step_time: 90ms}")
	f.startConsumer("report")
	packetCount := 0
	f.World.Intercept = func(packet sim.Packet) bool {
		if packet.Service == platform.ServiceQuery {
			packetCount++
		}
		return true
	}
	f.publish(400, 0, 100*time.Millisecond)
	require.Zero(t, packetCount)
	f.requireHealthy(0)

	f.viewer = f.GetTask(f.detect).Standby
	f.World.Host(f.GetTask(f.detect).Owner.Name).Crash()
	for range 8 {
		f.publish(50, 0, 100*time.Millisecond)
		f.requireHealthy(0)
	}
}

func TestHungHandlerIsStalled(t *testing.T) {
	f := startFixture(t, 3, "handler: identity, config: {step_time: 100h}")
	f.requireHealthy(40 * time.Second)
	f.publish(1, 0, 0)
	f.requireHealthy(20 * time.Second)
	f.requireHealth(20*time.Second, "stalled", `^detect/0: no message has completed for 40 s$`, "`furrow task logs survey detect`")
}

func TestLongTimeoutToleratesSlowMessages(t *testing.T) {
	f := startFixture(t, 3, "handler: identity, config: {step_time: 50s}, timeout: 10m")
	f.publish(1, 0, 0)
	f.requireHealthy(45 * time.Second)
}

func TestSlowStageIsLateByItsBacklog(t *testing.T) {
	f := startFixture(t, 3, "handler: identity, config: {step_time: 10s}")
	f.startConsumer("report")
	f.publish(606, 0, time.Millisecond)
	health := f.requireHealth(61*time.Second, "late", `^detect/0: 600 messages wait, which takes (9|10)\d min`, "furrow task move survey detect --to NODE")
	require.InEpsilon(t, (100 * time.Minute).Milliseconds(), health.GetLagMs(), 0.1)

	require.NoError(t, f.Execute(f.DrawActiveNode(), controlstate.SetPaused{ID: f.pipeline.ID, IsPaused: true}))
	require.Nil(t, f.requireHealth(2*time.Second, "paused", "paused", "`furrow pipeline resume survey`").LagMs)
}

func TestResultsWithoutAConsumerAreLate(t *testing.T) {
	f := startFixture(t, 3, "handler: identity")
	f.publish(7, 0, 0)
	f.requireHealth(40*time.Second, "late", `^detect/0: 7 results have no consumer$`, "`furrow consume survey --consumer NAME`$")
	f.startConsumer("report")
	f.requireHealthy(2 * time.Second)
}

func readDiskAlertThreshold(t *testing.T) float64 {
	rules, err := os.ReadFile("../../../../deploy/prometheus/alerts.yaml")
	require.NoError(t, err)
	match := regexp.MustCompile(`expr: furrow_disk_used_bytes / furrow_disk_backpressure_bytes > ([\d.]+)\n`).FindSubmatch(rules)
	require.NotNil(t, match)
	threshold, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return threshold
}

func TestForgottenConsumerIsNamedAndRaisesTheDiskAlertBeforeItBlocks(t *testing.T) {
	f := startFixture(t, 3, "handler: identity")
	const capacityBytes, messageBytes = 32 << 20, 100_000
	for _, host := range f.World.Hosts() {
		host.DiskCapacity = capacityBytes
	}
	f.startConsumer("report")
	forgotten := f.startConsumer("it's a typo")
	forgotten.IsStalled = true
	const remedy = "`furrow consumer delete survey 'it'\\\\''s a typo'`$"
	f.publish(3, 0, 0)
	f.requireHealth(40*time.Second, "late", `^detect/0: consumer "it's a typo" has not acknowledged 3 results$`, remedy)

	threshold, alertingCount := readDiskAlertThreshold(t), 0
	for f.GetTaskStatus(f.detect).State != taskstatus.Blocked {
		f.publish(1, messageBytes, 200*time.Millisecond)
		if node := f.getOverview(0).GetNodes()[0]; float64(node.GetDiskUsedBytes()) > threshold*float64(node.GetDiskBackpressureBytes()) {
			alertingCount++
		}
	}
	require.Greater(t, alertingCount*messageBytes, capacityBytes/10, "bytes published between the alert and the block")
	f.publish(100, messageBytes, 100*time.Millisecond)
	require.Equal(t, taskstatus.Blocked, f.GetTaskStatus(f.ingest).State)
	f.requireHealth(40*time.Second, "blocked", `^detect/0: the disk .* consumer "it's a typo" has not acknowledged \d+ results$`, remedy)

	forgotten.Close() // A running consumer resubscribes every 2 s, which can create its cursor again after the deletion.
	f.World.RunFor(time.Second)
	require.NoError(t, f.Await(func(done func(error)) {
		f.DrawActiveNode().Gateway.DeleteConsumer(f.detect, gateway.OutputResults, "it's a typo", 0, done)
	}))
	f.requireHealthy(30 * time.Second)
}

func TestDeadLettersCountUntilTheyAreReadAndHaveStopped(t *testing.T) {
	f := startFixture(t, 3, "handler: reject, on_failure: dead_letter, max_attempts: 1")
	f.publish(10, 0, time.Second)
	const cause = `^detect/0: 10 of 10 messages became dead letters; 10 dead letters have no consumer$`
	f.requireHealth(70*time.Second, "dead_lettering", cause, "`furrow consume survey --dead-letters --consumer NAME`$")

	f.NewConsumer(f.detect, gateway.OutputDeadLetters, "archive")
	f.requireHealthy(2 * time.Second)
	f.publish(10, 0, time.Second)
	f.requireHealth(20*time.Second, "dead_lettering", `^detect/0: 20 of 20 messages became dead letters$`, "`furrow task logs survey detect`$")
}

func TestFailedTaskGivesItsError(t *testing.T) {
	f := startFixture(t, 3, "handler: reject, max_attempts: 1")
	f.publish(1, 0, 0)
	f.requireHealth(2*time.Second, "failed", `^detect/0: a message failed 1 attempts.*no EXIF position$`, "`furrow pipeline resume survey`")
}

func TestUnplacedTaskIsStalledWithUnknownCounts(t *testing.T) {
	f := startFixture(t, 3, "handler: identity, constraints: {class: sprayer}")
	require.Nil(t, f.requireHealth(0, "stalled", `^detect/0: no node that is up has the labels class=sprayer`, "furrow pipeline update").LagMs)
	detail := f.getOverview(0).GetDetail()
	require.Nil(t, detail.GetTasks()[0].BacklogCount)
	require.True(t, detail.GetStages()[1].GetActivity().GetIsBacklogPartial())
	require.Equal(t, new(uint64(0)), detail.GetTasks()[1].BacklogCount)
}
