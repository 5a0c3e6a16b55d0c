package faultfs

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/vfs"
)

func TestAsyncCommitIsDurableOnlyAfterTheDelay(t *testing.T) {
	t.Parallel()
	const delay = 30 * time.Millisecond
	disk := newTestDisk(t)
	require.NoError(t, disk.SetConditions(Conditions{SyncDelay: delay}))
	loop, err := eventloop.Open(time.Now)
	require.NoError(t, err)
	defer loop.Close()
	committer, err := disk.OpenCommitter(loop)
	if err != nil {
		t.Skip("this system has no asynchronous fsync:", err)
	}
	defer committer.Close()

	ctx, stopLoop := context.WithCancel(t.Context())
	commit, start := vfs.Commit{File: disk.write("file", 0, "first,"), Path: disk.getPath("file"), Data: []byte("second"), Offset: 6}, time.Now()
	committer.StartCommit(commit, func(status vfs.FileStatus, err error) {
		require.NoError(t, err)
		require.EqualValues(t, 12, status.Size)
		stopLoop()
	})
	require.Equal(t, map[string]string{"file": ""}, disk.readRealFiles())
	require.Empty(t, disk.synced)

	loop.Run(ctx)
	require.GreaterOrEqual(t, time.Since(start), delay)
	require.Equal(t, map[string]string{"file": "first,second"}, disk.readRealFiles())
	require.Equal(t, []string{"first,", "second"}, disk.synced)
	require.EqualValues(t, 1, disk.GetStats().SyncCount)
}

// stalledCommitter never performs its commit.
type stalledCommitter struct {
	vfs.Committer
	onStart func()
}

func (c stalledCommitter) StartCommit(vfs.Commit, func(vfs.FileStatus, error)) { c.onStart() }

func TestCommitThatTheSystemHasSurvivesAPowerCutAndIsReported(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		disk, loop := newTestDisk(t), eventloop.New(time.Now)
		disk.config.WaitsInKernel = true
		opened := disk.write("file", 0, "")
		require.NoError(t, disk.SyncDirectory(disk.config.DataDirectory))
		ctx, stopLoop := context.WithCancel(t.Context())
		committer{stalledCommitter{onStart: stopLoop}, loop}.StartCommit(vfs.Commit{File: opened, Data: []byte("data")}, nil)
		loop.Run(ctx)
		require.Empty(t, disk.synced)

		require.NoError(t, disk.CutPower(rand.New(rand.NewPCG(seed, 0))))
		require.Equal(t, map[string]string{"file": "data"}, disk.readRealFiles())
		require.Equal(t, []string{"data"}, disk.synced)
	}
}
