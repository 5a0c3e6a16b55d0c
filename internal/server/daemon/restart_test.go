package daemon

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/vfs"
)

func TestNodeRestartsWithoutTheWritesWhoseSpaceWasTaken(t *testing.T) {
	const diskBytes, reducedDiskBytes, recordBytes, recordCount = 64 << 20, 16 << 20, 256 << 10, 96
	authority, err := pki.GenerateAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials("n0")
	require.NoError(t, err)
	disk, started, stopped := vfs.NewMemory(diskBytes), make(chan *Daemon, 2), make(chan error, 1)
	config := Config{
		DataDirectory: t.TempDir(), CredentialsPath: filepath.Join(t.TempDir(), "n0.pem"), Listen: "127.0.0.1:0", API: "127.0.0.1:0",
		DiskLimit: diskBytes, Logger: slog.New(slog.DiscardHandler), System: System{FS: disk, OnStart: func(d *Daemon) { started <- d }},
	}
	require.NoError(t, credentials.Save(config.CredentialsPath))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { stopped <- Run(ctx, config) }()
	waitForStart := func() (d *Daemon) {
		select {
		case d = <-started:
		case err := <-stopped:
			t.Fatalf("Run returned %v, expected a start of the node", err)
		}
		return d
	}
	// The node deletes nothing in this stream at a start.
	stream := platform.Stream{Space: platform.SpaceDiskProbe, ID: [3]uint64{1, 2, 3}}
	commitRecord := func(d *Daemon, index uint64) {
		synced := make(chan struct{})
		d.Loop.Post(func() {
			d.Store.Put(stream, index, []byte("committed"))
			d.Store.Sync(func() { close(synced) })
		})
		<-synced
	}

	first := waitForStart()
	commitRecord(first, 0)
	var isAcknowledged atomic.Bool
	first.Loop.Post(func() {
		disk.SetCapacity(reducedDiskBytes)
		for index := range uint64(recordCount) {
			first.Store.Put(platform.Stream{Space: platform.SpaceCache}, index, make([]byte, recordBytes))
		}
		first.Store.Put(stream, 1, []byte("withdrawn"))
		first.Store.Sync(func() { isAcknowledged.Store(true) })
	})

	second := waitForStart()
	require.False(t, isAcknowledged.Load())
	require.Equal(t, first.Node.Env.Self.Disk, second.Node.Env.Self.Disk)
	require.NotEqual(t, first.Node.Env.Self.Incarnation, second.Node.Env.Self.Incarnation)
	var hasCommitted, hasWithdrawn bool
	require.NoError(t, second.Loop.Call(ctx, func() {
		_, hasCommitted = second.Store.Get(stream, 0)
		_, hasWithdrawn = second.Store.Get(stream, 1)
	}))
	require.True(t, hasCommitted)
	require.False(t, hasWithdrawn)
	commitRecord(second, 2)
	cancel()
	require.NoError(t, <-stopped)
}
