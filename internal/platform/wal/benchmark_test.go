package wal

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// pageCountingFS counts the pages that writes touch, which is what a disk must program.
type pageCountingFS struct {
	vfs.FS
	pageCount int64
}

type pageCountingFile struct {
	vfs.File
	fs *pageCountingFS
}

func (fs *pageCountingFS) Open(path string) (vfs.File, error) {
	file, err := fs.FS.Open(path)
	return pageCountingFile{file, fs}, err
}

func (f pageCountingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.pageCount += (offset+int64(len(data))-1)/vfs.PageBytes - offset/vfs.PageBytes + 1
	return f.File.WriteAt(data, offset)
}

// BenchmarkFlashWrites commits entries that are soon trimmed, beside an idle backlog that compaction must copy.
func BenchmarkFlashWrites(b *testing.B) {
	for _, meanCommitBytes := range []int{200, 2000, 8000} {
		for _, backlogPercent := range []int{0, 10, 50} {
			b.Run(fmt.Sprintf("commit=%dB/backlog=%d%%", meanCommitBytes, backlogPercent), func(b *testing.B) {
				for b.Loop() {
					measureFlashWrites(b, meanCommitBytes, backlogPercent)
				}
			})
		}
	}
}

func measureFlashWrites(b *testing.B, meanCommitBytes, backlogPercent int) {
	const limitBytes, backlogEntryBytes, retainedCount, commitCount = 32 << 20, 4 << 10, 200, 200_000
	random, memory := rand.New(rand.NewPCG(1, 0)), vfs.NewMemory(1<<30)
	disk := &pageCountingFS{FS: memory}
	options, world := newOptions(disk)
	options.LimitBytes = limitBytes
	opened, err := Open(options)
	require.NoError(b, err)
	store := &harness{Store: opened, t: b, world: world}
	for index := range uint64(limitBytes / 100 * backlogPercent / backlogEntryBytes) {
		store.Put(voteStream, index, make([]byte, backlogEntryBytes))
		store.syncAll()
	}

	disk.pageCount = 0
	var peakBytes int64
	for index := range uint64(commitCount) {
		store.Put(entryStream, index+retainedCount, make([]byte, random.IntN(2*meanCommitBytes)))
		store.Delete(entryStream, 0, index-index%50)
		store.syncAll()
		peakBytes = max(peakBytes, memory.UsedBytes())
	}
	b.ReportMetric(float64(disk.pageCount)/commitCount, "pages/commit")
	b.ReportMetric(float64(peakBytes>>20), "peak-MiB")
}
