package coordinator

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/testing/testbed/scenario"
)

func TestFaultsWithTheSameTimeStartInFileOrder(t *testing.T) {
	t.Parallel()
	const faultCount = 200
	f, _ := newTestFleet(t, "action: stall_consumer")
	f.nodes, f.loop, f.options.Progress = nil, eventloop.New(time.Now), io.Discard
	f.scenario.Faults = slices.Repeat([]scenario.Fault{{At: 10 * time.Millisecond, Action: scenario.FillDisk, Select: scenario.Selector{All: true}}}, faultCount)
	i := &injector{fleet: f}
	go f.loop.Run(t.Context())
	f.loop.Post(func() { i.scheduleFaults(f.now()) })
	f.ctx = t.Context()
	require.NoError(t, (&run{session: f.session}).waitUntil(time.Minute, func() bool { return len(i.active) == faultCount }))
	for index, started := range i.active {
		require.Equal(t, index, started.logged.Index)
	}
}
