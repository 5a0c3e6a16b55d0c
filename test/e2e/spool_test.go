package e2e

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

type spoolStatus struct {
	ID, Node, Pipeline, State, Cause string
	MessageCount                     int `json:"message_count"`
}

// droneFixture has one pipeline for each interface, whose producers spool on a sixth node.
type droneFixture struct {
	*cluster
	clients []*clientFixture
	drone   *devNode
}

func startDroneFixture(t *testing.T) *droneFixture {
	d := &droneFixture{cluster: newCluster(t)}
	d.startDev("--nodes", "6", "--", "--spool-limit", "4MiB")
	d.drone = &d.nodes[5]
	for _, using := range clientInterfaces {
		f := newClientFixture(t, d.cluster, using, strings.ToLower(using.name), fmt.Sprint("handler: identity, parallelism: ", clientPartitionCount))
		slices.Reverse(f.config.Addresses)
		f.isSpooling = true
		f.submitPipeline()
		require.NoError(t, f.publishMessages(appendMode, newFrames(1, 5, 0, 1)))
		f.requireMessages(newFrames(1, 5, 0, 1))
		d.clients = append(d.clients, f)
	}
	return d
}

// signalOthers stops or continues all nodes but the drone, which is thereby out of range.
func (d *droneFixture) signalOthers(signal syscall.Signal) {
	for _, other := range d.nodes[:5] {
		d.signalNodes(signal, other.Name)
	}
}

func (d *droneFixture) leaveRange() {
	d.signalOthers(syscall.SIGSTOP)
	d.t.Cleanup(func() {
		for _, other := range d.nodes[:5] {
			_ = syscall.Kill(other.PID, syscall.SIGCONT) // The node may have exited.
		}
	})
}

func (d *droneFixture) stopDrone() {
	d.signalNodes(syscall.SIGKILL, d.drone.Name)
	if d.drone.restarted != nil {
		_ = d.drone.restarted.Wait()
	}
	d.waitUntil("the drone has exited", func() bool { return syscall.Kill(d.drone.PID, 0) != nil })
}

// rebootDrone calls changeDisk while the drone has no process.
func (d *droneFixture) rebootDrone(changeDisk func(directory string)) {
	d.stopDrone()
	changeDisk(d.drone.DataDirectory)
	d.relaunchNode(d.drone.Name)
	d.listSpools()
}

func (d *droneFixture) listSpools(states ...string) []spoolStatus {
	spools := queryJSON[struct{ Spools []spoolStatus }](d.cluster, "spool", "list", "--address", d.drone.APIAddress).Spools
	return slices.DeleteFunc(spools, func(status spoolStatus) bool { return !slices.Contains(states, status.State) })
}

func (d *droneFixture) spoolFrames(first, last int) {
	for _, f := range d.clients {
		require.NoError(d.t, f.publishMessages(appendMode, newFrames(first, last, 0, 1)), f.client.name)
	}
}

func (d *droneFixture) requireFrames(first, last int) {
	d.waitUntil("the upload has ended", func() bool { return len(d.listSpools("waiting", "uploading")) == 0 })
	for _, f := range d.clients {
		f.requireMessages(newFrames(first, last, 0, 1))
	}
}

func TestClientsSpoolOutOfRangeAndAcrossAReboot(t *testing.T) {
	t.Parallel()
	d := startDroneFixture(t)
	d.leaveRange()
	d.spoolFrames(6, 20)
	d.rebootDrone(func(string) {})
	d.spoolFrames(21, 30)
	for _, f := range d.clients {
		tooLarge := []testMessage{{Payload: bytes.Repeat([]byte("x"), 4<<20)}}
		require.Regexp(t, "SPOOL_FULL.*--spool-limit of 4194304", f.publishMessages(appendMode, tooLarge), f.client.name)
	}
	d.requireFailure(`NO_QUORUM: pipeline "typo" did not exist when node "node6" last had contact`, "frame\n", "publish", "typo", "--spool", "--timeout", "3s", "--address", d.drone.APIAddress)

	output := d.runCommand("", "spool", "list", "--address", d.drone.APIAddress)
	require.Regexp(t, `node6 +python +stage +waiting +50 `, output)
	require.Contains(t, output, "the node has no contact with a quorum")
	require.Contains(t, output, "The spools of 5 unreachable nodes are unknown")
	require.Contains(t, d.runCommand("", "cluster", "status", "--address", d.drone.APIAddress), "Spooled:      200 messages")
	getCounts := func() string {
		producer, err := d.clients[3].openProducer(appendMode)
		require.NoError(t, err)
		response, err := producer.(*jsonSpoolDriver).callProcedure("Spool", jsonObject{})
		require.NoError(t, err)
		return fmt.Sprintf("%d spooled, %s acknowledged", response.SpooledCount, response.AcknowledgedCount)
	}
	require.Equal(t, "60 spooled, 10 acknowledged", getCounts())

	d.signalOthers(syscall.SIGCONT)
	d.requireFrames(6, 30)
	require.Equal(t, "60 spooled, 60 acknowledged", getCounts())
	require.Empty(t, d.listSpools("held", "loss"))
}

