package simulator_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// damageBatch damages the batch at batchIndex among those that the spool of stage has stored.
func (s *survey) damageBatch(stage string, batchIndex int) {
	statuses := s.Node("n9").Spool.ListStatuses()
	id, err := strconv.ParseUint(statuses[slices.IndexFunc(statuses, func(status *furrowv1.Spool) bool { return status.Stage == stage })].Id, 16, 64)
	require.NoError(s.t, err)
	batches := platform.Stream{Space: platform.SpaceSpool, ID: [3]uint64{id, 2}}
	s.drone.DamageRecord(batches, s.drone.SyncedDisk().ListIndexes(batches)[batchIndex], time.Hour)
}

func (s *survey) discardReports() {
	for _, report := range s.listSpools(spool.StateLoss) {
		require.NoError(s.t, s.runCommand(s.Node("n9").Spool.Discard, report))
	}
}

func TestStageIsInsertedAfterABusyPerNodeStage(t *testing.T) {
	t.Parallel()
	readsFrames := strings.Replace(archiveStage, "[detect]", "[frames]", 1)
	s := startSurvey(t, framesStage+readsFrames, 0)
	var expected []string
	for index := range 1000 {
		expected = append(expected, fmt.Sprint(index))
		s.World.After(time.Duration(index)*time.Millisecond/2, func() { s.spooler.Spool("key", fmt.Append(nil, index)) })
	}
	s.World.RunFor(100 * time.Millisecond)
	s.updateStages(framesStage + "- {name: detect, inputs: [frames], handler: identity}\n" + archiveStage)
	s.requireResults(s.consumer, expected...)
}

func TestEndedPerNodeTaskKeepsTheCodeThatMustReplayItsSteps(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.capture(1, 0)
	s.executeOperation(controlstate.Drain{Member: s.Node("n9").Env.Self})
	s.updateStages(strings.Replace(perNodeSurvey, "version: a", "version: b", 1))
	require.Equal(t, "ended", s.getStatus("detect").State)
	require.True(t, slices.ContainsFunc(s.Node("n9").NodeTasks.ListStages(), func(stage *furrowv1.StageSpec) bool { return stage.Config["version"] == "a" }))
}

func TestProducerLearnsThatTheOutputsOfItsMessagesWereDamaged(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.leaveRange()
	s.capture(1, 0)
	s.World.RunFor(time.Second)
	s.reboot()
	s.World.RunFor(time.Second)
	s.damageBatch("detect@outputs", 0)
	s.World.Heal()
	s.waitUntil("the damage is reported", func() bool { return len(s.listSpools(spool.StateLoss)) > 0 })
	s.discardReports()
	s.World.RunFor(5 * time.Second)
	s.capture(1, 0)
	require.Equal(t, errcode.SpoolLost, errcode.Of(errors.Join(s.spooler.Errors...)))
	s.reboot()
	s.World.RunFor(time.Second)
	require.EqualValues(t, 1, s.Node("n9").Spool.GetDamageCount())
}

func TestRebootDoesNotEndTheHoldOfOutputsWhoseInputPrecedesALoss(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.spooler.ForgetsPosition = true
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a")
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID, IsPaused: true})
	s.capture(1, 0)
	image := s.drone.CopyDisk()
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID})
	s.requireResults(s.consumer, "1:a", "2:aa")

	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID, IsPaused: true})
	s.drone.RestoreDisk(image)
	s.drone.Start()
	s.World.RunFor(10 * time.Second)
	s.discardReports()
	s.reboot()
	s.World.RunFor(10 * time.Second)
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID})
	s.requireResults(s.consumer, "1:a", "2:aa")
	require.Len(t, s.listSpools(spool.StateHeld), 1)
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa", "3:aaa")
}

func TestLocalConsumerLearnsOfADamagedOutputThatItHasRetained(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, framesStage, 0)
	local := s.NewLocalConsumer("n9", s.pipeline, "frames")
	s.World.RunFor(time.Second)
	local.IsStalled = true
	s.capture(4, 0)
	s.requireResults(s.consumer, "1", "2", "3", "4")
	s.damageBatch("frames@outputs", 1)
	local.IsStalled = false
	s.World.RunFor(5 * time.Second)
	require.Len(t, local.Results, 3)
	require.Len(t, local.Errors, 1)
	require.ErrorContains(t, local.Errors[0], "damaged")
}

