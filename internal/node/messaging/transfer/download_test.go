package transfer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/messaging/transfer"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestDownloadRequestsOnlyMissingChunksFromEachSource(t *testing.T) {
	world := sim.NewWorld(1)
	host := world.AddHost("receiver", func(platform.Env) {})
	host.Start()
	var requests []uint64
	timeoutCount := 0
	download := transfer.NewDownload(host.Env(), transfer.Config{
		WindowChunks: 3,
		RequestChunk: func(index uint64) { requests = append(requests, index) },
		GetSource:    func() string { return "source" },
		OnTimeout:    func() { timeoutCount++ },
	})
	requireRequests := func(expected ...uint64) {
		t.Helper()
		require.Equal(t, expected, requests)
		requests = nil
	}

	download.Start(time.Second, 2)
	requireRequests(0, 1, 2)
	download.SetChunkCount(5)
	require.False(t, download.AcceptChunk(3), "beyond the window")
	require.True(t, download.AcceptChunk(2))
	require.False(t, download.AcceptChunk(2), "duplicate")
	require.True(t, download.AcceptChunk(0))
	requireRequests(3)

	world.RunFor(time.Minute)
	requireRequests(1, 3)
	require.Equal(t, 1, timeoutCount)

	download.Start(time.Second, 2)
	for _, index := range []uint64{1, 4, 3} {
		require.False(t, download.IsComplete())
		require.True(t, download.AcceptChunk(index))
	}
	require.True(t, download.IsComplete())
	world.RunFor(time.Minute)
	requireRequests(1, 3, 4)
	require.Equal(t, 1, timeoutCount)

	download.Reset()
	download.Start(time.Second, 1)
	requireRequests(0, 1, 2)
}

// busyNetwork always receives a bulk message.
type busyNetwork struct{ platform.Network }

func (busyNetwork) MeasureProgress(string, platform.Class) platform.Progress {
	return platform.Progress{}
}

func TestOtherBulkMessagesDoNotHideLostRequests(t *testing.T) {
	world := sim.NewWorld(1)
	host := world.AddHost("receiver", func(platform.Env) {})
	host.Start()
	env := host.Env()
	env.Network = busyNetwork{}
	var requests []uint64
	timeoutCount := 0
	download := transfer.NewDownload(env, transfer.Config{
		WindowChunks: 3,
		RequestChunk: func(index uint64) { requests = append(requests, index) },
		GetSource:    func() string { return "source" },
		OnTimeout:    func() { timeoutCount++ },
	})
	download.Start(time.Second, 1)
	world.RunFor(3 * time.Second)
	require.Equal(t, []uint64{0, 1, 2, 2}, requests)

	requests = nil
	require.True(t, download.AcceptChunk(2))
	require.Equal(t, []uint64{0, 1}, requests, "the requests before the answered probe")

	requests = nil
	world.RunFor(55 * time.Second)
	require.Equal(t, []uint64{1}, requests, "one probe per chunk")
	require.Zero(t, timeoutCount)
	world.RunFor(10 * time.Second)
	require.Equal(t, 1, timeoutCount)
}
