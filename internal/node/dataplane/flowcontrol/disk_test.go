package flowcontrol

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogsLeaveAQuotaToAnEmptyLog(t *testing.T) {
	const workingSetBytes = 1 << 20
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := Disk{CapacityBytes: 4 << 20 << random.IntN(10)}
		logs := make([]int64, 1+random.IntN(30))
		for range 10_000 {
			retainedBytes := &logs[random.IntN(len(logs))]
			addedBytes := max(0, disk.CountQuotaBytes(LogSize{RetainedBytes: *retainedBytes, WorkingSetBytes: workingSetBytes}))
			addedBytes = min(addedBytes, disk.CountUnreservedBytes())
			*retainedBytes, disk = *retainedBytes+addedBytes, disk.WithBytes(addedBytes)
		}
		require.Greater(t, disk.UsedBytes, disk.CapacityBytes/2, "seed %d", seed)
		expectedBytes := min(workingSetBytes, disk.CapacityBytes/int64(16*len(logs)))
		require.GreaterOrEqual(t, disk.CountQuotaBytes(LogSize{WorkingSetBytes: workingSetBytes}), expectedBytes, "seed %d", seed)
	}
}

func TestWorkingSetsThatFillADiskLeaveSpaceForTheRepairOfOne(t *testing.T) {
	disk, logs := Disk{CapacityBytes: 24 << 20}, make([]int64, 50)
	for round := range 10_000 {
		retainedBytes := &logs[round%len(logs)]
		addedBytes := min(4<<10, max(0, disk.CountQuotaBytes(LogSize{RetainedBytes: *retainedBytes, WorkingSetBytes: 1 << 20})))
		*retainedBytes, disk = *retainedBytes+addedBytes, disk.WithBytes(addedBytes)
	}
	require.Greater(t, disk.CountGrowthBytes(PurposeRepair, 0), 2*logs[0])

	disk = disk.WithBytes(disk.CountGrowthBytes(PurposeRepair, 0))
	require.Greater(t, disk.CountQuotaBytes(LogSize{WorkingSetBytes: 1 << 20}), int64(100<<10), "the quota of an empty log")
}

func TestLedgerGrantsEachByteOnce(t *testing.T) {
	var ledger Ledger
	disk := Disk{CapacityBytes: metadataBytes + 100}
	require.True(t, ledger.Reserve(disk, 1, RequestID{}, 60, 0, 0))
	require.True(t, ledger.Reserve(disk, 1, RequestID{}, 60, 0, 0), "a repeated request")
	require.False(t, ledger.Reserve(disk, 2, RequestID{}, 41, 0, 0))
	require.False(t, ledger.Reserve(disk, 2, RequestID{}, 20, 21, 0))
	require.True(t, ledger.Reserve(disk, 2, RequestID{}, 20, 20, 0))

	ledger.RecordWrite(1, 10, reservationLease/2)
	require.EqualValues(t, 70, ledger.CountReservedBytes(reservationLease/2))
	require.EqualValues(t, 50, ledger.CountReservedBytes(reservationLease), "only the write renewed a lease")
	ledger.Reserve(disk, 1, RequestID{}, 0, 0, reservationLease)
	require.Zero(t, ledger.CountReservedBytes(reservationLease))
}

func TestLateReleaseLeavesANewerReservation(t *testing.T) {
	var ledger Ledger
	disk := Disk{CapacityBytes: metadataBytes + 100}
	require.True(t, ledger.Reserve(disk, 1, RequestID{Epoch: 2, Number: 2}, 60, 0, 0))
	for _, id := range []RequestID{{Epoch: 2, Number: 1}, {Epoch: 1, Number: 9}} {
		ledger.Reserve(disk, 1, id, 0, 0, 0)
		require.EqualValues(t, 60, ledger.CountReservedBytes(0), "%+v", id)
	}
}

func TestOnlySourcesAndBranchesNeedAnotherCopy(t *testing.T) {
	for name, testCase := range map[string]struct {
		readers  [][]int
		expected []int64
	}{
		"single":  {[][]int{{}}, []int64{1}},
		"chain":   {[][]int{{1}, {2}, {3}, {}}, []int64{2, 1, 1, 1}},
		"fan-out": {[][]int{{1, 2}, {}, {}}, []int64{2, 1, 1}},
		"diamond": {[][]int{{1, 2}, {3}, {3}, {}}, []int64{3, 2, 2, 1}},
	} {
		for index, expected := range testCase.expected {
			require.Equal(t, expected, AnalyzeStage(testCase.readers, index).copyCount, "%s, stage %d", name, index)
		}
	}
}
