package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeEntriesLeaveAPartOfTheReserveToCursors(t *testing.T) {
	const entryBytes = 256 << 10
	disk := Disk{UsedBytes: 8 << 20, CapacityBytes: 4 << 20, ReserveBytes: 4 * entryBytes}
	for entryBytes <= disk.CountWritableBytes() {
		disk.UsedBytes, disk.ReserveBytes = disk.UsedBytes+entryBytes, disk.ReserveBytes-entryBytes
	}
	require.GreaterOrEqual(t, disk.CountWritableBytes(), int64(metadataBytes))
}
