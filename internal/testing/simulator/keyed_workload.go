package simulator

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// newKeyedTask returns a tracedTask whose steps rewrite or delete entries, some of them of the stage's state size.
func (w *workload) newKeyedTask(config task.Config) (task.Task, error) {
	stateSize, _ := splitParameters(config.Settings)
	stateBytes, err := strconv.Atoi(stateSize)
	traced := &tracedTask{workload: w, config: config}
	return task.KeyedFunc(func(ctx task.Context, entries task.Entries, message task.Message) error {
		if message.Timer != "" {
			if index, _ := strconv.Atoi(message.Timer); w.steps[index].key != message.Key {
				w.reportViolation("the timer of step %v expired with key %q", w.steps[index], message.Key)
			}
			return traced.Process(ctx, message)
		}
		stateBefore := hashEntries(entries)
		if stateBytes == hotStateBytes && !w.hasSmallDisks() { // A few steps with long names make the directory exceed its memory.
			for range 4 {
				name := fmt.Sprintf("%d%*s", ctx.Rand().IntN(64), task.MaxKeyBytes-2, "")
				entries.Put(name, binary.BigEndian.AppendUint64(nil, ctx.Rand().Uint64()))
			}
		}
		for range 2 {
			// Higher names are exponentially rarer, so that compaction has to copy them.
			name := strconv.Itoa(bits.TrailingZeros64(ctx.Rand().Uint64()))
			if paddingBytes := drawElement(ctx.Rand(), -1, -1, 0, 0, 0, 0, 0, stateBytes/2); paddingBytes < 0 {
				entries.Delete(name)
			} else {
				entries.Put(name, binary.BigEndian.AppendUint64(make([]byte, paddingBytes), ctx.Rand().Uint64()))
			}
		}
		stateAfter := hashEntries(entries)
		err := traced.Process(ctx, message)
		current := w.steps[len(w.steps)-1]
		current.stateKey, current.stateBefore, current.stateAfter = message.Key, stateBefore, stateAfter
		return err
	}), err
}

func hashEntries(entries task.Entries) (hash uint64) {
	for name, value := range entries.All() {
		hash = (hash*1_000_003+xxhash.Sum64String(name))*1_000_003 + xxhash.Sum64(value)
	}
	return hash
}

// runsKeyedTask reports whether the named node is, in its own view, the owner or a standby of a keyed task.
func (c *Cluster) runsKeyedTask(name string) bool {
	for _, active := range c.ListActiveNodes() {
		if state := active.Control.State(); active.Env.Self.Name == name {
			return slices.ContainsFunc(slices.Concat(state.TasksOwnedBy(name), state.TasksWithEitherStandby(name)), func(record *controlstate.Task) bool {
				return placement.FindStage(state, record.ID).GetHandler() == "keyed"
			})
		}
	}
	return false
}

// countStoredDirectories shows that keyed state has been large enough to have its directory on disk.
func (t *trial) countStoredDirectories() {
	for _, host := range t.cluster.World.Hosts() {
		t.counts["directories on disk"] += len(host.SyncedDisk().ListStreams(platform.SpaceCache))
	}
}
