package simulator_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	onDrone       = "placement: per_node, constraints: {name: n9}"
	framesStage   = "- {name: frames, " + onDrone + ", handler: identity}\n"
	detectStage   = "- {name: detect, inputs: [frames], " + onDrone + ", handler: detect, config: {version: a}}\n"
	archiveStage  = "- {name: archive, inputs: [detect], handler: identity}\n"
	perNodeSurvey = framesStage + detectStage + archiveStage
)

// survey is a camera whose frames pass through per-node stages on the node n9.
type survey struct{ *camera }

// newSurveyHandlers returns handlers that drop the padding of a frame. detect appends the versions that have built its state.
func newSurveyHandlers() task.Registry {
	return task.Registry{
		"detect": func(config task.Config) (task.Task, error) {
			return task.Stateful(func(ctx task.Context, versions *string, message task.Message) error {
				*versions += config.Settings["version"]
				ctx.Emit(message.Key, fmt.Appendf(nil, "%s:%s", bytes.TrimRight(message.Payload, "\x00"), *versions))
				return nil
			})(config)
		},
		"delay": task.Stateless(func(ctx task.Context, message task.Message) error {
			if message.Timer != "" {
				ctx.Emit("key", []byte(message.Timer))
			} else {
				ctx.SetTimer(string(message.Payload), 10*time.Second)
			}
			return nil
		}),
		// tick expires every 10 s, and emits the number of every second expiry. The second frame emits "delayed" after 5 s instead.
		"tick": task.Stateless(func(ctx task.Context, message task.Message) error {
			if string(message.Payload) == "2" {
				ctx.SetTimer("delayed", 5*time.Second)
				return nil
			} else if message.Timer == "delayed" {
				ctx.Emit("key", []byte(message.Timer))
				return nil
			}
			number, _ := strconv.Atoi(message.Timer) // A message is number 0.
			if ctx.SetTimer(fmt.Sprint(number+1), 10*time.Second); number > 0 && number%2 == 0 {
				ctx.Emit("key", []byte(message.Timer))
			}
			return nil
		}),
		"route": task.Stateless(func(ctx task.Context, message task.Message) error {
			ctx.EmitTo(strings.TrimPrefix(message.Key, "all"), message.Key, message.Payload)
			return nil
		}),
	}
}

func startSurvey(t *testing.T, stages string, spoolLimitBytes int64) *survey {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 9, Handlers: newSurveyHandlers(), SpoolLimitBytes: spoolLimitBytes})
	require.NoError(t, err)
	pipeline, err := cluster.Submit("name: survey\nstages:\n" + stages)
	require.NoError(t, err)
	require.NoError(t, cluster.WaitUntilHealthy())
	s := &survey{&camera{chain: &chain{Cluster: cluster, t: t, pipeline: pipeline}, drone: cluster.World.Host("n9")}}
	s.spooler, s.consumer = s.NewSpoolProducer("n9", pipeline), s.readStage(len(pipeline.Spec.Stages)-1, gateway.OutputResults)
	return s
}

func (s *survey) readStage(stageIndex int, output gateway.Output) *simulator.Consumer {
	return s.NewConsumer(ident.NewTaskID(s.pipeline.ID, stageIndex, 0), output, "consumer")
}

func (s *survey) updateStages(stages string) {
	file, err := spec.Parse([]byte("name: survey\nstages:\n" + stages))
	require.NoError(s.t, err)
	s.executeOperation(controlstate.UpdatePipeline{ID: s.pipeline.ID, Revision: s.GetPipeline(s.pipeline.ID).Revision, Spec: file.Pipeline})
}

func (s *survey) executeOperation(operation controlstate.Operation) {
	require.NoError(s.t, s.Execute(s.Node("n1"), operation))
	s.World.RunFor(3 * time.Second)
}

func (s *survey) getStatus(stage string) *furrowv1.NodeTaskStatus {
	statuses := s.Node("n9").NodeTasks.ListStatuses(s.pipeline.ID)
	return statuses[slices.IndexFunc(statuses, func(status *furrowv1.NodeTaskStatus) bool { return status.Stage == stage })]
}

func (s *survey) requireResults(consumer *simulator.Consumer, expected ...string) {
	s.t.Helper()
	s.waitUntil("the results have arrived", func() bool { return len(consumer.Results) >= len(expected) })
	s.World.RunFor(5 * time.Second)
	require.Equal(s.t, expected, consumer.ListPayloads())
}

func (s *survey) leaveRange() {
	s.World.Isolate("n9")
	s.World.RunFor(3 * time.Second)
}

func TestInputOfAPerNodeStageNeverCrossesTheRadio(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	var largestBytes int
	s.World.Intercept = func(packet sim.Packet) bool {
		largestBytes = max(largestBytes, len(packet.Payload))
		return true
	}
	s.capture(3, 1<<20)
	s.requireResults(s.consumer, "1:a", "2:aa", "3:aaa")
	require.Less(t, largestBytes, 4<<10)
	for _, host := range s.World.Hosts()[:8] {
		require.Less(t, s.Node(host.Name).Env.Store.Usage().LiveBytes, int64(256<<10), host.Name)
	}
}

