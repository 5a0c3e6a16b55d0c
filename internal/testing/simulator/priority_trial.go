package simulator

import (
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// RunPriorityTrial is RunTrial on the nodes' own transport, with updates that keep changing the pipeline's priority. Each change
// lets later messages of a task overtake earlier ones.
func RunPriorityTrial(seed uint64) TrialResult {
	return runTrial(seed, func(t *trial, seed uint64) error {
		t.useChecksOfFixedGraph()
		t.editOptions = func(options *Options) {
			options.Link = sim.Link{Delay: RadioLink.Delay, Loss: RadioLink.Loss, BytesPerSecond: 2_500_000, HasTransport: true}
		}
		if err := t.start(seed, rand.New(rand.NewPCG(seed, 31)), drawPipelineFile); err != nil {
			return err
		}
		t.faults.repeatDuringRounds(operatorInterval/2, t.changePriority)
		return t.runRounds()
	})
}

func (t *trial) changePriority() {
	through := t.cluster.DrawActiveNode()
	if through == nil {
		return
	}
	if pipeline, found := through.Control.State().Pipeline(t.pipeline.ID); found {
		t.counts["priority: "+spec.FormatPriority(pipeline.Spec.Priority)]++
		updated := proto.CloneOf(spec.GetDefinition(pipeline.Spec))
		updated.Priority = furrowv1.Priority(t.cluster.World.Random.IntN(int(ident.PriorityCount)))
		t.submitAction(through, controlstate.UpdatePipeline{ID: pipeline.ID, Revision: pipeline.Revision, Spec: updated})
	}
}
