package faultfs

import (
	"context"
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
