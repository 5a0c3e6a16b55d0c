package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const spoolNode = "drone"

func newSpoolHistory() *testHistory {
	h := newTestHistory()
	h.findings.topology.Endpoints[producerID].IsSpooling = true
	return h
}

func (h *testHistory) spool() Message {
	message := h.publishUnacknowledged(false)
	h.record("", &Spooled{Message: message})
	return message
}

func (h *testHistory) destroySpool() {
	h.record(spoolNode, &Faulted{IsDiskAltered: true})
	h.record("", &SpoolDestroyed{Producer: producerID, Node: spoolNode})
}

func TestSpoolChecks(t *testing.T) {
	for _, test := range []struct {
		name string
		// expectedPattern is empty for a history without violations.
		expectedPattern string
		write           func(h *testHistory)
	}{
		{"uploaded", "", func(h *testHistory) { h.record("", &Acknowledged{Message: h.forward(h.spool())}) }},
		{"never uploaded", "1 messages of .* never reached", func(h *testHistory) { h.spool() }},
		{"gap on an intact disk", "consumed message 2 .* expected message 1", func(h *testHistory) {
			h.spool()
			h.forward(h.spool())
		}},
		{"reported gap", "", func(h *testHistory) {
			first, _ := h.spool(), h.spool()
			h.destroySpool()
			h.record(spoolNode, &SpoolReported{Detail: "rolled back"})
			h.forward(first)
			h.record("", &Acknowledged{Message: h.forward(h.spool())})
		}},
		{"silent gap", "1 spooled messages .* has reported nothing", func(h *testHistory) {
			h.spool()
			h.destroySpool()
			h.record("", &Acknowledged{Message: h.forward(h.spool())})
		}},
		{"report of an earlier fault", "has reported nothing", func(h *testHistory) {
			h.destroySpool()
			h.record(spoolNode, &SpoolReported{Detail: "rolled back"})
			h.spool()
			h.destroySpool()
		}},
		{"altered disk without a loss", "", func(h *testHistory) {
			spooled := h.spool()
			h.publishUnacknowledged(false)
			h.destroySpool()
			h.forward(spooled)
		}},
		{"duplicate after a report", "is a duplicate", func(h *testHistory) {
			spooled := h.forward(h.spool())
			h.destroySpool()
			h.record(spoolNode, &SpoolReported{Detail: "rolled back"})
			h.forward(spooled)
		}},
		{"reordering after a report", "is a duplicate", func(h *testHistory) {
			first, second := h.spool(), h.spool()
			h.destroySpool()
			h.record(spoolNode, &SpoolReported{Detail: "rolled back"})
			h.forward(second)
			h.forward(first)
		}},
		{"acknowledged message is not excused", "never reached", func(h *testHistory) {
			h.record("", &Acknowledged{Message: h.spool()})
			h.destroySpool()
			h.record(spoolNode, &SpoolReported{Detail: "rolled back"})
		}},
		{"false report", "its disk had no fault", func(h *testHistory) { h.record(spoolNode, &SpoolReported{Detail: "rolled back"}) }},
		{"spooled without an fsync", "before any node had fsynced it", func(h *testHistory) {
			h.record("", &Spooled{Message: h.publishUnacknowledged(true)})
		}},
		{"the spool is not one of three copies", "only nodes \\[a b\\]", func(h *testHistory) {
			message := h.publishUnacknowledged(true)
			for _, node := range []string{spoolNode, "a", "b"} {
				h.record(node, &Synced{Digest: message.Digest})
			}
			h.record("", &Acknowledged{Message: message})
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newSpoolHistory()
			test.write(h)
			h.record("", &ProducerStopped{Producer: producerID})
			if test.expectedPattern == "" {
				require.True(t, h.IsComplete())
				require.Empty(t, h.Finish())
			} else {
				require.Regexp(t, test.expectedPattern, h.Finish())
			}
		})
	}
}
