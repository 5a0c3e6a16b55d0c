package wal

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/platform/vfs"
)

const testDirectory = "wal"

var (
	entryStream = platform.Stream{Space: platform.SpaceEntries, ID: [3]uint64{1, 2, 3}}
	voteStream  = platform.Stream{Space: platform.SpaceConsensus}
)

// harness runs a store without goroutines: the test takes the steps of the writer and of the file pool.
type harness struct {
	*Store
	t     testing.TB
	world *sim.World
}

func newOptions(fs vfs.FS) (Options, *sim.World) {
	world := sim.NewWorld(1)
	host := world.AddHost("node", func(platform.Env) {})
	host.Start()
	return Options{
		FS: fs, Directory: testDirectory, LimitBytes: MinLimitBytes, Owner: 7, Clock: host.Env().Clock, Logger: slog.New(slog.DiscardHandler),
	}, world
}

func openHarness(t testing.TB, fs vfs.FS) *harness {
	options, world := newOptions(fs)
	store, err := Open(options)
	require.NoError(t, err)
	return &harness{Store: store, t: t, world: world}
}

// syncAll commits until nothing is left to write or to compact.
func (h *harness) syncAll() {
	isSynced := false
	h.Sync(func() { isSynced = true })
	for h.world.RunFor(0); len(h.toWriter) > 0; h.world.RunFor(0) {
		for range reserveSegments + 1 {
			require.NoError(h.t, h.pool.adjustFiles())
		}
		next := <-h.toWriter
		require.LessOrEqual(h.t, len(next.extents)-1, len(h.pool.spares), "the writer would wait for a file")
		require.NoError(h.t, next.write(h.t.Context(), h.pool))
		h.finishCommit()
	}
	require.True(h.t, isSynced)
}

// content maps each record's stream and index to a checksum of its value.
type content map[string]uint32

func (c content) put(stream platform.Stream, index uint64, value []byte) {
	c[fmt.Sprint(stream, index)] = crc32.ChecksumIEEE(value)
}

func (h *harness) readContent() content {
	result, damagedCount := content{}, int64(0)
	for _, space := range []platform.Space{platform.SpaceConsensus, platform.SpaceEntries} {
		for _, stream := range h.ListStreams(space) {
			for _, index := range h.ListIndexes(stream) {
				if value, found := h.Get(stream, index); found {
					result.put(stream, index, value)
				} else {
					damagedCount++
				}
			}
		}
	}
	require.Equal(h.t, h.Stats().UnrepairedCount, damagedCount)
	return result
}

func drawValue(random *rand.Rand, size int) []byte {
	value := make([]byte, size)
	for index := 0; index < size; index += 100 {
		value[index] = byte(random.Uint32())
	}
	return value
}
