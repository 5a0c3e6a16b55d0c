package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverdueMessageIsLostOnlyIfItNeverArrives(t *testing.T) {
	t.Parallel()
	for hasArrived, expected := range map[bool][]Promise{true: {Liveness}, false: {Liveness, Liveness, Durability}} {
		h := newTestHistory()
		h.forward(h.publish())
		late := h.source.process(h.publish())
		h.record("", &ProducerStopped{Producer: producerID})
		h.record("", &DeadlinePassed{})
		if hasArrived {
			h.deliver(h.sink.process(late))
		}
		var promises []Promise
		for _, violation := range h.Finish() {
			promises = append(promises, violation.Promise)
		}
		require.Equal(t, expected, promises)
		require.Equal(t, 1, h.CountOverdue())
	}
}

func TestMessageWithoutOutputIsNotOverdue(t *testing.T) {
	t.Parallel()
	h := newTestHistory()
	h.source.discard(h.publish())
	h.record("", &ProducerStopped{Producer: producerID})
	h.record("", &DeadlinePassed{})
	require.Empty(t, h.Finish())
	require.Zero(t, h.CountOverdue())
}

func TestAbortReportsNoMessageInFlight(t *testing.T) {
	t.Parallel()
	h := newTestHistory()
	h.publish()
	require.Empty(t, h.Abort())
}
