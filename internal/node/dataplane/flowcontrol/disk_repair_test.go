package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessiveRepairsLeaveAQuotaToAnEmptyLog(t *testing.T) {
	disk := Disk{CapacityBytes: 48 << 20, UsedBytes: 42 << 20}
	for range 3 {
		disk = disk.WithBytes(disk.CountGrowthBytes(PurposeRepair, 0))
	}
	require.Greater(t, disk.CountQuotaBytes(LogSize{WorkingSetBytes: 1 << 20}), int64(100<<10))
}

func TestRepairSharesTheSpaceOfWorkingSetsOnlyIfItCanFinish(t *testing.T) {
	const writeBytes = 16 << 10
	for usedBytes := int64(42 << 20); usedBytes < 45<<20; usedBytes += 100_000 {
		disk := Disk{CapacityBytes: 48 << 20, UsedBytes: usedBytes}
		logBytes := disk.CountGrowthBytes(PurposeRepair, 0)
		require.False(t, disk.AdmitsRepair(0, writeBytes, logBytes+1), "usedBytes %d", usedBytes)
		for storedBytes := int64(0); storedBytes < logBytes; storedBytes += writeBytes {
			missingBytes := logBytes - storedBytes
			require.True(t, disk.WithBytes(storedBytes).AdmitsRepair(storedBytes, min(writeBytes, missingBytes), missingBytes), "usedBytes %d", usedBytes)
		}
	}
}
