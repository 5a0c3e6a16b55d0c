package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// perNodeHistory has the pipeline producer -> frames -> detect -> archive -> consumer. frames and detect are per node.
type perNodeHistory struct {
	*testHistory
	producer                EndpointID
	frames, detect, archive *testInstance
}

func newPerNodeHistory() *perNodeHistory {
	topology := NewTopology([]Pipeline{{Name: "test", Stages: []Stage{
		{Name: "frames", Parallelism: 1, SpoolingProducerCount: 1, IsPerNode: true},
		{Name: "detect", Parallelism: 1, Inputs: []int{0}, IsPerNode: true},
		{Name: "archive", Parallelism: 1, Inputs: []int{1}},
	}}})
	h := &perNodeHistory{testHistory: &testHistory{Checker: New(topology, testMaxStall)}, producer: topology.ListProducers(0, 0)[0]}
	h.frames, h.detect = h.startInstance(topology.ListTasks(0, 0)[0], spoolNode, 1), h.startInstance(topology.ListTasks(0, 1)[0], spoolNode, 1)
	h.archive = h.startInstance(topology.ListTasks(0, 2)[0], "a", 1)
	return h
}

func (h *perNodeHistory) spool() Message {
	h.publishedCount++
	message := Message{Sender: h.producer, Sequence: h.publishedCount, Digest: h.drawUnique()}
	h.record("", &Published{Message: message})
	h.record("", &Spooled{Message: message})
	return message
}

func (h *perNodeHistory) processLocally(input Message) Message {
	return h.detect.process(h.frames.process(input))
}

func (h *perNodeHistory) upload(output Message)     { h.deliver(h.archive.process(output)) }
func (h *perNodeHistory) acknowledge(input Message) { h.record("", &Acknowledged{Message: input}) }

func (h *perNodeHistory) destroyDisk() {
	h.record(spoolNode, &Faulted{IsDiskAltered: true})
	h.record("", &SpoolDestroyed{Producer: h.producer, Node: spoolNode})
	h.frames, h.detect = h.startInstance(h.frames.task, spoolNode, 1), h.startInstance(h.detect.task, spoolNode, 1)
}

func (h *perNodeHistory) reportLoss() { h.record(spoolNode, &SpoolReported{Detail: "rolled back"}) }

// sampleOutput makes output a sampled message that nodes have fsynced.
func (h *perNodeHistory) sampleOutput(output Message, nodes ...string) Message {
	h.flow.emissions[output.Digest].message.IsSampled = true
	for _, node := range nodes {
		h.record(node, &Synced{Digest: output.Digest})
	}
	return output
}

func TestPerNodeChecks(t *testing.T) {
	for _, test := range []struct {
		name string
		// expectedPattern is empty for a history without violations.
		expectedPattern string
		write           func(h *perNodeHistory)
	}{
		{"one local copy and three uploaded ones", "", func(h *perNodeHistory) {
			input := h.spool()
			output := h.sampleOutput(h.detect.process(h.sampleOutput(h.frames.process(input), spoolNode)), "a", "b", "c")
			h.acknowledge(input)
			h.upload(output)
		}},
		{"step without outputs", "", func(h *perNodeHistory) {
			input := h.spool()
			h.detect.discard(h.frames.process(input))
			h.acknowledge(input)
		}},
		{"acknowledged before the second stage", "acknowledged before test/detect/0 had processed it", func(h *perNodeHistory) {
			input := h.spool()
			h.frames.process(input)
			h.acknowledge(input)
		}},
		{"acknowledged before the upload", `only nodes \[drone\]`, func(h *perNodeHistory) {
			input := h.spool()
			h.sampleOutput(h.processLocally(input), spoolNode)
			h.acknowledge(input)
		}},
		{"repeated upload", "is a duplicate", func(h *perNodeHistory) {
			output := h.processLocally(h.spool())
			h.upload(output)
			h.upload(output)
		}},
		{"reported loss", "", func(h *perNodeHistory) {
			input := h.spool()
			inFlight := h.processLocally(input)
			h.processLocally(h.spool())
			h.destroyDisk()
			h.reportLoss()
			h.processLocally(input)
			h.processLocally(h.spool())
			h.upload(inFlight)
		}},
		{"silent loss", "has reported nothing", func(h *perNodeHistory) {
			h.destroyDisk()
			h.spool()
		}},
		{"output that is not held", "not in that sender's accepted history", func(h *perNodeHistory) {
			h.destroyDisk()
			h.reportLoss()
			h.upload(h.processLocally(h.spool()))
		}},
		{"acknowledged although held", "its outputs must be held", func(h *perNodeHistory) {
			h.destroyDisk()
			h.reportLoss()
			h.acknowledge(h.spool())
		}},
		{"output of an acknowledged message is not excused", "never reached test/archive/0", func(h *perNodeHistory) {
			input := h.spool()
			h.processLocally(input)
			h.acknowledge(input)
			h.destroyDisk()
			h.reportLoss()
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newPerNodeHistory()
			test.write(h)
			h.record("", &ProducerStopped{Producer: h.producer})
			if test.expectedPattern == "" {
				require.True(t, h.IsComplete())
				require.Empty(t, h.Finish())
			} else {
				require.Regexp(t, test.expectedPattern, h.Finish())
			}
		})
	}
}
