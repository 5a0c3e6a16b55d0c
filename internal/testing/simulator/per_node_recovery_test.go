package simulator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// startSurveyWithRestoredTimer returns a survey that has uploaded 2, 4 and 6, and whose drone continues after 2.
func startSurveyWithRestoredTimer(t *testing.T) *survey {
	s := startSurvey(t, strings.Replace(detectStage, "inputs: [frames], "+onDrone+", handler: detect", onDrone+", handler: tick", 1)+archiveStage, 0)
	s.capture(1, 0)
	s.requireResults(s.consumer, "2")
	image := s.drone.CopyDisk()
	s.requireResults(s.consumer, "2", "4", "6")

	s.drone.RestoreDisk(image)
	s.drone.Start()
	s.waitUntil("both losses are reported", func() bool { return len(s.listSpools(spool.StateLoss)) == 2 })
	s.discardReports()
	return s
}

func TestOutputsOfARestoredPeriodicTimerAreHeldUntilARelease(t *testing.T) {
	t.Parallel()
	s := startSurveyWithRestoredTimer(t)
	s.World.RunFor(12 * time.Second)
	s.reboot()
	s.waitUntil("the outputs 4 and 6 are held", func() bool { return s.countHeldMessages() == 2 || len(s.consumer.Results) > 3 })
	require.Equal(t, []string{"2", "4", "6"}, s.consumer.ListPayloads())
	for _, held := range s.listSpools(spool.StateHeld) {
		require.NoError(t, s.runCommand(s.Node("n9").Spool.Discard, held))
	}
	s.waitUntil("the output 8 is held", func() bool { return s.countHeldMessages() == 1 })
	require.NoError(t, s.runCommand(s.Node("n9").Spool.Release, s.listSpools(spool.StateHeld)[0]))
	s.requireResults(s.consumer, "2", "4", "6", "8", "10", "12")
	require.Empty(t, s.listSpools(spool.StateHeld))
}

// If that output were held, its release would end the hold of the periodic timer, which is still repeating.
func TestTimerOfNewInputIsNotHeldWithARestoredPeriodicTimer(t *testing.T) {
	t.Parallel()
	s := startSurveyWithRestoredTimer(t)
	s.waitUntil("the output 4 is held", func() bool { return s.countHeldMessages() == 1 })
	require.NoError(t, s.runCommand(s.Node("n9").Spool.Discard, s.listSpools(spool.StateHeld)[0]))
	s.World.RunFor(7 * time.Second)
	s.capture(1, 0)
	s.World.RunFor(7 * time.Second)
	for _, held := range s.listSpools(spool.StateHeld) {
		require.NoError(t, s.runCommand(s.Node("n9").Spool.Release, held))
	}
	s.World.RunFor(12 * time.Second)
	require.Equal(t, []string{"2", "4", "6", "delayed"}, s.consumer.ListPayloads())
	require.EqualValues(t, 1, s.countHeldMessages())
}

func (s *survey) countHeldMessages() (count uint64) {
	for _, status := range s.Node("n9").Spool.ListStatuses() {
		if status.State == spool.StateHeld {
			count += status.MessageCount
		}
	}
	return count
}

// The state after the second frame existed only on the lost disk.
func TestTaskContinuesFromTheRestoredStateAfterItsReportIsDiscarded(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.spooler.ForgetsPosition = true
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a")
	image := s.drone.CopyDisk()
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa")
	s.drone.RestoreDisk(image)
	s.drone.Start()
	s.World.RunFor(20 * time.Second)
	require.NotEmpty(t, s.listSpools(spool.StateLoss))
	s.discardReports()
	s.World.RunFor(5 * time.Second)
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa", "3:aa")
}

const (
	sourceStage = "- {name: source, handler: identity}\n"
	addedStage  = "- {name: added, " + onDrone + ", handler: detect, config: {version: a}}\n"
)

// startSurveyWithUndoneStage returns a recovered cluster whose drone has the state of addedStage after two messages.
func startSurveyWithUndoneStage(t *testing.T) *survey {
	s := startSurvey(t, sourceStage, 0)
	s.freezeViews("n1", "n2", "n3")
	s.updateThrough("n9", "name: survey\nstages:\n"+sourceStage+addedStage)
	s.spoolToAddedStage(2)
	lost := excludeNames(s.listNodes(), "n1", "n2", "n3")
	s.crashNodes(lost...)
	s.World.Intercept = nil
	s.forceRecovery()
	for _, name := range lost {
		s.World.Host(name).Start()
	}
	s.World.RunFor(time.Minute)
	require.Len(t, s.GetPipeline(s.pipeline.ID).Spec.Stages, 1)
	return s
}

func (s *survey) spoolToAddedStage(count int) {
	request := spool.Request{PipelineID: s.pipeline.ID, Pipeline: "survey", Stage: "added", Producer: s.World.Now().String(), FirstSequence: 1}
	for range count {
		request.Messages = append(request.Messages, gateway.Message{Key: "key", Payload: []byte("frame")})
	}
	require.NoError(s.t, s.Await(func(done func(error)) {
		s.Node("n9").Spool.Append(request, func(_ spool.Position, err error) { done(err) })
	}))
	s.World.RunFor(3 * time.Second)
}

func (s *survey) listStateReports() (reports []*furrowv1.Spool) {
	for _, status := range s.Node("n9").Spool.ListStatuses() {
		if status.State == spool.StateLoss && strings.Contains(status.Cause, `a forced recovery has undone stage "added"`) {
			reports = append(reports, status)
		}
	}
	return reports
}

func (s *survey) hasTaskState() bool {
	return len(s.Node("n9").Env.Store.ListStreams(platform.SpaceNodeTask)) > 0
}

func TestStateOfAnUndonePerNodeStageResumesWhenTheUpdateIsRepeated(t *testing.T) {
	t.Parallel()
	s := startSurveyWithUndoneStage(t)
	s.reboot()
	s.World.RunFor(time.Minute)
	require.Len(t, s.listStateReports(), 1)
	s.updateStages(sourceStage + addedStage)
	require.Empty(t, s.listStateReports())
	local := s.NewLocalConsumer("n9", s.GetPipeline(s.pipeline.ID), "added")
	s.World.RunFor(time.Second)
	s.spoolToAddedStage(1)
	require.NotEmpty(t, local.Results)
	require.Equal(t, "frame:aaa", string(local.Results[len(local.Results)-1].Payload))

	s.executeOperation(controlstate.DeletePipeline{ID: s.pipeline.ID})
	require.Empty(t, s.listStateReports(), "the stage has existed since the recovery")
	require.False(t, s.hasTaskState())
}

func TestStateOfAnUndonePerNodeStageIsDeletedWithItsReport(t *testing.T) {
	t.Parallel()
	s := startSurveyWithUndoneStage(t)
	require.True(t, s.hasTaskState())
	require.NoError(t, s.runCommand(s.Node("n9").Spool.Discard, s.listStateReports()[0]))
	s.reboot()
	s.World.RunFor(time.Minute)
	require.Empty(t, s.listStateReports())
	require.False(t, s.hasTaskState())
}

func TestReportOfAnUndonePerNodeStageOutlastsAnotherStageAtItsIndex(t *testing.T) {
	t.Parallel()
	s := startSurveyWithUndoneStage(t)
	s.updateStages(sourceStage + strings.Replace(addedStage, "added", "other", 1))
	require.Len(t, s.listStateReports(), 1)
	require.Zero(t, s.getStatus("other").InputCount)
}
