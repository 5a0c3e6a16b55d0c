package runner_test

import (
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/task"
)

// newKeyedTask is like numberingTask. Each of its first steps also writes an entry of entry_bytes, and each later
// step requires one of those.
func (f *fixture) newKeyedTask(config task.Config) (task.Task, error) {
	entryBytes, _ := strconv.Atoi(config.Settings["entry_bytes"])
	nameBytes, _ := strconv.Atoi(config.Settings["name_bytes"])
	entryCount := uint64(100 + nameBytes/20) // With long names, the directory exceeds its memory.
	return task.KeyedFunc(func(ctx task.Context, entries task.Entries, message task.Message) error {
		stored, _ := entries.Get("count")
		count, _ := strconv.ParseUint(string(stored), 10, 64)
		entries.Put("count", fmt.Append(nil, count+1))
		if name := fmt.Sprintf("%d%*s", count%entryCount, nameBytes, ""); count < entryCount {
			entries.Put(name, make([]byte, entryBytes))
		} else if value, found := entries.Get(name); !found || len(value) != entryBytes {
			return fmt.Errorf("entry %s has %d bytes, expected %d", name, len(value), entryBytes)
		}
		return (&numberingTask{fixture: f, config: config, count: count}).Process(ctx, message)
	}), nil
}

func TestKeyedStateSurvivesFailoversWithoutReplay(t *testing.T) {
	t.Parallel()
	for _, entryBytes := range []int{0, 20_000, 300_000} {
		f := startChain(t, 1, fmt.Sprintf("handler: keyed, config: {entry_bytes: %d}", entryBytes))
		for range 3 {
			f.publish(70, 4000)
			f.failOver(f.middle)
		}
		f.publish(100, 0)
		f.requireResults()
		require.Zero(t, f.replayCount)
	}
}

func TestDamagedDirectoryIsRebuiltFromTheLog(t *testing.T) {
	t.Parallel()
	for _, scrubDelay := range []time.Duration{0, time.Hour} {
		f := startChain(t, 1, "handler: keyed, config: {name_bytes: 4000}")
		f.publish(300, 0)
		f.requireResults()
		f.World.RunFor(3 * time.Second)
		record := *f.GetTask(f.middle)
		for _, host := range []*sim.Host{f.getOwner(f.middle), f.World.Host(record.Standby)} {
			host.Env().Store.Sync(func() {})
			f.World.RunFor(time.Second)
			streams := host.SyncedDisk().ListStreams(platform.SpaceCache)
			require.Len(t, streams, 1)
			for _, index := range host.SyncedDisk().ListIndexes(streams[0]) {
				host.DamageRecord(streams[0], index, scrubDelay)
			}
		}
		f.publish(300, 0)
		f.requireResults()
		require.Equal(t, record.GetBaseBallot()+controlstate.BallotRange, f.GetTask(f.middle).Epoch)
		f.failOver(f.middle)
		f.publish(300, 0)
		f.requireResults()
	}
}

func TestCompactionBoundsTheLogOfAKeyedTask(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: keyed, config: {entry_bytes: 5000}")
	f.publish(2500, 8000) // 40 times the state.
	f.requireResults()
	require.Less(t, f.GetTaskStatus(f.middle).RetainedBytes, int64(5*100*5000))
	f.failOver(f.middle)
	f.publish(100, 0)
	f.requireResults()
}

func TestWritesOfAFailedKeyedStepAreDiscarded(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: keyed")
	hasFailed := false
	f.onProcess = func(_ task.Context, _ task.Config, message task.Message) error {
		if string(message.Payload) == "m5" && !hasFailed {
			hasFailed = true
			return errors.New("first attempt")
		}
		return nil
	}
	f.publish(10, 0)
	f.requireResults()
	require.True(t, hasFailed)
}

func TestUpdateBetweenKeyedAndOtherCodeKeepsTheState(t *testing.T) {
	t.Parallel()
	for _, handlers := range [][2]string{{"keyed", "identity"}, {"keyed", "number"}, {"number", "keyed"}} {
		f := startChain(t, 1, "handler: "+handlers[0])
		f.publish(10, 0)
		f.requireResults()
		f.updateChain(1, "handler: "+handlers[1])
		require.Contains(t, f.waitForState(f.middle, taskstatus.Failed).Reason, "keyed, but the task has")
		f.updateChain(2, "handler: "+handlers[0])
		f.World.RunFor(time.Second)
		f.publish(10, 0)
		f.requireResults()
	}
}
