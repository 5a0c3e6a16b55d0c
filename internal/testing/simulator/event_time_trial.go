package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/testing/windowmodel"
	"furrow.example/furrow/task"
)

const (
	// Event time runs eventTimeFactor times as fast as the world, so that no calendar clock can stand in for a watermark.
	eventTimeFactor      = 10
	trialAllowedLateness = 4 * time.Second
	trialIdleTimeout     = 15 * time.Second
	trialLimits          = "allowed_lateness: 4s, idle_timeout: 15s"
)

// eventTimeTrial sends messages out of order to a window or a join, and compares all its results with windowmodel.
type eventTimeTrial struct {
	*trial
	// spooler is nil unless the stage left gets its messages from a drone.
	spooler   *SpoolProducer
	published []task.Message
	isSending bool
}

// statefulRelay passes its messages on, and needs a replay between the watermarks of its input.
var statefulRelay = task.Stateful(func(ctx task.Context, payloads *[][]byte, message task.Message) error {
	*payloads = append(*payloads, message.Payload)
	ctx.Emit(message.Key, message.Payload)
	return nil
})

// RunEventTimeTrial is RunTrial for a pipeline with a window or a join, whose stages are rescaled during the faults.
func RunEventTimeTrial(seed uint64) TrialResult {
	return runTrial(seed, func(base *trial, seed uint64) (err error) {
		t, random := &eventTimeTrial{trial: base}, rand.New(rand.NewPCG(seed, 35))
		options := Options{Seed: seed, NodeCount: drawElement(random, 5, 7, 9), Handlers: task.Registry{"describe": windowmodel.Handler, "stateful": statefulRelay}}
		if t.cluster, err = StartCluster(options); err != nil {
			return err
		}
		origin := drawElement(random, "producer", "spool", "per-node task")
		t.counts["origin: "+origin]++
		file := t.drawPipelineFile(random, origin)
		t.cluster.events.logger.Info("TRIAL", "pipeline", file)
		if t.pipeline, err = t.cluster.Submit(file); err != nil {
			return err
		}
		if err := t.cluster.WaitUntilHealthy(); err != nil {
			return err
		}
		if origin != "producer" {
			t.spooler = t.cluster.NewSpoolProducer("n4", t.pipeline)
		}
		if err := t.runPhases(); err != nil {
			return fmt.Errorf("%w\n%s%s", err, file, t.cluster.DescribeTasks(t.pipeline))
		}
		return nil
	})
}

func (t *eventTimeTrial) drawPipelineFile(random *rand.Rand, origin string) string {
	drawParallelism := func() string { return fmt.Sprint("parallelism: ", 1+random.IntN(3)) }
	drawHandler := func() string {
		return drawElement(random, "identity", "identity", "stateful", "stateful, standby: true") + ", "
	}
	left := drawHandler() + drawParallelism()
	if origin == "per-node task" {
		left = drawElement(random, "identity", "stateful") + ", placement: per_node, constraints: {name: n4}"
	}
	operator := drawElement(random, "window: {size: 7s", "window: {size: 9s, slide: 2s", "window: {gap: 8s", "join: {left: left, right: relay, tolerance: 12s")
	t.counts[operator[:strings.LastIndex(operator, ":")]]++
	lines := []string{
		"name: trial\nstages:",
		"- {name: left, handler: " + left + "}",
		"- {name: right, handler: " + drawHandler() + drawParallelism() + "}",
		"- {name: relay, inputs: [right], handler: " + drawHandler() + drawParallelism() + "}",
		fmt.Sprintf("- {name: first, inputs: [left, relay], handler: describe, %s, %s, %s}}", drawParallelism(), operator, trialLimits),
		"- {name: second, inputs: [first], handler: identity, " + drawParallelism() + "}",
		"- {name: results, inputs: [second], handler: identity}",
	}
	if random.IntN(3) == 0 {
		t.counts["second window"]++
		lines[5] = "- {name: second, inputs: [first], handler: describe, window: {size: 20s, allowed_lateness: 0s, idle_timeout: 15s}}"
	}
	return strings.Join(lines, "\n")
}

