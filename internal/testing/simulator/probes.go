package simulator

import (
	"fmt"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const probeInterval = time.Second

// probe is a submission made during faults, with what its submitter was told.
type probe struct {
	id                    ident.PipelineID
	isAccepted, isRefused bool
}

func (t *trial) submitProbe() {
	through := t.cluster.DrawActiveNode()
	if through == nil {
		return
	}
	submitted := &probe{id: ident.NewPipelineID(t.cluster.World.Random.Uint64())}
	t.probes = append(t.probes, submitted)
	submitOperation(through, controlstate.CreatePipeline{ID: submitted.id, Spec: &furrowv1.PipelineSpec{
		Name:   fmt.Sprint("probe-", submitted.id),
		Stages: []*furrowv1.StageSpec{{Name: "only", Handler: "identity", Parallelism: 1, MaxAttempts: 1}},
	}}, func(err error) {
		submitted.isAccepted, submitted.isRefused = err == nil, err != nil && errcode.Of(err) != errcode.OutcomeUnknown
		t.counts["probe answered "+string(errcode.Of(err))]++
	})
}

// checkProbes deletes the probes, which tells in consensus order whether each exists.
func (t *trial) checkProbes() error {
	probes := t.probes
	t.probes = nil
	for _, submitted := range probes {
		wasAccepted := submitted.isAccepted
		err := t.cluster.Execute(t.cluster.DrawActiveNode(), controlstate.DeletePipeline{ID: submitted.id})
		switch {
		case err != nil && errcode.Of(err) != errcode.NotFound:
			return fmt.Errorf("liveness: delete a probe in a healthy cluster: %w", err)
		case err != nil && wasAccepted:
			return fmt.Errorf("P5: accepted pipeline %x was lost", submitted.id)
		case err == nil && submitted.isRefused:
			return fmt.Errorf("P5: refused pipeline %x exists", submitted.id)
		}
	}
	return nil
}
