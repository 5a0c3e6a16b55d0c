package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckpointBeforeAFinalSnapshotHasCommittedOnceALaterStepIsFixed(t *testing.T) {
	for _, isLaterStepFixed := range []bool{false, true} {
		h := newTestHistory()
		h.allowFinalSnapshots()
		logged := []Message{h.forward(h.publish())}
		h.source.takeSnapshot()
		if isLaterStepFixed {
			logged = append(logged, h.forward(h.publish()))
		}
		lost := h.publishUnacknowledged(false)
		h.source.process(lost)
		h.source.takeSnapshot()

		h.source = h.startInstance(sourceTask, "c", 2)
		for _, published := range logged {
			h.source.replay(published)
		}
		h.record("", &Acknowledged{Message: h.forward(lost)})
		h.record("", &ProducerStopped{Producer: producerID})
		if violations := h.Finish(); isLaterStepFixed {
			require.Len(t, violations, 1)
			require.Contains(t, violations[0].Detail, "recovered from step 0")
		} else {
			require.Empty(t, violations)
		}
	}
}
