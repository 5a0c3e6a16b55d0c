package simulator

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"furrow.example/furrow/internal/gateway"
	"furrow.example/furrow/internal/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/sim"
	"furrow.example/furrow/internal/spec"
	"furrow.example/furrow/task"
)

const (
	roundCount       = 2
	maxRoundDuration = 8 * time.Second
	publishInterval  = 150 * time.Millisecond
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
}

// RunTrial draws a cluster, a pipeline and rounds of faults from seed. It checks safety throughout, and liveness
// after each round.
func RunTrial(seed uint64) (result TrialResult) {
	t := &trial{history: newHistory(), producers: map[ident.TaskID]*Producer{}, counts: map[string]int{}}
	defer func() {
		if value := recover(); value != nil {
			result.Err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	err := t.run(seed)
	return TrialResult{Counts: t.counts, Digest: t.cluster.World.Traffic().Digest, Err: errors.Join(t.violation, err)}
}

func (t *trial) run(seed uint64) (err error) {
	random := rand.New(rand.NewPCG(seed, 1))
	handlers := (&workload{history: t.history, liveInstances: map[[2]uint64]*tracedTask{}}).newRegistry()
	nodeCount := drawElement(random, 3, 4, 5, 7, 9, 9, 10, 13)
	if t.cluster, err = StartCluster(Options{Seed: seed, NodeCount: nodeCount, Handlers: handlers}); err != nil {
		return err
	}
	pipelineFile := drawPipelineFile(random)
	t.cluster.events.logger.Info("TRIAL", "nodes", nodeCount, "pipeline", pipelineFile)
	if t.pipeline, err = t.cluster.Submit(pipelineFile); err != nil {
		return err
	}
	t.faults = newFaultInjector(t.cluster, t.counts)
	t.cluster.OnEvent(func(_, message string) { t.counts[message]++ })
	t.startClients()

	for round := range roundCount {
		t.faults.runRound(t.cluster.World.DrawDuration(maxRoundDuration))
		err := t.cluster.WaitUntil(func() error { return errors.Join(t.cluster.checkHealth(), t.checkDelivered()) })
		if err != nil {
			return fmt.Errorf("liveness, %d nodes, round %d: %w%s", nodeCount, round, err, t.cluster.DescribeTasks(t.pipeline))
		}
		t.checkResults()
		t.checkComplete()
		if err := t.checkProbes(); err != nil || t.violation != nil {
			return err
		}
	}
	return nil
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
	t.repeatDuringFaults(publishInterval, t.publishMessage)
	t.repeatDuringFaults(probeInterval, t.submitProbe)
}

func (t *trial) repeatDuringFaults(meanInterval time.Duration, action func()) {
	if t.faults.isActive {
		action()
	}
	t.cluster.World.After(t.cluster.World.DrawDuration(2*meanInterval), func() { t.repeatDuringFaults(meanInterval, action) })
}

// publishMessage mixes in payloads that are large enough to cause checkpoints, and a few that span log entries.
func (t *trial) publishMessage() {
	random := t.cluster.World.Random
	paddingBytes := drawElement(random, 0, 0, 0, 100, 40_000)
	if random.IntN(200) == 0 {
		paddingBytes = 400_000
	}
	key := fmt.Sprint("key", random.IntN(8))
	tasks := ListTasks(t.pipeline, drawElement(random, spec.ListSources(t.pipeline.Spec)...))
	id := tasks[task.SelectPartition(key, len(tasks))]
	t.producers[id].Publish(key, t.addStep(&step{task: id, key: key}).encodePayload(paddingBytes))
}

// checkThreeCopies looks for a message that was just acknowledged, or for an output that replaces it, in synced data.
// It skips messages that may have been trimmed, and runs in which a disk has lost data.
func (t *trial) checkThreeCopies(message gateway.Message) {
	published := t.findStep(message.Payload)
	if t.counts["fault: stale disk"]+t.counts["fault: lost disk"] > 0 || t.accepted[published.task][published] != nil ||
		len(spec.ListReaders(t.pipeline.Spec, published.task.StageIndex())) == 0 {
		return
	}
	var markers [][]byte
	for _, candidate := range t.steps[published.index:] {
		if candidate == published || candidate.input == published {
			markers = append(markers, candidate.encodePayload(0))
		}
	}
	copyCount := 0
	for _, host := range t.cluster.World.Hosts() {
		if containsAnyMarker(host.SyncedDisk(), markers) {
			copyCount++
		}
	}
	if t.counts["checked acknowledgement"]++; copyCount < 3 {
		t.reportViolation("P1: message %v was acknowledged with %d synced copies", published, copyCount)
	}
}

func containsAnyMarker(disk *sim.DiskImage, markers [][]byte) bool {
	for _, stream := range disk.ListStreams(platform.SpaceEntries) {
		for _, index := range slices.Backward(disk.ListIndexes(stream)) {
			value, _ := disk.Get(stream, index)
			if slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.Contains(value, marker) }) {
				return true
			}
		}
	}
	return false
}

// checkDelivered returns an error until every message is acknowledged and has produced all its results.
func (t *trial) checkDelivered() error {
	expectedCount, actualCount := 0, 0
	for id, messages := range t.published {
		if producer := t.producers[id]; producer.PendingCount() > 0 {
			return errors.Join(fmt.Errorf("%d messages to %v are unacknowledged", producer.PendingCount(), id), producer.LastError)
		}
		expectedCount += len(messages) * t.countPaths(id.StageIndex())
	}
	var lastErrors []error
	for _, consumer := range t.consumers {
		actualCount += len(consumer.Results)
		lastErrors = append(lastErrors, consumer.LastError)
	}
	if actualCount < expectedCount {
		return errors.Join(fmt.Errorf("%d of %d results have arrived", actualCount, expectedCount), errors.Join(lastErrors...))
	}
	return nil
}

// countPaths returns the number of results that one input of the stage yields.
func (t *trial) countPaths(stageIndex int) (count int) {
	for _, reader := range spec.ListReaders(t.pipeline.Spec, stageIndex) {
		count += t.countPaths(reader)
	}
	return max(1, count)
}

func (t *trial) checkResults() {
	for _, consumer := range t.consumers {
		if consumer.Violation != nil {
			t.reportViolation("%w", consumer.Violation)
		}
		var received []*step
		for _, result := range consumer.Results {
			received = append(received, t.acceptOutput(result.Payload))
		}
		if expected := t.listAccepted(consumer.task); !slices.Equal(expected, received) {
			t.reportViolation("P2: results of task %v\nexpected %v\nreceived %v", consumer.task, expected, received)
		}
	}
}
