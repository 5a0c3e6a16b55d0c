package e2e

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepetitionOfAppendingAndUnnamedRunsOfALostDiskIsHeld(t *testing.T) {
	t.Parallel()
	d := startDroneFixture(t)
	d.clients = d.clients[:3] // The JSON driver sets neither mayRepeat nor isAppending.
	unnamedRun := []string{"publish", d.clients[0].config.Pipeline, "--spool", "--key-separator", ",", "--address", d.drone.APIAddress}
	d.requireFailure("--producer", "a,1\nb\n", unnamedRun...)
	name := regexp.MustCompile(`--producer (\w+)`).FindStringSubmatch(d.lastOutput)[1]
	waitForUpload := func() {
		d.waitUntil("the upload has ended", func() bool { return len(d.listSpools("waiting", "uploading")) == 0 })
	}
	waitForUpload()

	d.rebootDrone(func(directory string) { require.NoError(t, os.RemoveAll(directory)) })
	for _, f := range d.clients {
		require.NoError(t, f.publishMessages(anonymousMode, newFrames(6, 6, 0)))
	}
	waitForUpload()
	for _, report := range d.listSpools("loss") {
		if report.Pipeline != "" {
			d.runCommand("", "spool", "discard", report.ID, "--address", d.drone.APIAddress)
		}
	}

	countHeldMessages := func() (count int) {
		waitForUpload()
		for _, held := range d.listSpools("held") {
			count += held.MessageCount
		}
		return count
	}
	d.runCommand("a,1\n", append(unnamedRun, "--producer", name)...)
	require.Equal(t, 1, countHeldMessages())
	for index, f := range d.clients[1:] {
		require.NoError(t, f.publishMessages(repeatMode, newFrames(1, 5, 0, 1)))
		require.Equal(t, 1+10*(index+1), countHeldMessages(), f.client.name)
	}
}
