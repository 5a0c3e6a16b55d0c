package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
)

func TestBulkBacklogLeavesDiskSpaceToOtherBacklogs(t *testing.T) {
	disk := Disk{CapacityBytes: 1 << 30}
	growBacklog := func(priority ident.Priority) int64 {
		log := LogSize{Priority: priority}
		for ; disk.CountQuotaBytes(log) > 0; disk.UsedBytes += 1 << 20 {
			log.RetainedBytes += 1 << 20
		}
		return log.RetainedBytes >> 20
	}
	require.InDelta(t, 410, growBacklog(ident.PriorityBulk), 2)
	require.InDelta(t, 287, growBacklog(ident.PriorityNormal), 2)
}

func TestBacklogOfAHigherPriorityGetsMostOfTheWindow(t *testing.T) {
	const smallKiB, largeKiB = 1 << 10, 32 << 10
	for _, pair := range [][2]ident.Priority{{ident.PriorityRealtime, ident.PriorityNormal}, {ident.PriorityNormal, ident.PriorityBulk}} {
		higher, lower := ScaleWeight(smallKiB, pair[0]), ScaleWeight(largeKiB, pair[1])
		require.Greater(t, LinkUsage{BacklogWeight: higher, TotalBacklogWeight: higher + lower}.ComputeShareBytes(), int64(NodeWindowBytes*3/4))
	}
	require.Positive(t, ScaleWeight(1, ident.PriorityBulk))
	require.Zero(t, ScaleWeight(0, ident.PriorityBulk))
}
