package workload

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/task"
)

const (
	// fillStepBytes is how much state one fill message adds to its key, or one entry if that is larger.
	fillStepBytes = 256 << 10
	// fillCursorName names the entry that counts the filled entries of a key.
	fillCursorName = "filled"
)

// KeyedLayout describes the entries of a stage with state_entry_size. It is zero for other stages.
//
// An entry is its version, masked by its id, and then random bytes that derive from both.
type KeyedLayout struct {
	EntryBytes    int `json:"bytes"`
	EntriesPerKey int `json:"per_key"`
	// FilledKeyCount is the number of keys, from the busiest on, whose entries exist before warmup. Those of other keys
	// are created by their first write.
	FilledKeyCount int `json:"filled"`
}

// newKeyedLayout gives the stage's partitions state_size on average.
func newKeyedLayout(stage scenario.Stage, keyCount int) KeyedLayout {
	if stage.StateEntrySize == 0 {
		return KeyedLayout{}
	}
	entryCount := divideRoundingUp(int(stage.StateSize), int(stage.StateEntrySize)) * stage.Parallelism
	entriesPerKey := max(1, divideRoundingUp(entryCount, keyCount))
	return KeyedLayout{int(stage.StateEntrySize), entriesPerKey, divideRoundingUp(entryCount, entriesPerKey)}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func (l KeyedLayout) countEntriesPerFill() int { return max(1, fillStepBytes/l.EntryBytes) }

// ListFillKeys returns the keys of the messages that fill the stage's state.
func (l KeyedLayout) ListFillKeys() (keys []string) {
	for rank := range l.FilledKeyCount {
		for range divideRoundingUp(l.EntriesPerKey, l.countEntriesPerFill()) {
			keys = append(keys, formatKey(rank))
		}
	}
	return keys
}

func (l KeyedLayout) isFilled(key string) bool {
	rank, err := strconv.Atoi(strings.TrimPrefix(key, keyPrefix))
	return err == nil && rank < l.FilledKeyCount
}

// FillEntries writes the next initial entries of key. It does nothing once all exist.
func (l KeyedLayout) FillEntries(entries task.Entries, key string) {
	cursor, _ := entries.Get(fillCursorName)
	start, _ := strconv.Atoi(string(cursor))
	end := min(l.EntriesPerKey, start+l.countEntriesPerFill())
	if !l.isFilled(key) || start >= end {
		return
	}
	for index := start; index < end; index++ {
		entries.Put(strconv.Itoa(index), l.encodeEntry(computeEntryID(key, index), checker.InitialVersion))
	}
	entries.Put(fillCursorName, []byte(strconv.Itoa(end)))
}

// RewriteEntry reads the entry of key that inputDigest selects, and writes its next version.
func (l KeyedLayout) RewriteEntry(entries task.Entries, key string, inputDigest uint64) checker.EntryAccess {
	index := int(mixHashes(inputDigest, 0) % uint64(l.EntriesPerKey))
	access := checker.EntryAccess{ID: computeEntryID(key, index), ReadVersion: checker.InvalidVersion}
	value, found := entries.Get(strconv.Itoa(index))
	if !found && !l.isFilled(key) {
		access.ReadVersion = checker.InitialVersion
	} else if len(value) == l.EntryBytes {
		if version := binary.LittleEndian.Uint64(value) ^ access.ID; bytes.Equal(value, l.encodeEntry(access.ID, version)) {
			access.ReadVersion = version
		}
	}
	access.WrittenVersion = mixHashes(access.ReadVersion, inputDigest)
	entries.Put(strconv.Itoa(index), l.encodeEntry(access.ID, access.WrittenVersion))
	return access
}

func computeEntryID(key string, index int) uint64 {
	return mixHashes(xxhash.Sum64String(key), uint64(index))
}

func (l KeyedLayout) encodeEntry(id, version uint64) []byte {
	value := make([]byte, l.EntryBytes)
	binary.LittleEndian.PutUint64(value, version^id)
	fillRandom(value[scenario.MinStateEntrySize:], mixHashes(id, version))
	return value
}

// processKeyed is the handler of a keyed stage. The instance's progress starts from zero, and only numbers its records.
func (t *stageTask) processKeyed(ctx task.Context, entries task.Entries, message task.Message) error {
	t.runStep(ctx, message, func(inputHeader header, stepped *checker.Stepped) {
		if inputHeader.kind == kindFill {
			t.behavior.Keyed.FillEntries(entries, message.Key)
		} else {
			stepped.Entry = t.behavior.Keyed.RewriteEntry(entries, message.Key, stepped.Input.Digest)
		}
		// The outputs carry the chain, which makes them depend on what was read, and differ between instances.
		t.progress.Position.Chain = mixHashes(t.instance, stepped.Entry.WrittenVersion)
	})
	return nil
}
