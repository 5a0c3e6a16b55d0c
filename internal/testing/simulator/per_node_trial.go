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
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	mergeStage           = "merge"
	droneCount           = 2
	smallSpoolLimitBytes = 512 << 10
)

// perNodeTrial runs a chain of per-node stages on drones that have their own faults, into a keyed replicated stage. Its operator
// updates the code of all stages, and rescales the last.
type perNodeTrial struct {
	*trial
	localStages []string
	drones      []*drone
	deadLetters *Consumer
	// diskLossCounts holds that count of the faultInjector when each frame was spooled, by index.
	diskLossCounts []int

	merged                    map[frameID]bool
	contentByID, versionByRun map[string]string
}

type drone struct {
	host      *sim.Host
	producer  *SpoolProducer
	consumer  *LocalConsumer
	hasReport bool
	// lossReporters holds, by frame index, the node that has ended the frame's run with SPOOL_LOST.
	lossReporters map[int]ident.Member
	checkedCount  uint64
}

// RunPerNodeTrial checks that the outputs of per-node tasks arrive at most once and in order under random faults, updates,
// rescales and full disks, and that all arrive with the right state unless their node's disk had a fault, which must be reported.
func RunPerNodeTrial(seed uint64) TrialResult {
	return runTrial(seed, func(base *trial, seed uint64) error {
		t := &perNodeTrial{trial: base, merged: map[frameID]bool{}, contentByID: map[string]string{}, versionByRun: map[string]string{}}
		if err := t.startDrones(seed); err != nil {
			return err
		}
		for round := 0; round < roundCount+1 && t.violation == nil; round++ {
			if err := t.runDroneRound(); err != nil {
				return fmt.Errorf("round %d: %w", round, err)
			}
		}
		return nil
	})
}

func (t *perNodeTrial) startDrones(seed uint64) (err error) {
	random := rand.New(rand.NewPCG(seed, 3))
	options := Options{Seed: seed, NodeCount: drawElement(random, 9, 10), Handlers: t.newRegistry(), SpoolLimitBytes: drawElement[int64](random, 0, 0, smallSpoolLimitBytes)}
	if t.cluster, err = StartCluster(options); err != nil {
		return err
	}
	var names []string
	for _, index := range random.Perm(options.NodeCount)[:droneCount] {
		names = append(names, t.cluster.World.Hosts()[index].Name)
	}
	if t.pipeline, err = t.cluster.Submit(t.drawDroneFile(random, names)); err != nil {
		return err
	}
	if err := t.cluster.WaitUntilHealthy(); err != nil {
		return err
	}
	t.faults = newFaultInjector(t.cluster, t.counts)
	t.faults.eventChoices = append([]string{"per-node task started", "retired code launched", "checkpoint started"}, ChangeEvents...)
	t.cluster.OnEvent(func(_, message string) { t.counts[message]++ })
	for _, name := range names {
		t.addDrone(name)
	}
	t.cluster.World.RunFor(time.Second) // A local consumer retains outputs only once its cursor is durable.
	t.deadLetters = t.cluster.NewConsumer(ident.NewTaskID(t.pipeline.ID, 0, 0), gateway.OutputDeadLetters, "consumer")
	t.followResults()
	if random.IntN(4) == 0 {
		t.useSmallDisks()
	}
	t.faults.repeatDuringRounds(changeInterval, t.updatePipeline)
	return nil
}

func (t *perNodeTrial) drawDroneFile(random *rand.Rand, names []string) string {
	file, input := "name: drones\nstages:\n", ""
	for index := range 1 + random.IntN(3) {
		name := fmt.Sprint("local", index)
		file += fmt.Sprintf("- {name: %s, inputs: [%s], placement: per_node, constraints: {name: [%s]}, handler: %s, checkpoint: %s, config: {version: 1}, "+
			"on_failure: dead_letter, max_attempts: 2, retry_delay: 10ms}\n",
			name, input, strings.Join(names, ", "), drawElement(random, "stateless", "keyed", "stateful"), drawElement(random, "auto", "auto", "auto", "every_step"))
		t.localStages, input = append(t.localStages, name), name
	}
	file += fmt.Sprintf("- {name: %s, inputs: [%s], handler: keyed, parallelism: %d, config: {version: 1}}\n", mergeStage, input, drawElement(random, 1, 2))
	t.cluster.events.logger.Info("TRIAL", "pipeline", file)
	return file
}

func (t *perNodeTrial) addDrone(name string) {
	added := &drone{host: t.cluster.World.Host(name), producer: t.cluster.NewSpoolProducer(name, t.pipeline), lossReporters: map[int]ident.Member{}}
	added.consumer = t.cluster.NewLocalConsumer(name, t.pipeline, t.localStages[len(t.localStages)-1])
	added.producer.OnLoss = func(messages []gateway.Message) {
		for _, message := range messages {
			lost, _ := decodeFrame(message.Payload)
			added.lossReporters[lost.Index] = added.host.Env().Self
		}
	}
	t.drones = append(t.drones, added)
	t.cluster.OnEvent(func(host, message string) {
		added.hasReport = added.hasReport || host == name && message == spool.OperatorLogMessage
	})
	t.faults.repeatDuringRounds(spoolInterval, func() { t.spoolFrame(added) })
	t.faults.repeatDuringRounds(2*spoolFaultInterval, func() {
		t.faults.injectFault(added.host)
		if t.cluster.World.DrawChance(0.3) {
			t.faults.oldDisks[name] = added.host.CopyDisk()
		}
	})
}

