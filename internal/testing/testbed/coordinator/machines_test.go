package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAContradictingClockSampleChangesTheOrigin(t *testing.T) {
	previous := time.Unix(1000, 0)
	imprecise := clockSample{origin: previous.Add(30 * time.Millisecond), maxError: 40 * time.Millisecond}
	require.Equal(t, clockSample{origin: previous, maxError: 70 * time.Millisecond}, imprecise.correctOrigin(previous))

	precise := clockSample{origin: previous.Add(-30 * time.Millisecond), maxError: time.Millisecond}
	require.Equal(t, precise, precise.correctOrigin(previous))
}