func TestMessageIsAcknowledgedOnlyWhenItsOutputsAreReplicated(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.capture(1, 0)
	s.waitUntil("the first frame is acknowledged", func() bool { return s.spooler.Position.AcknowledgedCount == 1 })
	s.leaveRange()
	s.capture(2, 0)
	s.reboot()
	s.World.RunFor(10 * time.Second)
	require.Equal(t, uint64(3), s.getStatus("detect").InputCount)
	require.Equal(t, uint64(1), s.spooler.Position.AcknowledgedCount)
	s.World.Heal()
	s.waitUntil("all frames are acknowledged", func() bool { return s.spooler.Position.AcknowledgedCount == 3 })
}

func TestPerNodeTaskOutlivesTheRemovalOfItsNodeAndAdoptsTheLastUpdate(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.leaveRange()
	s.capture(2, 0)
	s.World.RunFor(3 * time.Minute)
	_, isMember := s.Node("n1").Control.State().Node("n9")
	require.False(t, isMember)
	s.updateStages(strings.Replace(perNodeSurvey, "version: a", "version: b", 1))
	s.updateStages(strings.Replace(perNodeSurvey, "version: a", "version: c", 1))
	s.reboot()
	s.capture(1, 0)
	s.World.Heal()
	s.waitUntil("the task has adopted the update", func() bool { return s.getStatus("detect").Revision == 3 })
	s.reboot() // The replaced code may still have to replay its steps.
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa", "3:aaa", "4:aaac")
	require.Len(t, s.Node("n9").NodeTasks.ListStages(), 4, "the replaced code is still needed")
}

func TestFullSpoolIsProcessedOutOfRangeUntilTheOutputsFillIt(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 1<<20)
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID, IsPaused: true})
	s.capture(20, 100_000)
	require.Equal(t, errcode.SpoolFull, errcode.Of(errors.Join(s.spooler.Errors...)))
	require.NoError(t, s.Execute(s.Node("n9"), controlstate.SetPaused{ID: s.pipeline.ID}))
	s.leaveRange()
	s.spooler.Errors = nil
	s.capture(100, 100_000)
	require.Empty(t, s.spooler.Errors)

	s.capture(300, 0)
	require.Equal(t, errcode.SpoolFull, errcode.Of(errors.Join(s.spooler.Errors...)))
	require.LessOrEqual(t, s.Node("n9").Spool.GetUsage().UsedBytes, int64(1100<<10))
	s.World.Heal()
	s.waitUntil("all spooled frames have arrived", func() bool { return len(s.consumer.Results) == len(s.spooler.Spooled) })
}

func TestAbandonedLocalConsumerBlocksItsTaskAndIsNamed(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, framesStage, 1<<20)
	consumer := spool.LocalConsumer{PipelineID: s.pipeline.ID, Pipeline: "survey", Stage: "frames", Name: "display"}
	spools := s.Node("n9").Spool
	require.NoError(t, s.Await(func(done func(error)) { spools.OpenLocalConsumer(consumer, done) }))
	s.capture(20, 100_000)
	s.World.RunFor(5 * time.Second)
	require.NotEmpty(t, s.spooler.Errors)
	require.Regexp(t, `local consumer \\"display\\" has yet to acknowledge`, s.listSpools(spool.StateEmpty))
	require.NoError(t, s.Await(func(done func(error)) { spools.DeleteLocalConsumer(consumer, done) }))
	require.Zero(t, spools.GetUsage().UsedBytes)
}

func TestStaleDiskHoldsTheOutputsOfAPerNodeTask(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.spooler.ForgetsPosition = true
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID, IsPaused: true})
	s.capture(2, 0)
	image := s.drone.CopyDisk()
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID})
	s.requireResults(s.consumer, "1:a", "2:aa")

	s.drone.RestoreDisk(image) // The task processes both frames again.
	s.drone.Start()
	s.World.RunFor(10 * time.Second)
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa")
	s.requireReport("the outputs of per-node tasks are held")
	require.True(t, s.getStatus("detect").HasHeldOutputs)
	require.Zero(t, s.spooler.Position.AcknowledgedCount)

	spools := s.Node("n9").Spool
	for _, report := range s.listSpools(spool.StateLoss) {
		require.NoError(t, s.runCommand(spools.Discard, report))
	}
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa", "4:aaaa")
	require.Zero(t, s.spooler.Position.AcknowledgedCount, "an earlier output is still held")
	for _, held := range s.listSpools(spool.StateHeld) {
		require.NoError(t, s.runCommand(spools.Release, held))
	}
	s.requireResults(s.consumer, "1:a", "2:aa", "4:aaaa", "1:a", "2:aa", "3:aaa")
	require.Equal(t, uint64(2), s.spooler.Position.AcknowledgedCount)
}

