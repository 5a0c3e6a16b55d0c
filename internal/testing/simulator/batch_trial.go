package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	burstInterval = 1500 * time.Millisecond
	maxBurstCount = 60
	// batchFaultChance is the probability that a write with a part of a batch triggers a fault on its sender.
	batchFaultChance = 0.05
	// A task with checkpoint: every_step and hotStateBytes runs about five steps a second. After SettleTimeout, such tasks
	// must run minBacklogSteps in each backlogInterval.
	minBacklogSteps = 5
	backlogInterval = 5 * time.Second
)

// RunBatchTrial is RunTrial for stateful tasks that have a checksum and receive bursts, so that their steps share records.
func RunBatchTrial(seed uint64) TrialResult {
	return runTrial(seed, func(t *trial, seed uint64) error {
		t.useChecksOfFixedGraph()
		t.hasChecksums, t.hasBursts = true, true
		if err := t.start(seed, rand.New(rand.NewPCG(seed, 5)), drawPipelineFile); err != nil {
			return err
		}
		world := t.cluster.World
		intercept := world.Intercept
		world.Intercept = func(packet sim.Packet) bool {
			if hasIncompleteBatch(packet) {
				t.counts["writes of a fragmented batch"]++
				if t.faults.isActive && world.DrawChance(batchFaultChance) {
					t.counts["fault at: write of a fragmented batch"]++
					t.faults.injectAtStep(packet.From.Name, 1)
				}
			}
			return intercept(packet)
		}
		t.faults.repeatDuringRounds(burstInterval, t.publishBurst)
		return t.runRounds()
	})
}

// waitForEveryStepBacklog returns the result of check once it is nil, or once the stages with checkpoint: every_step have run
// fewer than minBacklogSteps in backlogInterval.
func (t *trial) waitForEveryStepBacklog(check func() error) error {
	countSteps := func() (stepCount int) {
		for stageIndex, stage := range t.pipeline.Spec.Stages {
			for _, id := range ListTasks(t.pipeline, stageIndex) {
				if stage.CheckpointEveryStep {
					stepCount += int(t.cluster.GetTaskStatus(id).InputCount)
				}
			}
		}
		return stepCount
	}
	for {
		previousCount := countSteps()
		t.cluster.World.RunFor(backlogInterval)
		t.counts["intervals of an every_step backlog"]++
		if countSteps() < previousCount+minBacklogSteps {
			return check()
		}
		if check() == nil {
			return nil
		}
	}
}

func (t *trial) publishBurst() {
	random := t.cluster.World.Random
	paddingBytes := drawElement(random, 0, 2000, 4000)
	for range random.IntN(maxBurstCount) {
		t.publishWithKey(random.IntN(keyCount), paddingBytes)
	}
}

// hasIncompleteBatch reports whether packet writes a fragment of a batch other than its last. Those of other records fill their entries.
func hasIncompleteBatch(packet sim.Packet) bool {
	var batch replogpb.Batch
	if packet.Service != platform.ServiceLog || packet.Class != platform.ClassData || batch.UnmarshalVT(packet.Payload) != nil {
		return false
	}
	return slices.ContainsFunc(batch.Messages, func(message *replogpb.Message) bool {
		return slices.ContainsFunc(message.GetWrite().GetEntries().GetData(), func(data []byte) bool {
			var entry steplogpb.Entry
			return len(data) < replog.MaxEntryBytes/2 && entry.UnmarshalVT(data) == nil && entry.GetFragment() != nil && !entry.GetFragment().IsLast
		})
	})
}
