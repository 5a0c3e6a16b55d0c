package wal

import (
	"context"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/vfs"
)

// BenchmarkPacedCommit measures the CPU time of a commit in the temporary directory, on a loop that is idle in between,
// as that of a node in the field is. Run it with -cpu 1,4.
func BenchmarkPacedCommit(b *testing.B) {
	b.Run("goroutine", func(b *testing.B) { measurePacedCommits(b, false) })
	b.Run("asynchronous", func(b *testing.B) { measurePacedCommits(b, true) })
}

func measurePacedCommits(b *testing.B, isAsynchronous bool) {
	const pause = 5 * time.Millisecond
	loop, err := eventloop.Open(time.Now)
	require.NoError(b, err)
	defer loop.Close()
	options := Options{FS: vfs.OS{}, Directory: b.TempDir(), LimitBytes: MinLimitBytes, Clock: loop, Post: loop.Post, Logger: slog.Default()}
	if isAsynchronous {
		if options.Committer, err = (vfs.OS{}).OpenCommitter(loop); err != nil {
			b.Skip("this system has no asynchronous fsync:", err)
		}
		defer options.Committer.Close()
	}
	store, err := Open(options)
	require.NoError(b, err)
	defer store.Close()

	ctx, stop := context.WithCancel(b.Context())
	var group sync.WaitGroup
	group.Go(func() { require.NoError(b, store.Run(ctx)) })
	value, remainingCount := make([]byte, 4<<10), b.N
	var commitTime time.Duration
	var commit func()
	commit = func() {
		start := loop.Now()
		store.Put(entryStream, 0, value)
		store.Sync(func() {
			commitTime += loop.Now() - start
			if remainingCount--; remainingCount == 0 {
				stop()
			}
			loop.AfterFunc(pause, commit)
		})
	}
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	loop.Post(commit)
	loop.Run(ctx)
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	group.Wait()
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(b.N), "CPU-µs/op")
	b.ReportMetric(float64(after.Nvcsw-before.Nvcsw)/float64(b.N), "switches/op")
	b.ReportMetric(float64(commitTime.Microseconds())/float64(b.N), "commit-µs/op")
}
