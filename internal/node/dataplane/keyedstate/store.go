package keyedstate

import (
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Store is the owner's access to a task's keyed state, including uncommitted writes. It implements executor.EntryStore.
type Store struct {
	*Directory
	log        Log
	appender   *steplog.Appender
	onDataLoss func(error)
}

// Log is the part of a task's log that a Store reads.
type Log interface {
	steplog.Reader
	LastIndex() uint64
}

// NewStore takes a directory that has reached the end of log.
func NewStore(directory *Directory, log Log, appender *steplog.Appender, onDataLoss func(error)) *Store {
	return &Store{Directory: directory, log: log, appender: appender, onDataLoss: onDataLoss}
}

// AppendRecord appends content and writes, which commit together. It returns the record of content, and the total size.
func (s *Store) AppendRecord(content *steplogpb.Record, writes []*steplogpb.KeyedWrite) (record steplog.Record, byteCount int) {
	for _, part := range AttachWrites(content, writes) {
		record = s.appender.Append(part)
		s.ApplyRecord(record)
		byteCount += record.EncodedBytes
	}
	return record, byteCount
}

// Read implements steplog.Reader, also for the entries in the appender's queue.
func (s *Store) Read(from uint64, maxBytes int, done func([]replog.Entry)) {
	if from > s.log.LastIndex() {
		s.appender.AfterCommit(func() { s.log.Read(from, maxBytes, done) })
	} else {
		s.log.Read(from, maxBytes, done)
	}
}

// ReadValues reads the prefix of ids that reaches executor.MaxBatchBytes.
func (s *Store) ReadValues(ids []executor.EntryID, done func([][]byte)) {
	values, pendingCount := make([][]byte, 0, len(ids)), 1 // The loop counts as one read.
	finishRead := func() {
		if pendingCount--; pendingCount == 0 {
			done(values)
		}
	}
	for index, byteCount := 0, 0; index < len(ids) && byteCount < executor.MaxBatchBytes; index++ {
		values, pendingCount = append(values, nil), pendingCount+1
		byteCount += s.ReadValue(s, ids[index].Key, ids[index].Name, func(value []byte, err error) {
			if values[index] = value; err != nil {
				s.onDataLoss(err)
			} else {
				finishRead()
			}
		})
	}
	finishRead()
}

// EncodeWrites returns the logged form of the writes of a step whose message has key.
func EncodeWrites(key string, writes []executor.EntryWrite) (encoded []*steplogpb.KeyedWrite) {
	for _, write := range writes {
		encoded = append(encoded, &steplogpb.KeyedWrite{Key: []byte(key), Name: []byte(write.Name), Value: write.Value, IsDeleted: write.Value == nil})
	}
	return encoded
}

// MeasureWrites returns the encoded size of writes.
func MeasureWrites(writes []*steplogpb.KeyedWrite) int64 {
	return int64((&steplogpb.Record{KeyedWrites: writes}).SizeVT())
}
