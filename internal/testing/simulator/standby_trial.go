package simulator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const standbyFaultInterval = 1500 * time.Millisecond

// standbyTrial is a trial whose last stage has a hot standby. Additional faults hit that standby and its owner, because
// faults on random nodes rarely promote a standby that has itself been rolled back.
type standbyTrial struct {
	*trial
	hotTask      ident.TaskID
	isRolledBack map[string]bool
}

// RunStandbyTrial is RunTrial for a pipeline with a hot standby, whose launch and steps may take time.
func RunStandbyTrial(seed uint64) TrialResult {
	return runTrial(seed, func(base *trial, seed uint64) error {
		t, random := &standbyTrial{trial: base, isRolledBack: map[string]bool{}}, rand.New(rand.NewPCG(seed, 3))
		t.useChecksOfFixedGraph()
		delays := TaskDelays{StartupTime: drawElement(random, 0, 400*time.Millisecond), StepTime: drawElement(random, 0, 30*time.Millisecond)}
		t.wrapLauncher = DelayTasks(func(string, *furrowv1.StageSpec) TaskDelays { return delays })
		if err := t.start(seed, random, drawHotChainFile); err != nil {
			return err
		}
		t.hotTask = ident.NewTaskID(t.pipeline.ID, len(t.pipeline.Spec.Stages)-1, 0)
		t.cluster.OnEvent(func(host, message string) {
			if message == "hot standby promoted" && t.isRolledBack[host] {
				t.counts["hot standby promoted on a stale disk"]++
			}
		})
		for index := range keyCount { // These cause the first checkpoint.
			t.publishWithKey(index, 20_000)
		}
		t.cluster.World.RunFor(5 * time.Second)
		t.faults.eventChoices = []string{"standby is hot", "hot standby promoted", "checkpoint started"}
		t.faults.repeatDuringRounds(standbyFaultInterval, t.injectAtHotTask)
		return t.runRounds()
	})
}

func drawHotChainFile(random *rand.Rand) string {
	file, input := "name: trial\nstages:\n", ""
	for index := range 1 + random.IntN(2) {
		file += fmt.Sprintf("- {name: s%d, inputs: [%s], handler: stateful, standby: %t, config: {parameters: %d@0}}\n",
			index, input, random.IntN(2) == 0, hotStateBytes)
		input = fmt.Sprint("s", index)
	}
	return file
}

func (t *standbyTrial) injectAtHotTask() {
	faults, world, record := t.faults, t.cluster.World, t.cluster.GetTask(t.hotTask)
	if record == nil || record.Standby == "" || record.Owner.IsZero() {
		return
	}
	standby := world.Host(record.Standby)
	if _, found := faults.oldDisks[standby.Name]; !found {
		faults.oldDisks[standby.Name] = standby.CopyDisk()
	}
	switch world.Random.IntN(3) {
	case 0:
		faults.injectFault(world.Host(record.Owner.Name))
	case 1:
		faults.injectFault(standby)
	default:
		faults.startFault(faultKind{"stale standby", t.rollBackStandby}, standby)
	}
}

// rollBackStandby restarts host before its failure is detected, so that it can remain the standby.
func (t *standbyTrial) rollBackStandby(faults *faultInjector, host *sim.Host) (end func()) {
	if end = faults.rollBackDisk(host); end != nil {
		t.isRolledBack[host.Name] = true
		end()
	}
	return end
}
