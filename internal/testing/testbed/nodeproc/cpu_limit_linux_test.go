package nodeproc

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPULimitSlowsABusyProcessUntilItIsRemoved(t *testing.T) {
	const cpuLimit, cpuTime = 0.1, 150 * time.Millisecond
	child := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	clock, err := openCPUClock(child.Process.Pid)
	require.NoError(t, err)
	waitForCPUTime := func() {
		initial, _ := clock.read()
		require.Eventually(t, func() bool {
			current, _ := clock.read()
			return current-initial >= cpuTime
		}, time.Minute, 10*time.Millisecond)
	}

	limited, start := &suspender{process: child.Process}, time.Now()
	require.NoError(t, limited.apply(Conditions{CPULimit: cpuLimit}))
	waitForCPUTime()
	// A slow host only lengthens the wait. The margin is for an overrun in the last period.
	require.Less(t, cpuTime.Seconds()/time.Since(start).Seconds(), 3*cpuLimit)

	require.NoError(t, limited.apply(Conditions{CPULimit: 1e-6}))
	require.NoError(t, limited.apply(Conditions{}))
	waitForCPUTime()
}
