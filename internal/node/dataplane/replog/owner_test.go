package replog

import (
	"bytes"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// testOwner uses one Log as a task would, and reports what it observes to the history.
type testOwner struct {
	history *history
	log     *Log

	isAdopted, isOpen, isFenced bool
	adoptedIndex, commitIndex   uint64
	startTime, openTime         time.Duration
	pressureCount               int
	// token is the ballot at the last append.
	token uint64
	// onAdopted and onWritable may be set by a test.
	onAdopted, onWritable func()
}

func (o *testOwner) OnAdopted(lastIndex uint64) {
	require.False(o.history.t, o.isAdopted || o.isFenced)
	o.isAdopted, o.adoptedIndex = true, lastIndex
	if o.onAdopted != nil {
		o.onAdopted()
	}
}

func (o *testOwner) OnCommit(commitIndex uint64) {
	require.True(o.history.t, o.isAdopted && !o.isFenced && commitIndex >= o.adoptedIndex)
	require.True(o.history.t, !o.isOpen || commitIndex > o.commitIndex)
	if !o.isOpen {
		o.isOpen, o.openTime = true, o.history.Now()
	}
	previousIndex := o.commitIndex
	o.commitIndex = commitIndex
	o.history.recordCommit(o, previousIndex+1)
}

func (o *testOwner) OnWritable() {
	if o.onWritable != nil {
		o.onWritable()
	}
}

func (o *testOwner) OnFenced() { o.isFenced = true }

func (o *testOwner) OnDiskPressure() { o.pressureCount++ }

func (o *testOwner) isNamedBy(record *controlstate.Task) bool {
	return o.log.assignedEpoch == record.Epoch && o.log.env.Self == record.Owner
}

// isUsable reports whether the test may call the Log.
func (o *testOwner) isUsable() bool {
	host := o.history.Host(o.log.env.Self.Name)
	return o.log.isAdopted() && host.IsRunning() && !host.IsPaused() && host.Env().Self == o.log.env.Self
}

func formatEntryPrefix(epoch, index uint64) []byte { return fmt.Appendf(nil, "%d/%d;", epoch, index) }

func (o *testOwner) appendEntries(entryCount, entryBytes int) {
	for range entryCount {
		o.history.recordAppend(o)
		prefix := formatEntryPrefix(o.log.epoch, o.log.LastIndex()+1)
		o.log.Append(append(prefix, make([]byte, max(0, entryBytes-len(prefix)))...))
	}
}

// appendWhileWritable appends whenever the log has capacity, up to lastIndex.
func (o *testOwner) appendWhileWritable(lastIndex uint64, entryBytes int) {
	o.onWritable = func() {
		for o.log.LastIndex() < lastIndex && o.log.HasCapacity() {
			o.appendEntries(1, entryBytes)
		}
	}
	o.onWritable()
}

func (o *testOwner) commitEntries(entryCount, entryBytes int) {
	o.history.t.Helper()
	o.appendEntries(entryCount, entryBytes)
	o.waitUntilCommitted(5 * time.Second)
}

func (o *testOwner) waitUntilCommitted(timeout time.Duration) {
	o.history.t.Helper()
	o.history.waitUntil(timeout, "all entries are committed", func() bool { return o.isOpen && o.commitIndex == o.log.LastIndex() })
}

func (o *testOwner) waitUntilRepaired(timeout time.Duration) {
	o.history.t.Helper()
	o.history.waitUntil(timeout, "the log is repaired", func() bool { return !o.log.isUnderReplicated() })
}

func (o *testOwner) listReplicas() []string { return o.log.Status().Replicas }

// startRead reads once, checks the entries, and passes done the next index.
func (o *testOwner) startRead(from uint64, maxBytes int, done func(nextIndex uint64)) {
	t := o.history.t
	o.log.Read(from, maxBytes, func(entries []Entry) {
		index := max(from, o.log.FirstIndex())
		require.Equal(t, index > o.log.LastIndex(), len(entries) == 0)
		for _, entry := range entries {
			require.Equal(t, index, entry.Index)
			require.True(t, bytes.HasPrefix(entry.Data, formatEntryPrefix(entry.Epoch, index)))
			if index <= o.log.CommitIndex() {
				require.Equal(t, o.history.epochs[index-1], entry.Epoch, "agreement of a read at index %d", index)
			}
			index++
		}
		done(index)
	})
}

// requireComplete checks that the owner can read every acknowledged entry that is not trimmed.
func (o *testOwner) requireComplete() {
	h := o.history
	h.t.Helper()
	require.LessOrEqual(h.t, o.log.FirstIndex(), h.firstIndex)
	require.GreaterOrEqual(h.t, o.log.CommitIndex(), uint64(len(h.epochs)))
	for index := h.firstIndex; index <= uint64(len(h.epochs)); {
		from := index
		o.startRead(from, 64<<10, func(nextIndex uint64) { index = nextIndex })
		h.waitUntil(5*time.Second, "a read completes", func() bool { return index > from })
	}
}

func (o *testOwner) trim(firstIndex uint64) {
	o.history.firstIndex = max(o.history.firstIndex, firstIndex)
	o.log.Trim(firstIndex)
}
