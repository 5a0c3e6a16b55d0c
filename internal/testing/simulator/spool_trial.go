package simulator

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform/sim"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	spoolInterval      = 60 * time.Millisecond
	spoolFaultInterval = time.Second
)

// spoolTrial runs one camera on a node that has its own faults, in addition to those of the cluster.
type spoolTrial struct {
	cluster   *Cluster
	faults    *faultInjector
	counts    map[string]int
	pipeline  *controlstate.Pipeline
	host      *sim.Host
	producer  *SpoolProducer
	consumers []*Consumer

	messageCount uint32
	hasReport    bool
	// lossReporters holds, by message index, the node that has ended the message's run with SPOOL_LOST.
	lossReporters map[uint32]ident.Member
}

// RunSpoolTrial checks that spooled messages arrive at most once and in order under random faults, and that all of them
// arrive unless the spool's disk had a fault. A loss must then be reported, if the producer remembers its position.
func RunSpoolTrial(seed uint64) TrialResult {
	t := &spoolTrial{counts: map[string]int{}, lossReporters: map[uint32]ident.Member{}}
	err := t.run(seed)
	return TrialResult{Counts: t.counts, Digest: t.cluster.World.Traffic().Digest, Err: err}
}

func (t *spoolTrial) run(seed uint64) (err error) {
	random := rand.New(rand.NewPCG(seed, 2))
	if t.cluster, err = StartCluster(Options{Seed: seed, NodeCount: drawElement(random, 9, 10)}); err != nil {
		return err
	}
	file := fmt.Sprintf("name: spooled\nstages:\n- {name: source, handler: identity, parallelism: %d}", drawElement(random, 1, 3))
	if t.pipeline, err = t.cluster.Submit(file); err != nil {
		return err
	}
	if err := t.cluster.WaitUntilHealthy(); err != nil {
		return err
	}
	for _, id := range ListTasks(t.pipeline, 0) {
		t.consumers = append(t.consumers, t.cluster.NewConsumer(id, gateway.OutputResults, "consumer"))
	}
	t.faults = newFaultInjector(t.cluster, t.counts)
	t.host = t.faults.drawHost()
	t.producer = t.cluster.NewSpoolProducer(t.host.Name, t.pipeline)
	t.producer.ForgetsPosition = random.IntN(3) == 0
	t.producer.OnLoss = func(messages []gateway.Message) {
		for _, message := range messages {
			t.lossReporters[binary.BigEndian.Uint32(message.Payload)] = t.host.Env().Self
		}
	}
	t.cluster.OnEvent(func(host, message string) {
		t.hasReport = t.hasReport || host == t.host.Name && message == spool.OperatorLogMessage
	})
	t.faults.repeatDuringRounds(spoolInterval, t.spoolMessage)
	t.faults.repeatDuringRounds(spoolFaultInterval, func() {
		t.faults.injectFault(t.host)
		if t.cluster.World.DrawChance(0.3) {
			t.faults.oldDisks[t.host.Name] = t.host.CopyDisk()
		}
	})

	for round := 0; round < roundCount && !t.faults.isRetired[t.host.Name]; round++ {
		voterCount := len(listExpectedVoters(t.cluster.DrawActiveNode().Control.State()))
		t.faults.runRound(maxRoundDuration, drawFaultBudget(t.cluster.World, voterCount))
		if err := t.cluster.WaitUntil(func() error { return cmp.Or(t.cluster.checkHealth(), t.checkUploaded()) }); err != nil {
			return fmt.Errorf("liveness in round %d: %w", round, err)
		}
		if err := t.cluster.WaitUntil(t.checkResults); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return nil
}

// spoolMessage mixes in payloads that fill a batch, and a few that span records.
func (t *spoolTrial) spoolMessage() {
	random := t.cluster.World.Random
	paddingBytes := drawElement(random, 0, 0, 0, 100, 20_000)
	if random.IntN(100) == 0 {
		paddingBytes, t.producer.StagesPayloads = 600_000, t.messageCount%3 > 0
	}
	t.producer.Spool(fmt.Sprint("key", random.IntN(8)), append(binary.BigEndian.AppendUint32(nil, t.messageCount), make([]byte, paddingBytes)...))
	t.messageCount++
}

func (t *spoolTrial) listSpools() []*furrowv1.Spool {
	return t.cluster.Node(t.host.Name).Spool.ListStatuses()
}

func (t *spoolTrial) checkUploaded() error {
	if t.faults.isRetired[t.host.Name] {
		return nil
	}
	for _, status := range t.listSpools() {
		if !spool.NeedsOperator(status) && status.MessageCount > 0 {
			return fmt.Errorf("spool %+v is not uploaded", status)
		}
	}
	if !t.producer.IsIdle() {
		return errors.New("the producer has no answer")
	}
	return nil
}

func (t *spoolTrial) checkResults() error {
	isDelivered := map[uint32]bool{}
	for _, consumer := range t.consumers {
		var indexes []uint32
		for _, result := range consumer.Results {
			index := binary.BigEndian.Uint32(result.Payload)
			if isDelivered[index] {
				return fmt.Errorf("P2: spooled message %d was delivered twice", index)
			}
			indexes, isDelivered[index] = append(indexes, index), true
		}
		if !slices.IsSorted(indexes) {
			return fmt.Errorf("P2: task %v has received the spooled messages %v", consumer.task, indexes)
		}
	}
	missing := slices.DeleteFunc(slices.Clone(t.producer.Spooled), func(message gateway.Message) bool {
		index := binary.BigEndian.Uint32(message.Payload)
		// The producer's error suffices only if the disk was then lost, which can precede the report to the operator.
		reporter, isReported := t.lossReporters[index]
		return isDelivered[index] || isReported && !reporter.HasSameDisk(t.cluster.Node(t.host.Name).Env.Self)
	})
	position, hasDiskFault := t.producer.Position, t.host.HasDiskFault
	switch {
	case t.faults.isRetired[t.host.Name]:
	case !hasDiskFault && (t.hasReport || len(t.producer.Errors) > 0):
		return fmt.Errorf("an intact spool has reported %+v and %v", t.listSpools(), t.producer.Errors)
	case !hasDiskFault && position.AcknowledgedCount != position.SpooledCount:
		return fmt.Errorf("the producer's position is %+v after the upload", position)
	case len(missing) > 0 && (!hasDiskFault || !t.hasReport && !t.producer.ForgetsPosition):
		return fmt.Errorf("P1: %d spooled messages, from %d, are missing without a report", len(missing), binary.BigEndian.Uint32(missing[0].Payload))
	}
	t.counts["spooled messages delivered"] = len(isDelivered)
	if slices.ContainsFunc(t.listSpools(), func(status *furrowv1.Spool) bool { return status.State == spool.StateHeld }) {
		t.counts["rounds with held messages"]++
	}
	if t.hasReport {
		t.counts["rounds with a report"]++
	}
	return nil
}
