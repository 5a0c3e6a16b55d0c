package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	cameraKillCount = 20
	// framesPerRun separates the frame numbers of the camera's runs: a frame cannot be captured again.
	framesPerRun = 1_000_000
)

var cameraSeed = flag.Uint64("camera-seed", 1, "seed of the faults in TestKilledCameraLosesNoConfirmedFrame")

// startCamera starts a run of testdata/camera.py. kill requires that the run has not ended by itself.
func (c *cluster) startCamera(run, frameCount int) (kill func()) {
	first := run * framesPerRun
	camera := c.startCommand("camera", c.newPythonCommand("../..", "testdata/camera.py", fmt.Sprint(first), fmt.Sprint(first+frameCount)))
	return func() {
		require.NoError(c.t, camera.Process.Kill())
		require.ErrorContains(c.t, camera.Wait(), "signal: killed")
	}
}

func (c *cluster) waitForCameraOutput(text string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the camera prints %q", text), func() bool { return strings.Contains(c.readFile("camera.log"), text) })
}

// readCameraEvents returns the set of numbers that the camera has printed after each word.
func (c *cluster) readCameraEvents() map[string]map[int64]bool {
	events := map[string]map[int64]bool{"called": {}, "returned": {}, "stored": {}}
	for line := range strings.Lines(c.readFile("camera.log")) {
		var event string
		var number int64
		_, err := fmt.Sscan(line, &event, &number)
		require.NoError(c.t, err, line)
		events[event][number] = true
	}
	return events
}

// Every third run is killed soon after a node, so that its last frame is in flight during a failover, and the next run
// starts during it. The code is updated just before or after the node's loss.
func TestKilledCameraLosesNoConfirmedFrame(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*cameraSeed, 0))
	c := startCluster(t, 5)
	factor, lostNode := 1, ""
	updateCode := func() {
		factor++
		c.applyLedger("update", "survey", factor, random.IntN(2) == 0)
	}
	c.applyLedger("submit", "survey", factor, false)
	c.startFollowing("survey")

	for run := 1; run <= cameraKillCount; run++ {
		killCamera := c.startCamera(run, framesPerRun)
		c.waitForCameraOutput(fmt.Sprintf("called %d\n", run*framesPerRun+random.IntN(40)))
		switch run % 3 {
		case 1:
			lostNode = c.waitUntilHealthy("survey")[run/3%ledgerTaskCount].Node
			faults := []func(){updateCode, func() { c.signalNodes(syscall.SIGKILL, lostNode) }}
			for _, index := range random.Perm(len(faults)) {
				faults[index]()
			}
		case 2:
			c.restartNode(lostNode)
			c.waitForMembers(len(c.nodes))
		}
		time.Sleep(time.Duration(random.Int64N(int64(20 * time.Millisecond))))
		killCamera()
	}

	c.startCamera(cameraKillCount+1, ledgerKeyCount)
	c.waitForCameraOutput("stored ")
	var entries []ledgerEntry
	c.waitUntil("every key has its last result", func() bool {
		entries = verifyLedger(t, c.readFile("survey.results"))
		lastRunCount := 0
		for _, entry := range entries {
			if entry.Number/framesPerRun > cameraKillCount {
				lastRunCount++
			}
		}
		return lastRunCount == ledgerKeyCount
	})

	// A run has at most one frame that was called and has not returned.
	events := c.readCameraEvents()
	t.Logf("%d frames were confirmed; %d of the %d in flight were stored", len(events["returned"]),
		len(entries)-len(events["returned"]), len(events["called"])-len(events["returned"]))
	for _, entry := range entries {
		require.True(t, events["called"][entry.Number], "frame %d was never published", entry.Number)
		delete(events["returned"], entry.Number)
	}
	require.Empty(t, events["returned"], "confirmed frames without a result")
	require.Equal(t, map[int64]bool{int64(len(entries)): true}, events["stored"])
	require.EqualValues(t, factor, entries[len(entries)-1].Factor)
}