func TestStaleAndLostSpoolDisksAreReported(t *testing.T) {
	t.Parallel()
	d := startDroneFixture(t)
	d.leaveRange()
	d.spoolFrames(6, 10)
	backup := d.getPath("backup")
	d.rebootDrone(func(directory string) { require.NoError(t, os.CopyFS(backup, os.DirFS(directory))) })
	d.spoolFrames(11, 15)
	d.signalOthers(syscall.SIGCONT)
	d.requireFrames(6, 15)

	d.rebootDrone(func(directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(backup, directory))
	})
	for _, f := range d.clients {
		f.config.MinSpooledCount = 30
		require.Regexp(t, "SPOOL_LOST.*had spooled 30 messages on node node6, whose disk now has only the first 20",
			f.publishMessages(appendMode, newFrames(16, 16, 0)), f.client.name)
		f.config.MinSpooledCount = 0
	}
	d.spoolFrames(16, 20)
	d.requireFrames(16, 20)
	held := d.listSpools("held")
	require.Len(t, held, len(d.clients))
	require.Regexp(t, "holds 10 messages for go\n  cause: +the pipeline may already have these messages.*\n  remedy: +`furrow spool release", d.runCommand("", "cluster", "status"))
	d.requireFailure("INVALID_ARGUMENT.*has no messages", "", "spool", "release", d.listSpools("loss")[0].ID)

	d.rebootDrone(func(directory string) { require.NoError(t, os.RemoveAll(directory)) })
	d.spoolFrames(21, 25)
	d.requireFrames(21, 25)
	stageReports := slices.DeleteFunc(d.listSpools("loss"), func(report spoolStatus) bool { return report.Pipeline == "" })
	require.Len(t, stageReports, len(d.clients))
	d.waitUntil("the disk and each stage have a report", func() bool { return len(d.listSpools("loss")) == 1+len(d.clients) })
	for index, report := range d.listSpools("loss") {
		if index == 0 {
			require.Contains(t, report.Cause, "the disk of node node6 was replaced")
		} else {
			require.Contains(t, report.Cause, "the stage has 40 messages from the spool of node node6")
		}
		d.runCommand("", "spool", "discard", report.ID)
	}
	require.Empty(t, d.listSpools("held", "loss"))
}

func TestSpoolOfARecreatedPipelineIsHeldUntilItsRelease(t *testing.T) {
	t.Parallel()
	d := startDroneFixture(t)
	f := d.clients[0]
	d.leaveRange()
	d.rebootDrone(func(string) {}) // Otherwise the first messages would wait in the sockets of the stopped nodes.
	require.NoError(t, f.publishMessages(appendMode, newFrames(6, 30, 2)))
	d.signalNodes(syscall.SIGSTOP, d.drone.Name)
	d.signalOthers(syscall.SIGCONT)
	slices.Reverse(f.config.Addresses)
	d.waitForMembers(5)
	f.recreatePipeline()
	d.signalNodes(syscall.SIGCONT, d.drone.Name)

	d.waitUntil("the spool is held", func() bool { return len(d.listSpools("held")) > 0 })
	held := d.listSpools("held")[0]
	require.Equal(t, `pipeline "go" was deleted before it had acknowledged these messages`, held.Cause)
	f.requireMessages()
	require.Equal(t, "Released 25 messages to pipeline go.\n", d.runCommand("", "spool", "release", held.ID, "--address", d.drone.APIAddress))
	f.requireMessages(newFrames(6, 30, 2))
}
