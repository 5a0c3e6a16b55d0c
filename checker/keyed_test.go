package checker

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

// keyedInstance is an instance of a keyed task, with the versions that its runtime provides.
type keyedInstance struct {
	*testInstance
	versions          map[uint64]uint64
	hasSampledOutputs bool
}

// keyedTestHistory has the pipeline: 2 producers -> keyed source -> consumer.
type keyedTestHistory struct {
	*testHistory
	owner     *keyedInstance
	sequences [2]uint64
	published []Message
}

func newKeyedTestHistory() *keyedTestHistory {
	topology := NewTopology([]Pipeline{{Name: "test", Stages: []Stage{{Name: "source", Parallelism: 1, ProducerCount: 2, IsKeyed: true}}}})
	h := &keyedTestHistory{testHistory: &testHistory{Checker: New(topology, testMaxStall)}}
	h.owner = &keyedInstance{testInstance: h.startInstance(sourceTask, "a", 1), versions: map[uint64]uint64{}}
	return h
}

func (h *keyedTestHistory) publishFrom(producerIndex int) Message {
	h.sequences[producerIndex]++
	message := Message{Sender: producerID + EndpointID(producerIndex), Sequence: h.sequences[producerIndex], Digest: h.drawUnique()}
	h.record("", &Published{Message: message})
	h.published = append(h.published, message)
	return message
}

// startSuccessor returns the next epoch's instance, with the entries that i has now.
func (i *keyedInstance) startSuccessor() *keyedInstance {
	return &keyedInstance{testInstance: i.history.startInstance(i.task, "b", i.epoch+1), versions: maps.Clone(i.versions)}
}

func (i *keyedInstance) rewrite(input Message, entryID uint64, outputCount int) (output Message) {
	entry := EntryAccess{ID: entryID, ReadVersion: i.versions[entryID], WrittenVersion: i.versions[entryID]*1_000_003 + input.Digest}
	i.versions[entryID] = entry.WrittenVersion
	i.position.Step++
	stepped := &Stepped{Task: i.task, Instance: i.id, Epoch: i.epoch, Ballot: i.ballot, Input: input, Position: i.position, Entry: entry}
	for range outputCount {
		i.outputCount++
		output = Message{Sender: i.task, Sequence: i.outputCount, Epoch: i.epoch, Digest: i.history.drawUnique(), IsSampled: i.hasSampledOutputs}
		stepped.Outputs = append(stepped.Outputs, output)
	}
	i.history.record(i.node, stepped)
	return output
}

func (h *keyedTestHistory) acknowledgeAll() {
	for _, message := range h.published {
		h.record("", &Acknowledged{Message: message})
	}
	h.published = nil
}

func (h *keyedTestHistory) finish() (details string) {
	h.acknowledgeAll()
	h.record("", &ProducerStopped{Producer: producerID})
	h.record("", &ProducerStopped{Producer: producerID + 1})
	for _, violation := range h.Finish() {
		details += string(violation.Promise) + " " + violation.Detail + "\n"
	}
	return details
}

