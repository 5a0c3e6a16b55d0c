package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestNoPartitionStartsWhileTheImportOfAnotherIsIncomplete(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: keyed, parallelism: 2")
	f.middle = f.findTask("middle")
	otherImport := controlstate.SetImport{Task: ident.NewTaskID(f.pipeline.ID, 1, 1-f.middle.Partition()), TransferID: 1, Revision: 1}
	require.ErrorContains(t, f.Execute(f.DrawActiveNode(), otherImport), "not paused")
	f.setPaused(true)
	f.execute(otherImport)
	require.NoError(t, f.writePages(2, 0, &furrowv1.StatePage{IsLast: true}))
	f.setPaused(false)
	f.publish(1, 0)
	f.World.RunFor(3 * time.Second)
	require.Empty(t, f.consumer.Results)
	require.Equal(t, taskstatus.IncompleteImportReason, f.GetTaskStatus(f.middle).Reason)

	otherImport.IsComplete = true
	f.execute(otherImport)
	f.requireResults()
}

func TestImportOfASnapshotResetsTheKeyedRevision(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: keyed")
	f.setPaused(true)
	require.NotZero(t, f.GetTaskStatus(f.middle).KeyedRevision)
	require.NoError(t, f.writePages(1, 0, &furrowv1.StatePage{SnapshotBytes: new(uint64(8)), SnapshotData: make([]byte, 8), IsLast: true}))
	f.waitUntil("the keyed code is refused", func() bool { return f.GetTaskStatus(f.middle).Cause == taskstatus.CauseSnapshotState })
	require.Zero(t, f.GetTaskStatus(f.middle).KeyedRevision)
}