func TestPerNodeTaskReportsADamagedLogAndStartsAgain(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.capture(2, 0)
	s.requireResults(s.consumer, "1:a", "2:aa")
	s.drone.Crash()
	for _, stream := range s.drone.SyncedDisk().ListStreams(platform.SpaceNodeTask) {
		if ident.TaskID(stream.ID[0]).StageIndex() == 1 && stream.ID[2] == 0 {
			s.drone.DamageRecord(stream, s.drone.SyncedDisk().ListIndexes(stream)[1], 0)
		}
	}
	s.drone.Start()
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa")
	s.requireReport(`log of stage \\"detect\\" on node n9 is damaged`)
	require.Len(t, s.listSpools(spool.StateHeld), 1)
	require.Equal(t, "running", s.getStatus("detect").State)
}

func TestPerNodeTaskKeepsItsStateIfOnlyItsDefinitionIsDamaged(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.capture(2, 0)
	s.updateStages(perNodeSurvey)
	s.drone.Crash()
	for _, stream := range s.drone.SyncedDisk().ListStreams(platform.SpaceNodeTask) {
		if stream.ID[2] == 1 {
			s.drone.DamageRecord(stream, s.drone.SyncedDisk().ListIndexes(stream)[1], 0)
		}
	}
	s.drone.Start()
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa", "3:aaa")
}

func TestPerNodeTaskEndsAtADrainAfterItsBacklogAndKeepsItsState(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID, IsPaused: true})
	s.capture(2, 0)
	s.executeOperation(controlstate.Drain{Member: s.Node("n9").Env.Self})
	s.executeOperation(controlstate.SetPaused{ID: s.pipeline.ID})
	s.requireResults(s.consumer, "1:a", "2:aa")
	require.Equal(t, "ended", s.getStatus("detect").State)
	s.capture(1, 0)
	require.ErrorContains(t, errors.Join(s.spooler.Errors...), "node n9 is draining")

	s.executeOperation(controlstate.CancelDrain{Member: s.Node("n9").Env.Self})
	s.capture(1, 0)
	s.requireResults(s.consumer, "1:a", "2:aa", "4:aaa")
	s.executeOperation(controlstate.Revoke{Name: "n9"})
	s.waitUntil("the task has ended", func() bool { return strings.Contains(s.getStatus("detect").Reason, "was revoked") })
}

func TestPerNodeTaskEmitsToOneOrAllOfItsReaders(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, "- {name: frames, "+onDrone+", handler: route}\n- {name: local, inputs: [frames], "+onDrone+", handler: identity}\n"+
		"- {name: left, inputs: [frames], handler: identity}\n- {name: right, inputs: [frames], handler: identity}\n", 0)
	for _, key := range []string{"local", "left", "all", "right"} {
		s.spooler.Spool(key, []byte(key))
	}
	s.requireResults(s.readStage(1, gateway.OutputResults), "local", "all")
	s.requireResults(s.readStage(2, gateway.OutputResults), "left", "all")
	s.requireResults(s.consumer, "all", "right")
}

func TestOutputsOfAnAbsentNodeFollowAChangedGraph(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.leaveRange()
	s.capture(2, 0)
	readsFilter := strings.Replace(archiveStage, "[detect]", "[filter]", 1)
	s.updateStages(framesStage + detectStage + "- {name: filter, inputs: [detect], handler: count, parallelism: 2}\n" + readsFilter)
	s.World.Heal()
	s.requireResults(s.consumer, "1 1:a", "2 2:aa")
}

func TestResultsOfAnAbsentNodeSurviveTheAdditionOfAPerNodeReader(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, framesStage, 0)
	s.leaveRange()
	s.capture(2, 0)
	s.updateStages(framesStage + detectStage)
	s.World.Heal()
	s.requireResults(s.consumer, "1", "2")
	s.capture(1, 0)
	s.requireResults(s.readStage(1, gateway.OutputResults), "3:a")
}

func TestOutputForARemovedReaderBecomesADeadLetter(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey+"- {name: raw, inputs: [frames], handler: identity}\n", 0)
	s.leaveRange()
	s.capture(2, 0)
	s.updateStages(perNodeSurvey)
	s.World.Heal()
	s.requireResults(s.readStage(0, gateway.OutputDeadLetters), "1", "2")
	s.requireResults(s.readStage(2, gateway.OutputResults), "1:a", "2:aa")
}

func TestDeletionOfAPipelineHoldsTheOutputsAndFreesTheLogs(t *testing.T) {
	t.Parallel()
	s := startSurvey(t, perNodeSurvey, 0)
	s.leaveRange()
	s.capture(2, 0)
	s.executeOperation(controlstate.DeletePipeline{ID: s.pipeline.ID})
	s.World.Heal()
	s.waitUntil("the outputs are held", func() bool { return len(s.listSpools(spool.StateHeld)) == 1 })
	s.waitUntil("the logs are deleted", func() bool { return len(s.Node("n9").Env.Store.ListStreams(platform.SpaceNodeTask)) == 0 })

	var err error
	s.pipeline, err = s.Submit("name: survey\nstages:\n" + perNodeSurvey)
	require.NoError(t, err)
	s.World.RunFor(3 * time.Second)
	require.NoError(t, s.runCommand(s.Node("n9").Spool.Release, s.listSpools(spool.StateHeld)[0]))
	s.requireResults(s.readStage(2, gateway.OutputResults), "1:a", "2:aa")
}