func TestCorrectKeyedHistoriesHaveNoViolation(t *testing.T) {
	for name, write := range map[string]func(h *keyedTestHistory){
		"successor delivers a logged output": func(h *keyedTestHistory) {
			logged := h.owner.rewrite(h.publishFrom(0), 1, 1)
			computed := h.owner.startSuccessor().rewrite(h.publishFrom(1), 1, 1)
			h.deliver(logged)
			h.deliver(computed)
		},
		"successor recomputes uncommitted steps in another order": func(h *keyedTestHistory) {
			first, second, successor := h.publishFrom(0), h.publishFrom(1), h.owner.startSuccessor()
			h.owner.rewrite(first, 1, 1)
			h.owner.rewrite(second, 1, 1)
			h.deliver(successor.rewrite(second, 1, 1))
			h.deliver(successor.rewrite(first, 1, 1))
		},
		"successor reads the write of a step without outputs": func(h *keyedTestHistory) {
			h.owner.rewrite(h.publishFrom(0), 1, 0)
			h.deliver(h.owner.startSuccessor().rewrite(h.publishFrom(1), 1, 1))
		},
		"fenced instance keeps running": func(h *keyedTestHistory) {
			first, second, successor := h.publishFrom(0), h.publishFrom(0), h.owner.startSuccessor()
			h.deliver(successor.rewrite(first, 1, 1))
			h.owner.rewrite(first, 1, 1)
			h.owner.rewrite(second, 1, 1)
			h.deliver(successor.rewrite(second, 1, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newKeyedTestHistory()
			write(h)
			h.acknowledgeAll()
			require.True(t, h.IsDrained())
			require.Empty(t, h.finish())
			require.EqualValues(t, 2, h.Coverage().EntryReads)
		})
	}
}

func TestEachKeyedCheckCanFail(t *testing.T) {
	for expected, write := range map[string]func(h *keyedTestHistory){
		"P1 .* read a stale entry for message 2": func(h *keyedTestHistory) {
			stale := h.owner.startSuccessor()
			h.deliver(h.owner.rewrite(h.publishFrom(0), 1, 1))
			h.deliver(stale.rewrite(h.publishFrom(0), 1, 1))
		},
		"P1 .* read a stale entry for message 1": func(h *keyedTestHistory) { // The lost write had no output.
			stale := h.owner.startSuccessor()
			h.owner.rewrite(h.publishFrom(0), 1, 0)
			h.deliver(stale.rewrite(h.publishFrom(1), 1, 1))
		},
		"P1 .* read a stale entry": func(h *keyedTestHistory) { // The write of an uncommitted step has survived.
			published := h.publishFrom(0)
			h.owner.rewrite(published, 1, 1)
			h.deliver(h.owner.startSuccessor().rewrite(published, 1, 1))
		},
		"P1 .* read a missing or changed entry": func(h *keyedTestHistory) {
			h.owner.versions[1] = InvalidVersion
			h.deliver(h.owner.rewrite(h.publishFrom(0), 1, 1))
		},
		"P1 .* ran message 1 .* anew": func(h *keyedTestHistory) {
			published := h.publishFrom(0)
			h.deliver(h.owner.rewrite(published, 1, 1))
			h.owner.startSuccessor().rewrite(published, 1, 1)
		},
		"P1 .* never reached test/source/0":              func(h *keyedTestHistory) { h.publishFrom(0) },
		"P1 .* never reached the consumer":               func(h *keyedTestHistory) { h.deliver(h.owner.rewrite(h.publishFrom(0), 1, 2)) },
		"P1 .* acknowledged before test/source/0 ran it": func(h *keyedTestHistory) { h.publishFrom(0) },
		"P1 .* before three nodes had fsynced its output": func(h *keyedTestHistory) {
			h.owner.hasSampledOutputs = true
			h.record("a", &Synced{Digest: h.owner.rewrite(h.publishFrom(0), 1, 1).Digest})
		},
		"P2 .* expected message 1": func(h *keyedTestHistory) {
			h.publishFrom(0)
			h.deliver(h.owner.rewrite(h.publishFrom(0), 1, 1))
		},
		"P2 .* consumed message 1 .* after message 2": func(h *keyedTestHistory) {
			first, second := h.owner.rewrite(h.publishFrom(0), 1, 1), h.owner.rewrite(h.publishFrom(1), 2, 1)
			h.deliver(second)
			h.deliver(first)
		},
		"P2 .* duplicate": func(h *keyedTestHistory) {
			result := h.owner.rewrite(h.publishFrom(0), 1, 1)
			h.deliver(result)
			h.deliver(result)
		},
		"P2 .* epoch 1, after message 1 of epoch 2": func(h *keyedTestHistory) {
			h.deliver(h.owner.startSuccessor().rewrite(h.publishFrom(0), 1, 1))
			h.deliver(h.owner.rewrite(h.publishFrom(1), 2, 1))
		},
		"P4 .* another accepted step has consumed": func(h *keyedTestHistory) {
			published := h.publishFrom(0)
			h.deliver(h.owner.startSuccessor().rewrite(published, 1, 1))
			h.deliver(h.owner.rewrite(published, 1, 1))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			h := newKeyedTestHistory()
			write(h)
			require.Regexp(t, expected, h.finish())
		})
	}
}

func TestMemoryIsBoundedForAKeyedTaskWithoutOutputs(t *testing.T) {
	h := newKeyedTestHistory()
	for range maxTentativeSteps + 100 {
		h.owner.rewrite(h.publishFrom(0), 1, 0)
		h.acknowledgeAll()
	}
	require.LessOrEqual(t, len(h.flow.emissions), maxTentativeSteps)
	require.Empty(t, h.finish())
}
