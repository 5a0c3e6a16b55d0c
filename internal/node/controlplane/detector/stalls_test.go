package detector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *testFleet) runStall(name string, duration, recoveryTime time.Duration) {
	f.Host(name).Pause()
	f.RunFor(duration)
	f.Host(name).Resume()
	f.RunFor(recoveryTime)
}

func TestShortStallProlongsTheTimeoutOfOneNodeForAFewSeconds(t *testing.T) {
	t.Parallel()
	const other = "n025"
	fleet := startStandbyFleet(t, 1)
	localVerdicts := fleet.recordLocalVerdicts()
	fleet.runStall(suspect, 120*time.Millisecond, time.Second)
	fleet.runStall(suspect, 550*time.Millisecond, 0)
	require.Empty(t, *localVerdicts)
	require.Empty(t, fleet.verdicts)

	fleet.Disconnect(other)
	fleet.waitForVerdicts(520*time.Millisecond, other)
	fleet.RunFor(ownStallLifetime)
	fleet.Disconnect(suspect)
	fleet.waitForVerdicts(520*time.Millisecond, suspect)
}

func TestNodeThatFailsAfterALongStallIsStillDetected(t *testing.T) {
	t.Parallel()
	fleet := startStandbyFleet(t, 1)
	fleet.runStall(suspect, 280*time.Millisecond, time.Second)
	fleet.Disconnect(suspect)
	fleet.waitForVerdicts(maxOwnStallMargin+520*time.Millisecond, suspect)
}
