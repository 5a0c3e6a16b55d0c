package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/platform/vfs"
)

func TestReservationsCountTowardTheLimit(t *testing.T) {
	const reservedBytes = 7 << 20
	disk := vfs.NewMemory(1 << 30)
	store := openHarness(t, disk)
	var nextIndex uint64
	fillToCapacity := func(maxUsedBytes int64) {
		for ; store.Usage().LiveBytes < store.Usage().CapacityBytes; nextIndex++ {
			require.LessOrEqual(t, disk.UsedBytes(), maxUsedBytes)
			store.Put(entryStream, nextIndex, make([]byte, 200_000))
			store.syncAll()
		}
	}
	fillToCapacity(MinLimitBytes)
	_, err := store.ReserveBytes(reservedBytes)
	require.Equal(t, errcode.Backpressure, errcode.Of(err))

	store.Delete(entryStream, 0, nextIndex)
	store.syncAll()
	release, err := store.ReserveBytes(reservedBytes)
	require.NoError(t, err)
	fillToCapacity(MinLimitBytes - reservedBytes)

	reducedCapacity := store.Usage().CapacityBytes
	release()
	require.NoError(t, store.pool.adjustFiles())
	require.Greater(t, store.Usage().CapacityBytes, reducedCapacity+reservedBytes/2)
}
