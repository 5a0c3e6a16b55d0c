package runner_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func TestExportDividesTheSnapshotOfEveryStepIntoPages(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number, checkpoint: every_step, config: {state_bytes: 2000000}")
	f.publish(1, 0)
	f.requireResults()
	var snapshot []byte
	for _, page := range f.exportState(func() {}) {
		require.Less(t, page.SizeVT(), 1<<20)
		snapshot = append(snapshot, page.SnapshotData...)
	}
	require.True(t, slices.Equal(binary.BigEndian.AppendUint64(make([]byte, 2_000_000), 1), snapshot))
}

func TestFailoverAfterAnEmptyImportFindsNoEntryOfTheEarlierOne(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: keyed")
	f.setPaused(true)
	entries := []*furrowv1.StateEntry{{Key: []byte("key"), Name: []byte("count"), Value: []byte("1")}, {Key: []byte("other"), Value: make([]byte, 1<<20)}}
	require.NoError(t, f.writePages(1, 0, &furrowv1.StatePage{Entries: entries, IsLast: true}))
	f.World.RunFor(time.Minute) // The standby loads the directory.
	require.NoError(t, f.writePages(2, 0, &furrowv1.StatePage{IsLast: true}))
	f.setPaused(false)
	f.failOver(f.middle)
	f.requireNextNumber(1)
}

func TestFailedTaskReportsItsKindOfCodeAfterAFailover(t *testing.T) {
	t.Parallel()
	f := startCustomChain(t, task.KeyedEntries(func(task.Context, task.Entries, task.Message) error { return errors.New("refused") }),
		"handler: custom, max_attempts: 1")
	f.publish(1, 0)
	f.waitForState(f.middle, taskstatus.Failed)
	f.World.RunFor(time.Second)
	f.failOver(f.middle)
	require.Equal(t, uint64(1), f.waitForState(f.middle, taskstatus.Failed).KeyedRevision)
}

func TestProducerOfARescaledSourceHasATime(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: number")
	f.updatePipeline(strings.Replace(formatChain("handler: number"), "identity", "identity, parallelism: 2", 1))
	f.World.RunFor(time.Second)
	f.publish(1, 0)
	f.requireResults()
	require.NoError(t, f.Await(func(done func(error)) {
		f.DrawActiveNode().Gateway.ListProducers(f.source, "", func(producers []*steplogpb.Producer, err error) {
			require.Len(t, producers, 1)
			require.NotZero(t, producers[0].UnixSeconds)
			done(err)
		})
	}))
}