func TestLocalConsumerOfDeadLettersRetainsNoResults(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, framesStage, 1<<20)
	consumer := spool.LocalConsumer{PipelineID: s.pipeline.ID, Pipeline: "survey", Stage: "frames", Name: "display", IsDeadLetters: true}
	require.NoError(t, s.Await(func(done func(error)) { s.Node("n9").Spool.OpenLocalConsumer(consumer, done) }))
	s.capture(3, 100_000)
	s.World.RunFor(5 * time.Second)
	require.Len(t, s.consumer.Results, 3)
	require.Zero(t, s.Node("n9").Spool.GetUsage().UsedBytes)
}

func TestPerNodeTaskThatAwaitsAnUpdateEmitsNothingToARemovedStage(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, framesStage+detectStage+archiveStage, 0)
	s.World.Intercept = func(packet sim.Packet) bool { return packet.Service != platform.ServiceSecret || packet.To != "n9" }
	name := "key"
	for slices.Contains(s.Node("n1").Secrets.ListHolders(name), "n9") {
		name += "x"
	}
	require.NoError(t, s.SetSecret(s.Node("n1"), name, "password"))
	s.updateStages(strings.Replace(framesStage, "}\n", ", secrets: {KEY: "+name+"}}\n", 1) + strings.Replace(archiveStage, "[detect]", "[frames]", 1))
	s.capture(3, 0)
	s.World.RunFor(time.Second)
	require.Empty(t, s.listSpools(spool.StateHeld))
	require.Contains(t, s.getStatus("frames").Reason, `its reader "detect" was removed`)
	s.World.Intercept = nil
	s.requireResults(s.consumer, "1", "2", "3")
}

func TestDamageOfAPartlyProcessedBatchIsReported(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, "- {name: frames, "+onDrone+", handler: route, max_attempts: 1}\n", 0)
	request := spool.Request{PipelineID: s.pipeline.ID, Pipeline: "survey", Stage: "frames", Producer: "other", FirstSequence: 1}
	request.Messages = []gateway.Message{{Key: "all", Payload: []byte("first")}, {Key: "unknown", Payload: []byte("second")}}
	s.Node("n9").Spool.Append(request, func(spool.Position, error) {})
	s.requireResults(s.consumer, "first")
	s.reboot()
	s.World.RunFor(time.Second)
	s.damageBatch("frames", 0)
	s.reboot()
	s.updateStages(framesStage)
	s.capture(1, 0)
	s.World.RunFor(5 * time.Second)
	s.requireReport("spooled messages were damaged")
	require.Zero(t, s.getStatus("frames").BacklogCount)
}

func TestOutputsOfARestoredTimerAreHeldAfterTheReportIsDiscarded(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, strings.Replace(framesStage, "identity", "delay", 1)+strings.Replace(detectStage, "handler: detect", "handler: delay", 1)+archiveStage, 0)
	s.spooler.ForgetsPosition = true
	s.capture(1, 0)
	s.World.RunFor(25 * time.Second)
	s.capture(1, 0)
	s.World.RunFor(time.Second)
	image := s.drone.CopyDisk()
	s.World.RunFor(25 * time.Second)
	s.requireResults(s.consumer, "1", "2")

	s.drone.RestoreDisk(image)
	s.drone.Start()
	s.waitUntil("both losses are reported", func() bool { return len(s.listSpools(spool.StateLoss)) == 2 })
	s.discardReports()
	s.World.RunFor(25 * time.Second)
	s.reboot()
	s.capture(1, 0)
	s.World.RunFor(25 * time.Second)
	s.requireResults(s.consumer, "1", "2", "3")
	held := s.listSpools(spool.StateHeld)
	require.Len(t, held, 1)
	require.NoError(t, s.runCommand(s.Node("n9").Spool.Release, held[0]))
	s.requireResults(s.consumer, "1", "2", "3", "2")
}
