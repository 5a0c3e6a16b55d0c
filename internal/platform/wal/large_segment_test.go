package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/vfs"
)

func TestBacklogDrainsFromASegmentThatExceedsTheLoweredLimit(t *testing.T) {
	for _, backlogBytes := range []int{1 << 20, 24 << 20, 62 << 20} {
		t.Run(fmt.Sprint(backlogBytes), func(t *testing.T) {
			disk := vfs.NewMemory(1 << 30)
			openWithLimit(t, disk, maxSegmentBytes*targetFileCount).writeBacklog(backlogBytes)
			store := openWithLimit(t, disk, MinLimitBytes)
			store.writeGarbage(MinLimitBytes)
			for index := 0; index <= backlogBytes/backlogRecordBytes; index += 8 {
				require.Greater(t, store.countFreeCapacity(), store.Usage().CapacityBytes/16, "index %d", index)
				store.Delete(entryStream, 0, uint64(index))
				store.commitAll()
			}
			store.writeGarbage(MinLimitBytes)
			require.LessOrEqual(t, disk.UsedBytes(), int64(MinLimitBytes))
			require.Equal(t, store.readContent(), openWithLimit(t, disk, MinLimitBytes).readContent())
		})
	}
}
