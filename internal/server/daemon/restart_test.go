package daemon

import (
	"cmp"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

const diskBytes, reducedDiskBytes = 64 << 20, 16 << 20

// The node deletes nothing in markerStream at a start.
var markerStream = platform.Stream{Space: platform.SpaceDiskProbe, ID: [3]uint64{1, 2, 3}}

// runningNode is a call of Run on a disk in memory, unless its Config has another.
type runningNode struct {
	t       *testing.T
	disk    *vfs.Memory
	started chan *Daemon
	stopped chan struct{}
	err     error
}

// startRunningNode runs a node until the test ends.
func startRunningNode(t *testing.T, config Config) *runningNode {
	authority, err := pki.GenerateAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials("n0")
	require.NoError(t, err)
	n := &runningNode{t: t, disk: vfs.NewMemory(diskBytes), started: make(chan *Daemon, 2), stopped: make(chan struct{})}
	config.DataDirectory, config.CredentialsPath, config.API = t.TempDir(), filepath.Join(t.TempDir(), "n0.pem"), "127.0.0.1:0"
	config.DiskLimit, config.Logger = diskBytes, slog.New(slog.DiscardHandler)
	config.System.FS, config.System.OnStart = cmp.Or[vfs.FS](config.System.FS, n.disk), func(d *Daemon) { n.started <- d }
	require.NoError(t, credentials.Save(config.CredentialsPath))
	go func() {
		defer close(n.stopped)
		n.err = Run(t.Context(), config)
	}()
	t.Cleanup(func() {
		<-n.stopped
		require.NoError(t, n.err)
	})
	return n
}

func (n *runningNode) waitForStart() (d *Daemon) {
	select {
	case d = <-n.started:
	case <-n.stopped:
		n.t.Fatalf("Run returned %v, expected a start of the node", n.err)
	}
	return d
}

// writeBeyondReducedDisk shrinks the disk, and writes more payload than it holds, followed by marker 1.
func (n *runningNode) writeBeyondReducedDisk(d *Daemon, onSync func()) {
	const recordBytes, recordCount = 256 << 10, 96
	d.Loop.Post(func() {
		n.disk.SetCapacity(reducedDiskBytes)
		for index := range uint64(recordCount) {
			d.Store.Put(platform.Stream{Space: platform.SpaceCache}, index, make([]byte, recordBytes))
		}
		d.Store.Put(markerStream, 1, []byte("withdrawn"))
		d.Store.Sync(onSync)
	})
}

func commitMarker(d *Daemon, index uint64) {
	synced := make(chan struct{})
	d.Loop.Post(func() {
		d.Store.Put(markerStream, index, []byte("committed"))
		d.Store.Sync(func() { close(synced) })
	})
	<-synced
}

func TestNodeRestartsWithoutTheWritesWhoseSpaceWasTaken(t *testing.T) {
	n := startRunningNode(t, Config{Listen: "127.0.0.1:0"})
	first := n.waitForStart()
	commitMarker(first, 0)
	var isAcknowledged atomic.Bool
	n.writeBeyondReducedDisk(first, func() { isAcknowledged.Store(true) })

	second := n.waitForStart()
	require.False(t, isAcknowledged.Load())
	require.Equal(t, first.Node.Env.Self.Disk, second.Node.Env.Self.Disk)
	require.NotEqual(t, first.Node.Env.Self.Incarnation, second.Node.Env.Self.Incarnation)
	var hasCommitted, hasWithdrawn bool
	require.NoError(t, second.Loop.Call(t.Context(), func() {
		_, hasCommitted = second.Store.Get(markerStream, 0)
		_, hasWithdrawn = second.Store.Get(markerStream, 1)
	}))
	require.True(t, hasCommitted)
	require.False(t, hasWithdrawn)
	commitMarker(second, 2)
}

func TestRestartKeepsTheDerivedAddressBesideASecondNetwork(t *testing.T) {
	var assignments atomic.Value
	assignments.Store("mesh=127.0.0.1")
	listAddresses := func() ([]interfaceAddress, error) { return parseAssignments(assignments.Load().(string)), nil }
	n := startRunningNode(t, Config{Listen: ":0", System: System{listAddresses: listAddresses}})
	first := n.waitForStart()
	commitMarker(first, 0)
	assignments.Store("docker=127.0.0.2 mesh=127.0.0.1")
	n.writeBeyondReducedDisk(first, func() {})
	require.Contains(t, n.waitForStart().config.Advertise, "127.0.0.1:")
}
