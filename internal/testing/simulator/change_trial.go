package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	changeInterval  = 1200 * time.Millisecond
	maxChangeStages = 6
)

// ChangeEvents are the steps of a change of a pipeline's graph, as the nodes log them.
var ChangeEvents = []string{"task acquired", "layout switched", "entries handed over", "moved state received", "input ended", "task ended", "task released"}

// changeTrial is a trial whose operator adds, removes and rescales stages, often before the last change is complete. Its
// graph is a tree, so every stage must receive each key's messages in the order in which they were published.
type changeTrial struct {
	*trial
	// stageCount is the number of names that have been used.
	stageCount int
	// markedRevision is the revision after which one more message with each key was published.
	markedRevision uint64
}

// RunChangeTrial is RunTrial for a pipeline whose graph changes during the faults.
func RunChangeTrial(seed uint64) TrialResult {
	return runTrial(seed, func(base *trial, seed uint64) error {
		t := &changeTrial{trial: base}
		t.checkProgress, t.checkRecords = t.checkChangesComplete, t.checkKeyOrder
		if err := t.start(seed, rand.New(rand.NewPCG(seed, 2)), t.drawChainFile); err != nil {
			return err
		}
		for _, producer := range t.producers {
			producer.OnAcknowledged = nil // Its search for copies assumes the first graph.
		}
		t.faults.eventChoices = append([]string{"moved state received", "task released"}, ChangeEvents...) // Few rounds have these two.
		t.faults.repeatDuringRounds(changeInterval, t.changeGraph)
		t.followOutputs()
		return t.runRounds()
	})
}

func (t *changeTrial) drawChainFile(random *rand.Rand) string {
	var file strings.Builder
	file.WriteString("name: trial\nstages:\n")
	for index := range 1 + random.IntN(3) {
		input := ""
		if index > 0 {
			input = fmt.Sprint("s", index-1)
		}
		file.WriteString(t.drawStageLine(random, input, 0))
	}
	return file.String()
}

func (t *changeTrial) drawStageLine(random *rand.Rand, input string, revision uint64) string {
	t.stageCount++
	return fmt.Sprintf("- {name: s%d, inputs: [%s], handler: %s, parallelism: %d, standby: %t, config: {parameters: %d@%d}}\n",
		t.stageCount-1, input, drawElement(random, "keyed", "keyed", "stateless", "stateful"), drawElement(random, 1, 2),
		random.IntN(4) == 0, drawElement(random, 0, 100, 40_000, hotStateBytes), revision)
}

// changeGraph submits an update with one or two changes. It may fail.
func (t *changeTrial) changeGraph() {
	through, random := t.cluster.DrawActiveNode(), t.cluster.World.Random
	if through == nil {
		return
	}
	pipeline, found := through.Control.State().Pipeline(t.pipeline.ID)
	if !found {
		return
	}
	updated := proto.CloneOf(spec.GetDefinition(pipeline.Spec))
	for range drawElement(random, 1, 1, 2) {
		t.drawChange(updated, pipeline.Revision+1)
	}
	t.cluster.events.logger.Info("OPERATOR", "action", "change", "host", through.Env.Self.Name, "revision", pipeline.Revision+1, "spec", updated)
	t.submitAction(through, controlstate.UpdatePipeline{ID: pipeline.ID, Revision: pipeline.Revision, Spec: updated})
}

func (t *changeTrial) drawChange(definition *furrowv1.PipelineSpec, revision uint64) {
	random := t.cluster.World.Random
	stage := drawElement(random, definition.Stages...)
	redirectReaders := func(inputs []string, chance float64) {
		for _, reader := range definition.Stages {
			if slices.Contains(reader.Inputs, stage.Name) && t.cluster.World.DrawChance(chance) {
				reader.Inputs = inputs
			}
		}
	}
	switch change := drawElement(random, "rescale", "rescale", "add", "remove"); {
	case change == "rescale" && stage.Handler != "stateful":
		stateBytes, _ := splitParameters(stage.Config)
		// The revision tells the new tasks from earlier ones with the same partition.
		stage.Parallelism, stage.Config["parameters"] = uint32(1+random.IntN(4)), fmt.Sprintf("%s@%d", stateBytes, revision)
	case change == "add" && len(definition.Stages) < maxChangeStages:
		file, _ := spec.Parse([]byte("name: added\nstages:\n" + t.drawStageLine(random, "", revision)))
		added := file.Pipeline.Stages[0]
		redirectReaders([]string{added.Name}, 0.5)
		added.Inputs, definition.Stages = []string{stage.Name}, append(definition.Stages, added)
	case change == "remove" && len(stage.Inputs) > 0:
		redirectReaders(stage.Inputs, 1)
		definition.Stages = slices.DeleteFunc(definition.Stages, func(other *furrowv1.StageSpec) bool { return other == stage })
	}
}

// followOutputs keeps a consumer on every task that has results.
func (t *changeTrial) followOutputs() {
	t.cluster.World.After(clientCheckInterval, t.followOutputs)
	pipeline := t.cluster.GetPipeline(t.pipeline.ID)
	if pipeline == nil {
		return
	}
	for stageIndex, stage := range pipeline.Layout.GetStages() {
		for _, id := range ListTasks(pipeline, stageIndex) {
			if stage.HasResults && !slices.ContainsFunc(t.consumers, func(consumer *Consumer) bool { return consumer.task == id }) {
				t.consumers = append(t.consumers, t.cluster.NewConsumer(id, gateway.OutputResults, "consumer"))
			}
		}
	}
}
