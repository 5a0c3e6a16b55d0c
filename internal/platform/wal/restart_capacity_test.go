package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/platform/vfs"
)

// largeRecordBytes leaves a quarter of each segment unused.
const largeRecordBytes = 256 << 10

func TestReservationIsGrantedAgainAfterARestart(t *testing.T) {
	const limitBytes, reservedBytes = 64 << 20, 16 << 20
	disk := vfs.NewMemory(1 << 30)
	store := openWithLimit(t, disk, limitBytes)
	_, err := store.ReserveBytes(reservedBytes)
	require.NoError(t, err)
	store.writeBacklog(int(store.Usage().CapacityBytes * 15 / 16))

	store = openWithLimit(t, disk, limitBytes)
	_, err = store.ReserveBytes(reservedBytes)
	require.NoError(t, err)
	require.Greater(t, store.countFreeCapacity(), store.Usage().CapacityBytes/32)
	require.LessOrEqual(t, disk.UsedBytes(), int64(limitBytes-reservedBytes))
	_, err = store.ReserveBytes(reservedBytes / 2)
	require.Equal(t, errcode.Backpressure, errcode.Of(err))
}

func TestReservationLeavesSpaceWhileALoweredLimitDrains(t *testing.T) {
	const backlogBytes, limitBytes, reservedBytes = 30 << 20, 32 << 20, 12 << 20
	disk := vfs.NewMemory(1 << 30)
	openWithLimit(t, disk, 128<<20).writeBacklog(backlogBytes)
	store := openWithLimit(t, disk, limitBytes)
	_, err := store.ReserveBytes(reservedBytes)
	require.NoError(t, err)
	_, err = store.ReserveBytes(limitBytes - reservedBytes)
	require.Equal(t, errcode.Backpressure, errcode.Of(err))
	for index := uint64(0); index <= backlogBytes/backlogRecordBytes; index += 8 {
		require.Greater(t, store.countFreeCapacity(), store.Usage().CapacityBytes/16)
		store.Delete(entryStream, 0, index)
		store.commitAll()
	}
	store.writeGarbage(limitBytes)
	require.LessOrEqual(t, disk.UsedBytes(), int64(limitBytes-reservedBytes))
}

func TestSlightlyLoweredLimitLeavesSpaceAboveLargeRecords(t *testing.T) {
	for limitBytes := int64(38 << 20); limitBytes <= 47<<20; limitBytes += minSegmentBytes {
		disk := vfs.NewMemory(1 << 30)
		store := openWithLimit(t, disk, 128<<20)
		for index := range uint64(120) {
			store.Put(entryStream, index, make([]byte, largeRecordBytes))
			store.commitAll()
		}
		store = openWithLimit(t, disk, limitBytes)
		require.Greater(t, store.countFreeCapacity(), store.Usage().CapacityBytes/32, "limitBytes %d", limitBytes)
	}
}

func TestRestartOfAFullStoreKeepsAnUnchangedLimit(t *testing.T) {
	for _, limitBytes := range []int64{MinLimitBytes, 32 << 20, 64 << 20} {
		for _, recordBytes := range []int64{backlogRecordBytes, largeRecordBytes} {
			disk := vfs.NewMemory(1 << 30)
			store := openWithLimit(t, disk, limitBytes)
			for index := uint64(0); store.countFreeCapacity()-recordBytes > store.Usage().CapacityBytes/16; index++ {
				store.Put(entryStream, index, make([]byte, recordBytes))
				store.commitAll()
			}
			for range 3 {
				require.Less(t, openWithLimit(t, disk, limitBytes).pool.usableBytes.Load(), limitBytes, "recordBytes %d", recordBytes)
			}
		}
	}
}
