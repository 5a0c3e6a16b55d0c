package runner_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func (f *fixture) readPage(transferID, pageIndex uint64) (page *furrowv1.StatePage, _ error) {
	err := f.Await(func(done func(error)) {
		f.DrawActiveNode().Gateway.ReadState(f.middle, transferID, pageIndex, func(read *furrowv1.StatePage, err error) {
			page = read
			done(err)
		})
	})
	return page, err
}

// exportState requests each page twice, and runs betweenPages after it.
func (f *fixture) exportState(betweenPages func()) (pages []*furrowv1.StatePage) {
	for transferID := f.World.Random.Uint64(); len(pages) == 0 || !pages[len(pages)-1].IsLast; betweenPages() {
		page, err := f.readPage(transferID, uint64(len(pages)))
		require.NoError(f.t, err)
		repeated, err := f.readPage(transferID, uint64(len(pages)))
		require.NoError(f.t, err)
		require.Equal(f.t, page.SizeVT(), repeated.SizeVT())
		pages = append(pages, page)
	}
	return pages
}

// writePages sends each page twice.
func (f *fixture) writePages(transferID uint64, firstIndex int, pages ...*furrowv1.StatePage) (err error) {
	for count := 0; count < 2*len(pages) && err == nil; count++ {
		err = f.Await(func(done func(error)) {
			f.DrawActiveNode().Gateway.WriteState(f.middle, transferID, uint64(firstIndex+count/2), pages[count/2], done)
		})
	}
	return err
}

// recreatePaused replaces the pipeline by a paused one.
func (f *fixture) recreatePaused(middleSettings string) {
	f.execute(controlstate.DeletePipeline{ID: f.pipeline.ID})
	f.submitChain(middleSettings)
	f.startConsumer()
	f.setPaused(true)
}

func (f *fixture) setPaused(isPaused bool) {
	f.execute(controlstate.SetPaused{ID: f.pipeline.ID, IsPaused: isPaused})
	f.World.RunFor(time.Second)
}

// requireNextNumber publishes one message to a pipeline without results.
func (f *fixture) requireNextNumber(expected uint64) {
	f.publish(1, 0)
	f.waitUntil("a result arrives", func() bool { return len(f.consumer.Results) > 0 })
	require.Equal(f.t, []string{fmt.Sprint(expected, " m1")}, f.consumer.ListPayloads())
}

func TestKeyedStateIsExportedAsOfOneStepWhileTheTaskContinues(t *testing.T) {
	t.Parallel()
	const settings = "handler: keyed, config: {entry_bytes: 20000}"
	f := startChain(t, 1, settings)
	f.publish(60, 4000)
	f.requireResults()
	pages := f.exportState(func() { f.publish(40, 40_000) }) // Enough for compaction to move every entry.
	require.Greater(t, len(pages), 3)
	entries := map[string]string{}
	for _, page := range pages {
		for _, entry := range page.Entries {
			require.NotContains(t, entries, string(entry.Name))
			entries[string(entry.Name)] = string(entry.Value)
		}
	}
	require.Equal(t, "60", entries["count"])
	require.Len(t, entries, 1+60)
	f.requireResults()

	f.recreatePaused(settings)
	require.NoError(t, f.writePages(1, 0, &furrowv1.StatePage{Entries: []*furrowv1.StateEntry{{Key: []byte("key"), Name: []byte("extra")}}, IsLast: true}))
	require.NoError(t, f.writePages(2, 0, pages...))
	f.failOver(f.middle)
	entryCount := 0
	for _, page := range f.exportState(func() {}) {
		entryCount += len(page.Entries)
	}
	require.Equal(t, len(entries), entryCount, "the second import replaces the first")
	f.setPaused(false)
	f.requireNextNumber(61)
	f.setPaused(true)
	require.ErrorContains(t, f.writePages(3, 0, pages...), "has run steps, whose state an import would discard")
}

func TestInterruptedImportOfASnapshotKeepsTheTaskFromRunning(t *testing.T) {
	t.Parallel()
	const settings = "handler: number, config: {state_bytes: 700000}"
	f := startChain(t, 2, settings)
	f.publish(30, 0)
	f.requireResults()
	pages := f.exportState(func() { f.publish(5, 0) })
	var snapshot []byte
	for _, page := range pages {
		snapshot = append(snapshot, page.SnapshotData...)
	}
	require.Equal(t, binary.BigEndian.AppendUint64(make([]byte, 700_000), 30), snapshot)
	f.requireResults()

	f.recreatePaused(settings)
	other := &furrowv1.StatePage{SnapshotBytes: new(uint64(len(snapshot))), SnapshotData: make([]byte, len(snapshot)), IsLast: true}
	require.NoError(t, f.writePages(1, 0, other))
	f.World.RunFor(5 * time.Second) // The standby becomes hot with that snapshot.
	require.NoError(t, f.writePages(2, 0, pages[:2]...))
	f.failOver(f.middle)
	require.ErrorContains(t, f.writePages(2, 2, pages[2:]...), "has moved to another node")
	f.setPaused(false)
	require.Contains(t, f.waitForState(f.middle, taskstatus.Failed).Reason, "an import of its state is incomplete")
	require.ErrorContains(t, f.writePages(3, 0, pages...), "is not paused")

	f.setPaused(true)
	require.ErrorContains(t, f.writePages(3, 0, &furrowv1.StatePage{SnapshotData: []byte("x")}), "does not agree with snapshot_bytes")
	require.NoError(t, f.writePages(4, 0, pages...))
	f.failOver(f.middle)
	f.setPaused(false)
	f.requireNextNumber(31)
}

func TestImportedTaskResumesItsTimersWithoutAnotherStart(t *testing.T) {
	t.Parallel()
	f := startChain(t, 3, "handler: ticker")
	f.World.RunFor(3 * time.Second)
	pages := f.exportState(func() {})
	count := binary.BigEndian.Uint64(pages[0].SnapshotData)
	require.Positive(t, count)
	require.True(t, slices.ContainsFunc(pages, func(page *furrowv1.StatePage) bool { return len(page.Timers) == 1 }))

	f.recreatePaused("handler: number")
	require.NoError(t, f.writePages(1, 0, pages...))
	f.updateChain(1, "handler: ticker")
	f.World.RunFor(time.Second)
	f.setPaused(false)
	f.waitUntil("the timer expires", func() bool { return len(f.consumer.Results) > 0 })
	require.Equal(t, strconv.FormatUint(count+1, 10)+" tick", f.consumer.ListPayloads()[0])
}
