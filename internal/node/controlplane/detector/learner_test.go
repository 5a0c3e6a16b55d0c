package detector

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector/fleettest"
)

// measureMessageRate returns the messages per node and second during the next duration.
func (f *testFleet) measureMessageRate(duration time.Duration) float64 {
	startCount := f.Traffic().MessageCount
	f.RunFor(duration)
	return float64(f.Traffic().MessageCount-startCount) / duration.Seconds() / float64(len(f.Hosts()))
}

func TestFleetLearnsLongFadesWithFewFalseVerdicts(t *testing.T) {
	for _, test := range []struct {
		radio            fleettest.Radio
		minFade, maxFade time.Duration
	}{
		{fleettest.NarrowbandRadio, 400 * time.Millisecond, 2 * time.Second},
		{fleettest.NarrowbandRadio, time.Second, 3 * time.Second},
		{fleettest.FieldRadio, 100 * time.Millisecond, 3 * time.Second},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprintf("%v/%v/%d", test.minFade, test.maxFade, seed), func(t *testing.T) {
				t.Parallel()
				fleet := startFleet(t, seed, 30, 9, test.radio)
				fleet.SetFadeRange(test.minFade, test.maxFade)
				fleet.StartFades()
				fleet.RunFor(time.Minute)
				learningCount := len(fleet.verdicts)
				fleet.verdicts, fleet.FadeCount = nil, 0
				fleet.RunFor(5 * time.Minute)
				timeout := fleet.Authority.State().FadeTimeout()
				t.Logf("%d false verdicts while learning, then %d in %d fades; timeout %v", learningCount, len(fleet.verdicts), fleet.FadeCount, timeout)
				require.LessOrEqual(t, learningCount, 15)                       // Of about 36 fades.
				require.LessOrEqual(t, len(fleet.verdicts), fleet.FadeCount/16) // One in 25 overlaps another, and may outlast maxFade.
				require.InDelta(t, test.maxFade*115/100, timeout, float64(test.maxFade*15/100))
			})
		}
	}
}

func TestFadeTimeoutFallsWhenRadioImproves(t *testing.T) {
	for _, maxFade := range []time.Duration{0, 300 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(maxFade.String(), func(t *testing.T) {
			t.Parallel()
			fleet := startFieldFleet(t)
			fleet.SetFadeRange(400*time.Millisecond, 2*time.Second)
			fleet.StartFades()
			fleet.RunFor(2 * time.Minute)
			require.Greater(t, fleet.Authority.State().FadeTimeout(), 2*time.Second)

			fleet.SetFadeRange(maxFade/3, maxFade)
			fleet.RunFor(2 * time.Second)
			fleet.verdicts = nil
			fleet.RunFor(150 * time.Second)
			require.LessOrEqual(t, len(fleet.verdicts), 1)
			fleet.Disconnect(suspect)
			fleet.waitForVerdicts(max(maxFade, minToleratedFade)*3/2+50*time.Millisecond, suspect)
		})
	}
}

func TestRestartedFleetKeepsFadeTimeoutAndSendsLittle(t *testing.T) {
	t.Parallel()
	const timeout = 2300 * time.Millisecond
	fleet := startFleet(t, 1, 30, 9, fleettest.NarrowbandRadio)
	fleet.Authority.Apply(controlstate.SetFadeTimeout{Timeout: timeout})
	for _, host := range fleet.Hosts() {
		host.Crash()
		host.Start()
		require.Equal(t, timeout, host.Env().Network.TimeScale().FailureTimeout())
	}
	fleet.Authority.SetVoters(fleet.listMembers(9))
	fleet.RunFor(10 * time.Second)
	require.Less(t, fleet.measureMessageRate(time.Minute), 9.0)

	fleet.runOutage(2*time.Second, 5*time.Second, suspect)
	require.Empty(t, fleet.verdicts)
	fleet.Disconnect(suspect)
	fleet.waitForVerdicts(timeout+300*time.Millisecond, suspect)
}
