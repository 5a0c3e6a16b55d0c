package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

const (
	keyCount         = 8
	roundCount       = 2
	maxRoundDuration = 8 * time.Second
	publishInterval  = 150 * time.Millisecond
	// excessiveSettleTime outlasts the errors that end by themselves.
	excessiveSettleTime = 12 * time.Second

	fifteenVoterNodeCount = 46
	smallDiskBytes        = 4 << 20
)

// TrialResult describes one run of RunTrial.
type TrialResult struct {
	// Counts says how often each kind of fault and each logged event happened.
	Counts map[string]int
	// Digest is the same in every run of one seed.
	Digest uint64
	// Err is the first broken promise, or the reason why the cluster did not recover.
	Err error
}

type trial struct {
	*history
	cluster   *Cluster
	faults    *faultInjector
	producers map[ident.TaskID]*Producer
	consumers []*Consumer
	probes    []*probe
	counts    map[string]int

	// checkProgress returns an error until every message is delivered. checkRecords reports the violations in the history.
	checkProgress func() error
	checkRecords  func(isComplete bool)

	// editOptions, unless nil, changes the cluster that the trial has drawn.
	editOptions      func(*Options)
	wrapLauncher     func(platform.Clock, executor.Launcher) executor.Launcher
	wrapTask         func(task.Task) task.Task
	hasSmallDisks    bool
	hasChecksums     bool
	hasBursts        bool
	hasLargeMessages bool
	// pendingActionDeadline is when the last operator action has been answered or has timed out.
	pendingActionDeadline time.Duration
}

// RunTrial draws a cluster, a pipeline and rounds of faults from seed. It checks safety throughout, and liveness
// after each round.
func RunTrial(seed uint64) TrialResult { return runTrial(seed, (*trial).run) }

