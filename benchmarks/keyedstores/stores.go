package main

import (
	"log"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/wal"
)

const (
	// compactionFactor and trimBytes are those of the runner.
	compactionFactor = 3
	trimBytes        = 128 << 10
)

var entryStream = platform.Stream{Space: platform.SpaceEntries}

// replicaLog is a task's log on one disk.
type replicaLog struct {
	disk                          *wal.Store
	firstIndex, lastIndex         uint64
	appendedBytes, untrimmedBytes int
}

func (l *replicaLog) appendRecords(content *steplogpb.Record, writes []*steplogpb.KeyedWrite) (records []steplog.Record, byteCount int) {
	for _, record := range keyedstate.AttachWrites(content, writes) {
		data := platform.Encode(&steplogpb.Entry{Content: &steplogpb.Entry_Record{Record: record}})
		l.lastIndex++
		l.disk.Put(entryStream, l.lastIndex, data)
		records, byteCount = append(records, steplog.Record{Record: record, Index: l.lastIndex, Epoch: 1}), byteCount+len(data)
	}
	l.appendedBytes, l.untrimmedBytes = l.appendedBytes+byteCount, l.untrimmedBytes+byteCount
	return records, byteCount
}

func (l *replicaLog) trimPeriodically(firstIndex uint64) {
	if l.untrimmedBytes >= trimBytes {
		l.disk.Delete(entryStream, l.firstIndex, firstIndex)
		l.firstIndex, l.untrimmedBytes = firstIndex, 0
	}
}

func (l *replicaLog) Read(from uint64, _ int, done func([]replog.Entry)) {
	data, _ := l.disk.Get(entryStream, from)
	done([]replog.Entry{{Index: from, Epoch: 1, Data: data}})
}

type entryStore interface {
	readValue(key, name []byte) []byte
	appendStep(step *steplogpb.Step, writes []*steplogpb.KeyedWrite)
	// countWrittenBytes and countStoredBytes exclude the WAL.
	countWrittenBytes() int64
	countStoredBytes() int64
}

func openStore(name string, entries *replicaLog, path string) entryStore {
	switch name {
	case "none":
		return outputLog{entries}
	case "log":
		return &logStore{outputLog: outputLog{entries}, directory: keyedstate.NewPageCache(entries.disk).NewDirectory(), scanIndex: 1}
	case "pebble":
		// The task's log takes the place of Pebble's own.
		database, err := pebble.Open(path, &pebble.Options{DisableWAL: true, MemTableSize: 1 << 20, CacheSize: 4 << 20})
		check(err)
		return pebbleStore{entries, database}
	}
	log.Fatalf("store %q is unknown", name)
	return nil
}

// outputLog keeps no state, and so is the lower bound.
type outputLog struct{ *replicaLog }

func (outputLog) readValue(_, _ []byte) []byte { return make([]byte, *entryBytes) }
func (outputLog) countWrittenBytes() int64     { return 0 }
func (outputLog) countStoredBytes() int64      { return 0 }

func (s outputLog) appendStep(step *steplogpb.Step, _ []*steplogpb.KeyedWrite) {
	s.appendRecords(&steplogpb.Record{Step: step}, nil)
	s.trimPeriodically(s.lastIndex)
}

// logStore is the product's design, with a simplified compactor.
type logStore struct {
	outputLog
	directory   *keyedstate.Directory
	scanIndex   uint64
	creditBytes int
}

func (s *logStore) readValue(key, name []byte) (value []byte) {
	s.directory.ReadValue(s, string(key), string(name), func(read []byte, err error) {
		check(err)
		value = read
	})
	return value
}

func (s *logStore) applyRecords(content *steplogpb.Record, writes []*steplogpb.KeyedWrite) int {
	records, byteCount := s.appendRecords(content, writes)
	for _, record := range records {
		s.directory.ApplyRecord(record)
	}
	return byteCount
}

func (s *logStore) appendStep(step *steplogpb.Step, writes []*steplogpb.KeyedWrite) {
	s.creditBytes += s.applyRecords(&steplogpb.Record{Step: step}, writes) / compactionFactor
	for s.creditBytes >= trimBytes/compactionFactor {
		var live []*steplogpb.KeyedWrite
		for liveBytes := 0; liveBytes < keyedstate.RecordBytes && s.scanIndex <= s.lastIndex; s.scanIndex++ {
			keyedstate.ReadRecords(s, s.scanIndex, 1, func(records []steplog.Record, err error) {
				check(err)
				for _, write := range s.directory.ListLiveWrites(records) {
					live, liveBytes = append(live, write), liveBytes+write.SizeVT()
				}
			})
		}
		s.creditBytes -= s.applyRecords(&steplogpb.Record{KeyedStartIndex: s.scanIndex}, live)
		s.trimPeriodically(s.scanIndex)
	}
}

// pebbleStore trims the log as if Pebble had flushed, which favors it.
type pebbleStore struct {
	*replicaLog
	database *pebble.DB
}

func (s pebbleStore) readValue(key, name []byte) []byte {
	value, closer, err := s.database.Get(slices.Concat(key, []byte{0}, name))
	check(err)
	defer closer.Close()
	return slices.Clone(value)
}

func (s pebbleStore) appendStep(step *steplogpb.Step, writes []*steplogpb.KeyedWrite) {
	s.appendRecords(&steplogpb.Record{Step: step}, writes)
	for _, write := range writes {
		check(s.database.Set(slices.Concat(write.Key, []byte{0}, write.Name), write.Value, pebble.NoSync))
	}
	s.trimPeriodically(s.lastIndex)
}

func (s pebbleStore) countWrittenBytes() (byteCount int64) {
	for _, level := range s.database.Metrics().Levels {
		byteCount += int64(level.TableBytesFlushed + level.TableBytesCompacted)
	}
	return byteCount
}

func (s pebbleStore) countStoredBytes() int64 { return int64(s.database.Metrics().DiskSpaceUsage()) }