func (t *eventTimeTrial) runPhases() error {
	world := t.cluster.World
	t.faults = newFaultInjector(t.cluster, t.counts)
	t.faults.eventChoices = append(slices.Clone(targetEvents), ChangeEvents...)
	t.faults.repeatDuringRounds(changeInterval, t.rescaleStage)
	t.cluster.OnEvent(func(_, message string) { t.counts[message]++ })
	results := t.cluster.NewConsumer(ident.NewTaskID(t.pipeline.ID, 5, 0), gateway.OutputResults, "consumer")

	t.isSending = true
	t.sendMessages()
	world.RunFor(trialIdleTimeout + 3*time.Second)
	if t.counts["results before the faults"] += len(results.Results); t.spooler != nil && world.DrawChance(0.5) {
		t.counts["absence beyond the idle timeout"]++
		world.Isolate("n4")
		world.RunFor(2 * trialIdleTimeout)
	}
	for range roundCount {
		budget := faultBudget{canRestart: true} // The messages of a spool are on one disk.
		if t.spooler == nil {
			budget = drawFaultBudget(world, len(listExpectedVoters(t.cluster.DrawActiveNode().Control.State())))
		}
		t.faults.runRound(world.DrawDuration(maxRoundDuration), budget)
		if err := t.cluster.WaitUntilHealthy(); err != nil {
			return err
		}
	}
	t.isSending = false

	expected := t.computeResults()
	for deadline := world.Now() + 4*SettleTimeout; len(results.Results) < len(expected) && world.Now() < deadline; {
		world.RunFor(time.Second)
	}
	t.counts["results"] += len(expected)
	return cmp.Or(results.Violation, compareResults(expected, results.Results))
}

// sendMessages gives each message an event time of its own, so that the order of arrival has no effect on the results.
func (t *eventTimeTrial) sendMessages() {
	world := t.cluster.World
	if !t.isSending {
		return
	}
	world.After(publishInterval, t.sendMessages)
	for stageIndex, stage := range []string{"left", "relay"} {
		disorder := world.DrawDuration(trialAllowedLateness - time.Millisecond).Truncate(time.Millisecond)
		message := task.Message{
			Key: fmt.Sprint("key", world.Random.IntN(keyCount)), Payload: fmt.Append(nil, len(t.published)), Stage: stage,
			EventTime: time.Unix(1e9, 0).Add((eventTimeFactor * world.Now()).Truncate(time.Millisecond) - disorder + time.Duration(len(t.published))),
		}
		sent := gateway.Message{Key: message.Key, Payload: message.Payload, Metadata: metadata.Encode(message.EventTime, nil)}
		if t.published = append(t.published, message); stageIndex == 0 && t.spooler != nil {
			t.spooler.SpoolMessage(sent)
			continue
		}
		tasks := ListTasks(t.pipeline, stageIndex)
		id := tasks[task.SelectPartition(message.Key, len(tasks))]
		if t.producers[id] == nil {
			t.producers[id] = t.cluster.NewProducer(id, "producer")
		}
		t.producers[id].PublishMessage(sent)
	}
}

func (t *eventTimeTrial) rescaleStage() {
	through, random := t.cluster.DrawActiveNode(), t.cluster.World.Random
	if through == nil {
		return
	}
	if pipeline, found := through.Control.State().Pipeline(t.pipeline.ID); found {
		updated := proto.CloneOf(spec.GetDefinition(pipeline.Spec))
		stage := spec.GetStage(updated, drawElement(random, "first", "first", "second", "relay", "right"))
		if stage.Handler == "stateful" {
			return
		}
		stage.Parallelism = uint32(1 + random.IntN(4))
		t.cluster.events.logger.Info("OPERATOR", "action", "rescale", "stage", stage.Name, "parallelism", stage.Parallelism)
		t.submitAction(through, controlstate.UpdatePipeline{ID: pipeline.ID, Revision: pipeline.Revision, Spec: updated})
	}
}

func (t *eventTimeTrial) computeResults() []task.Message {
	messages := t.published
	for _, stage := range t.pipeline.Spec.Stages {
		if stage.EventTime != nil {
			messages = windowmodel.Compute(stage.EventTime, messages)
		}
	}
	return messages
}

// compareResults requires the order within each key.
func compareResults(expected []task.Message, results []gateway.Result) error {
	results = slices.Clone(results)
	slices.SortStableFunc(results, func(a, b gateway.Result) int { return strings.Compare(a.Key, b.Key) })
	for index, message := range expected {
		if index == len(results) {
			return fmt.Errorf("the result %s is missing", message.Payload)
		}
		if eventTime, _ := metadata.Decode(results[index].Metadata); string(results[index].Payload) != string(message.Payload) || !eventTime.Equal(message.EventTime) {
			return fmt.Errorf("of %d results, one is %s at %v; expected %d, and %s at %v",
				len(results), results[index].Payload, eventTime, len(expected), message.Payload, message.EventTime.UTC())
		}
	}
	if len(results) > len(expected) {
		return errors.New("there are more results than expected")
	}
	return nil
}