func runTrial(seed uint64, run func(*trial, uint64) error) (result TrialResult) {
	t := &trial{history: newHistory(), producers: map[ident.TaskID]*Producer{}, counts: map[string]int{}}
	defer func() {
		if value := recover(); value != nil {
			result.Err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	err := run(t, seed)
	for _, incarnation := range t.cluster.incarnations {
		t.addCounters("epaxos: ", reflect.ValueOf(incarnation.Control.ConsensusCounters()))
	}
	return TrialResult{Counts: t.counts, Digest: t.cluster.World.Traffic().Digest, Err: errors.Join(t.violation, err)}
}

// start runs the pipeline that drawFile returns, with its clients and the operator.
func (t *trial) start(seed uint64, random *rand.Rand, drawFile func(*rand.Rand) string) (err error) {
	getTime := func() time.Duration { return t.cluster.World.Now() }
	hasSmallDisks := func() bool { return t.hasSmallDisks }
	handlers := (&workload{
		history: t.history, getTime: getTime, hasSmallDisks: hasSmallDisks, hasChecksums: t.hasChecksums, liveInstances: map[instanceKey]*tracedTask{},
	}).newRegistry()
	nodeCount := drawElement(random, 3, 4, 5, 7, 9, 9, 10, 13)
	if random.IntN(100) == 0 {
		nodeCount = fifteenVoterNodeCount
	}
	options := Options{Seed: seed, NodeCount: nodeCount, Handlers: wrapRegistry(handlers, t.wrapTask), WrapLauncher: t.wrapLauncher}
	if t.editOptions != nil {
		t.editOptions(&options)
	}
	if t.cluster, err = StartCluster(options); err != nil {
		return err
	}
	t.counts[fmt.Sprintf("clusters of %02d nodes", options.NodeCount)]++
	pipelineFile := drawFile(random)
	t.cluster.events.logger.Info("TRIAL", "nodes", options.NodeCount, "pipeline", pipelineFile)
	if t.pipeline, err = t.cluster.Submit(pipelineFile); err != nil {
		return err
	}
	t.faults = newFaultInjector(t.cluster, t.counts)
	t.cluster.OnEvent(func(_, message string) { t.counts[message]++ })
	t.startClients()

	if random.IntN(5) == 0 && !t.hasLargeMessages {
		t.useSmallDisks()
	}
	if random.IntN(2) == 0 {
		t.faults.repeatDuringRounds(operatorInterval, t.runOperatorAction)
	}
	return nil
}

func (t *trial) runRounds() error {
	for round := range roundCount {
		if err := t.runRound(); err != nil || t.violation != nil {
			return errors.Join(fmt.Errorf("%d nodes, round %d", len(t.cluster.World.Hosts()), round), err)
		}
	}
	return nil
}

func (t *trial) useChecksOfFixedGraph() {
	t.checkProgress = func() error { return cmp.Or(t.checkDelivered(), t.checkTimersExpired()) }
	t.checkRecords = func(isComplete bool) {
		t.checkResults()
		t.checkHistory(isComplete)
	}
}

func (t *trial) run(seed uint64) error {
	t.useChecksOfFixedGraph()
	random := rand.New(rand.NewPCG(seed, 1))
	if err := t.start(seed, random, drawPipelineFile); err != nil {
		return err
	}
	if err := t.runRounds(); err != nil {
		return err
	}
	if random.IntN(8) == 0 {
		return t.runExcessiveRound()
	}
	if random.IntN(3) == 0 {
		return t.runOutageRound()
	}
	return nil
}

// runRound requires all promises, and a healthy cluster once the faults have ended.
func (t *trial) runRound() error {
	world := t.cluster.World
	t.stallConsumers(t.hasSmallDisks && world.DrawChance(0.7))
	duration, voterCount := world.DrawDuration(maxRoundDuration), len(listExpectedVoters(t.cluster.DrawActiveNode().Control.State()))
	t.faults.runRound(duration, drawFaultBudget(world, voterCount))
	t.stallConsumers(false)
	return t.checkRecovery()
}

// checkRecovery ends a round.
func (t *trial) checkRecovery() error {
	checkRecovered := func() error {
		return cmp.Or(t.undoOperatorActions(), t.checkProgress(), t.cluster.checkHealth())
	}
	err := t.cluster.WaitUntil(checkRecovered)
	if err != nil && t.hasBursts {
		err = t.waitForEveryStepBacklog(checkRecovered)
	}
	t.countStoredDirectories()
	t.checkRecords(err == nil)
	if err != nil {
		return fmt.Errorf("liveness: %w%s", errors.Join(err, t.cluster.checkHealth()), t.cluster.DescribeTasks(t.pipeline))
	}
	return t.checkProbes()
}

// runExcessiveRound destroys more disks than the promises cover. Delivery may then stop, but only with an explicit
// error, and what is delivered must have no gap.
func (t *trial) runExcessiveRound() error {
	world := t.cluster.World
	if duration := world.DrawDuration(maxRoundDuration / 2); world.DrawChance(0.4) {
		t.faults.runRound(duration, excessiveBudget)
	} else {
		world.After(world.DrawDuration(duration), t.destroyReplicas)
		t.faults.runRound(duration, faultBudget{})
	}
	world.RunFor(excessiveSettleTime)
	err := t.cluster.WaitUntil(func() error {
		if err := t.checkDelivered(); err != nil && !t.hasExplicitError() {
			return errors.Join(t.undoOperatorActions(), err)
		}
		return nil
	})
	t.checkResults()
	t.checkHistory(t.checkDelivered() == nil)
	if err != nil {
		return fmt.Errorf("silent stall beyond the promises: %w%s", err, t.cluster.DescribeTasks(t.pipeline))
	}
	return nil
}

// destroyReplicas wipes or corrupts all replicas of one task. Random losses destroy the quorum first.
func (t *trial) destroyReplicas() {
	world := t.cluster.World
	id := drawElement(world.Random, ListTasks(t.pipeline, world.Random.IntN(len(t.pipeline.Spec.Stages)))...)
	for _, name := range t.cluster.GetTaskStatus(id).Replicas {
		host := world.Host(name)
		drawElement(world.Random, host.WipeDisk, host.CorruptDisk)()
		t.faults.startHost(host)
		t.counts["fault: lost disk"]++
		t.faults.diskLossCount++
	}
}

func (t *trial) useSmallDisks() {
	t.hasSmallDisks, t.cluster.nodesWithReducedCapacity = true, slices.Clone(t.cluster.incarnations)
	for _, host := range t.cluster.World.Hosts() {
		host.DiskCapacity = smallDiskBytes
	}
}

func (t *trial) stallConsumers(isStalled bool) {
	for _, consumer := range t.consumers {
		if consumer.IsStalled && strings.Contains(t.cluster.GetTaskStatus(consumer.task).Reason, "too full") {
			t.counts["backpressure"]++
		}
		consumer.IsStalled = isStalled
	}
}

// addCounters adds each uint64 field of a struct, and of the structs within it, to the counts.
func (t *trial) addCounters(prefix string, counters reflect.Value) {
	for field, value := range counters.Fields() {
		if value.Kind() == reflect.Struct {
			t.addCounters(prefix, value)
		} else {
			t.counts[prefix+field.Name] += int(value.Uint())
		}
	}
}

func (t *trial) startClients() {
	for _, stageIndex := range spec.ListSources(t.pipeline.Spec) {
		for _, id := range ListTasks(t.pipeline, stageIndex) {
			t.producers[id] = t.cluster.NewProducer(id, "producer")
			t.producers[id].OnAcknowledged = t.checkThreeCopies
		}
	}
	for _, stageIndex := range spec.ListFinals(t.pipeline.Spec) {
		for _, id := range ListTasks(t.pipeline, stageIndex) {
			t.consumers = append(t.consumers, t.cluster.NewConsumer(id, gateway.OutputResults, "consumer"))
		}
	}
	t.faults.repeatDuringRounds(publishInterval, t.publishMessage)
	t.faults.repeatDuringRounds(probeInterval, t.submitProbe)
}

// publishMessage mixes in payloads that are large enough to cause checkpoints, and a few that span log entries.
func (t *trial) publishMessage() {
	random := t.cluster.World.Random
	paddingBytes := drawElement(random, 0, 0, 0, 100, 40_000)
	if t.hasSmallDisks {
		paddingBytes = drawElement(random, 0, 60_000, 60_000)
	} else if random.IntN(200) == 0 {
		paddingBytes = 400_000
	}
	t.publishWithKey(random.IntN(keyCount), paddingBytes)
}

func (t *trial) publishWithKey(keyIndex, paddingBytes int) {
	key, random := fmt.Sprint("key", keyIndex), t.cluster.World.Random
	tasks := ListTasks(t.pipeline, drawElement(random, spec.ListSources(t.pipeline.Spec)...))
	id := tasks[task.SelectPartition(key, len(tasks))]
	t.producers[id].Publish(key, t.addStep(&step{task: id, key: key, diskLossCount: t.faults.diskLossCount}).encodePayload(paddingBytes))
}
