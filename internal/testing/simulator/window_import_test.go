package simulator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/statefile"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// exportWindow requires that the state of the last stage is one page.
func (f *windowFixture) exportWindow() (page *furrowv1.StatePage) {
	require.NoError(f.t, f.Await(func(done func(error)) {
		f.Node("n1").Gateway.ReadState(f.getTaskID(f.lastIndex), f.World.Random.Uint64(), 0, func(read *furrowv1.StatePage, err error) {
			page = read
			done(err)
		})
	}))
	require.True(f.t, page.IsLast)
	return page
}

func (f *windowFixture) importWindow(page *furrowv1.StatePage) {
	require.NoError(f.t, f.Await(func(done func(error)) {
		f.Node("n1").Gateway.WriteState(f.getTaskID(f.lastIndex), f.World.Random.Uint64(), 0, page, done)
	}))
}

func TestImportKeepsEmittedWindowsClosed(t *testing.T) {
	t.Parallel()
	const stages = "- {name: total, handler: total, window: {size: 10s, allowed_lateness: 2s, idle_timeout: 3s}}\n"
	f := startWindowFixture(t, stages)
	f.getProducer("camera", 0).PublishMessage(f.newMessage(1, "a"))
	f.repeatMessage("camera", 0, 19, 6*time.Second)
	require.Equal(t, []string{"0:a"}, f.consumer.ListPayloads())
	page := f.exportWindow()

	for _, hasFailover := range []bool{false, true} { // The second import has the export of the first.
		f = startWindowFixture(t, stages)
		f.setPaused(true)
		replaced := statefile.ClosedTime{Parallelism: 1, UnixNanoseconds: f.origin.Add(time.Hour).UnixNano()}
		f.importWindow(&furrowv1.StatePage{Entries: []*furrowv1.StateEntry{replaced.Encode()}, IsLast: true})
		f.importWindow(page)
		if page = f.exportWindow(); hasFailover {
			f.restartOwner(0)
		}
		f.getProducer("camera", 0).PublishMessage(f.newMessage(2, "late"))
		f.getProducer("camera", 0).PublishMessage(f.newMessage(12, "b"))
		f.setPaused(false)
		f.requireDeadLetters("late: late")
		f.waitUntil("the open windows close", func() bool { return len(f.consumer.Results) >= 2 })
		require.ElementsMatch(t, []string{"10:", "10:b"}, f.consumer.ListPayloads())
	}
}
