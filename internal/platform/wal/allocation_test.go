package wal

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

// commitOrFail commits all writes as the writer goroutine does, but fails where that would wait for a file.
func (h *harness) commitOrFail() error {
	canceled, cancel := context.WithCancel(h.t.Context())
	cancel()
	isSynced := false
	h.Sync(func() { isSynced = true })
	for h.world.RunFor(0); len(h.toWriter) > 0; h.world.RunFor(0) {
		if err := (<-h.toWriter).write(canceled, h.pool); err != nil {
			return err
		}
		h.finishCommit()
		for range reserveSegments + 1 {
			require.NoError(h.t, h.pool.adjustFiles())
		}
	}
	require.True(h.t, isSynced)
	return nil
}

func (h *harness) putLargeRecords(firstIndex, recordCount uint64) {
	for index := range recordCount {
		h.Put(entryStream, firstIndex+index, make([]byte, largeRecordBytes))
	}
}

func TestBacklogDrainsAfterAnotherProgramTookTheSpaceOfAdmittedWrites(t *testing.T) {
	const fileSystemBytes, backlogCount = 24 << 20, 13
	for _, admittedCount := range []uint64{1, 4, 6, 8, 10, 20} {
		for _, isMeasured := range []bool{false, true} {
			t.Run(fmt.Sprintf("admittedCount=%d isMeasured=%t", admittedCount, isMeasured), func(t *testing.T) {
				disk := vfs.NewMemory(fileSystemBytes)
				store := openWithLimit(t, disk, fileSystemBytes)
				store.putLargeRecords(0, backlogCount)
				store.commitAll()
				require.Greater(t, store.countFreeCapacity(), int64(admittedCount*largeRecordBytes))
				foreignFile, err := disk.Open("foreign")
				require.NoError(t, err)
				_, err = foreignFile.WriteAt(make([]byte, fileSystemBytes-disk.UsedBytes()), 0)
				require.NoError(t, err)
				if isMeasured {
					require.NoError(t, store.pool.adjustFiles())
				}

				store.putLargeRecords(backlogCount, admittedCount)
				if err = store.commitOrFail(); errors.Is(err, ErrSpaceLost) && admittedCount > 4 {
					store, err = openWithLimit(t, disk, fileSystemBytes), nil
				}
				require.NoError(t, err)
				for index := range uint64(backlogCount) {
					_, found := store.Get(entryStream, index)
					require.True(t, found)
					require.Positive(t, max(store.countFreeCapacity(), store.Usage().ReserveBytes), "space for a cursor")
					store.Put(voteStream, 0, []byte("cursor"))
					store.Delete(entryStream, index, index+1)
					require.NoError(t, store.commitOrFail())
				}
				require.Greater(t, store.countFreeCapacity(), int64(minSegmentBytes))
			})
		}
	}
}

func TestWritesWithinTheReducedCapacityNeedNoRestartAndLeaveAReserve(t *testing.T) {
	const fileSystemBytes, retainedCount = 16 << 20, 10
	for seed := range uint64(8) {
		disk, random := vfs.NewMemory(fileSystemBytes), rand.New(rand.NewPCG(seed, 0))
		store := openWithLimit(t, disk, fileSystemBytes)
		foreignFile, err := disk.Open("foreign")
		require.NoError(t, err)
		_, err = foreignFile.WriteAt(make([]byte, fileSystemBytes/2), 0)
		require.NoError(t, err)
		require.NoError(t, store.pool.adjustFiles())
		deletionEnd := uint64(retainedCount)
		for index := range uint64(300) {
			writableBytes := max(0, store.countFreeCapacity()) + store.Usage().ReserveBytes/2
			require.Positive(t, writableBytes, "seed %d, index %d", seed, index)
			if valueBytes := random.Int64N(largeRecordBytes); valueBytes <= writableBytes {
				store.Put(entryStream, index, make([]byte, valueBytes))
			} else {
				deletionEnd++
				store.Delete(entryStream, retainedCount, deletionEnd)
			}
			require.NoError(t, store.commitOrFail(), "seed %d, index %d", seed, index)
		}
	}
}