// spoolFrame mixes in payloads that fill a batch, and a few that span records.
func (t *perNodeTrial) spoolFrame(camera *drone) {
	random := t.cluster.World.Random
	paddingBytes := drawElement(random, 0, 0, 0, 100, 20_000)
	if random.IntN(100) == 0 && !t.hasSmallDisks {
		paddingBytes, camera.producer.StagesPayloads = 300_000, len(t.diskLossCounts)%3 > 0
	}
	spooled := frame{frameID: frameID{Index: len(t.diskLossCounts)}}
	t.diskLossCounts = append(t.diskLossCounts, t.faults.diskLossCount)
	camera.producer.Spool(fmt.Sprint(camera.host.Name, "/", random.IntN(keyCount)), spooled.encode(paddingBytes))
	t.checkAcknowledged(camera)
}

// followResults keeps a consumer on every task that the last stage has had.
func (t *perNodeTrial) followResults() {
	t.cluster.World.After(clientCheckInterval, t.followResults)
	pipeline := cmp.Or(t.cluster.GetPipeline(t.pipeline.ID), t.pipeline)
	for stageIndex := len(t.localStages); stageIndex < len(pipeline.Spec.Stages); stageIndex++ {
		for _, id := range ListTasks(pipeline, stageIndex) {
			if !slices.ContainsFunc(t.consumers, func(consumer *Consumer) bool { return consumer.task == id }) {
				t.consumers = append(t.consumers, t.cluster.NewConsumer(id, gateway.OutputResults, "consumer"))
			}
		}
	}
}

// updatePipeline submits an update, a rescale or a pause. It may fail.
func (t *perNodeTrial) updatePipeline() {
	through, random := t.cluster.DrawActiveNode(), t.cluster.World.Random
	if through == nil {
		return
	}
	pipeline, found := through.Control.State().Pipeline(t.pipeline.ID)
	if !found {
		return
	}
	updated, action := proto.CloneOf(spec.GetDefinition(pipeline.Spec)), drawElement(random, "update", "update", "update", "rescale", "rescale", "pause")
	var operation controlstate.Operation = controlstate.UpdatePipeline{ID: pipeline.ID, Revision: pipeline.Revision, Spec: updated}
	switch action {
	case "update":
		drawElement(random, updated.Stages...).Config["version"] = fmt.Sprint(pipeline.Revision + 1)
	case "rescale":
		spec.GetStage(updated, mergeStage).Parallelism = uint32(1 + random.IntN(3))
	case "pause":
		operation = controlstate.SetPaused{ID: pipeline.ID, IsPaused: !pipeline.IsPaused}
	}
	t.counts["operator: "+action]++
	t.cluster.events.logger.Info("OPERATOR", "action", action, "host", through.Env.Self.Name)
	t.submitAction(through, operation)
}

func (t *perNodeTrial) runDroneRound() error {
	world := t.cluster.World
	stallConsumers := func(isStalled bool) {
		t.stallConsumers(isStalled)
		t.drones[0].consumer.IsStalled = isStalled
	}
	stallConsumers(world.DrawChance(0.3))
	voterCount := len(listExpectedVoters(t.cluster.DrawActiveNode().Control.State()))
	t.faults.runRound(maxRoundDuration, drawFaultBudget(world, voterCount))
	stallConsumers(false)
	if err := t.cluster.WaitUntil(func() error { return cmp.Or(t.undoOperatorActions(), t.cluster.checkHealth(), t.checkDronesIdle()) }); err != nil {
		return fmt.Errorf("liveness: %w%s", err, t.cluster.DescribeTasks(t.pipeline))
	}
	if err := t.cluster.WaitUntil(t.checkFrames); err != nil {
		return err
	}
	if world.DrawChance(0.7) {
		return t.discardReports()
	}
	return nil
}

// discardReports deletes the reports and the held outputs, so that the drones upload again in the next round.
func (t *perNodeTrial) discardReports() (err error) {
	for _, reporter := range t.listActiveDrones() {
		spools := t.cluster.Node(reporter.host.Name).Spool
		for _, status := range spools.ListStatuses() {
			if spool.NeedsOperator(status) {
				t.counts["operator: discard"]++
				err = errors.Join(err, t.cluster.Await(func(done func(error)) { spools.Discard(status.Id, done) }))
			}
		}
	}
	t.cluster.World.RunFor(time.Second)
	return err
}

func (t *perNodeTrial) listActiveDrones() []*drone {
	return slices.DeleteFunc(slices.Clone(t.drones), func(listed *drone) bool { return t.faults.isRetired[listed.host.Name] })
}
