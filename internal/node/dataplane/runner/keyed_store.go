package runner

import (
	"strconv"
	"strings"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// keyedTimerPrefix starts the logged name of a keyed task's timer. The quoted key and the task's name for it follow.
const keyedTimerPrefix = "furrow.key:"

// keyedStore is the owner's access to a task's keyed state, including uncommitted writes. It implements executor.EntryStore.
type keyedStore struct {
	*keyedstate.Directory
	log        *replog.Log
	writer     *steplog.Writer
	onDataLoss func(error)
}

// appendRecord appends content and writes, which commit together. It returns the record of content, and the total size.
func (s *keyedStore) appendRecord(content *steplogpb.Record, writes []*steplogpb.KeyedWrite) (record steplog.Record, byteCount int) {
	for _, part := range keyedstate.AttachWrites(content, writes) {
		record = s.writer.Append(part)
		s.ApplyRecord(record)
		byteCount += record.EncodedBytes
	}
	return record, byteCount
}

// Read implements steplog.Reader, also for the entries in the writer's queue.
func (s *keyedStore) Read(from uint64, maxBytes int, done func([]replog.Entry)) {
	if from > s.log.LastIndex() {
		s.writer.AfterCommit(func() { s.log.Read(from, maxBytes, done) })
	} else {
		s.log.Read(from, maxBytes, done)
	}
}

// ReadValues reads the prefix of ids that reaches maxBatchBytes.
func (s *keyedStore) ReadValues(ids []executor.EntryID, done func([][]byte)) {
	values, pendingCount := make([][]byte, 0, len(ids)), 1 // The loop counts as one read.
	finishRead := func() {
		if pendingCount--; pendingCount == 0 {
			done(values)
		}
	}
	for index, byteCount := 0, 0; index < len(ids) && byteCount < maxBatchBytes; index++ {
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

func encodeKeyedWrites(key string, writes []executor.EntryWrite) (encoded []*steplogpb.KeyedWrite) {
	for _, write := range writes {
		encoded = append(encoded, &steplogpb.KeyedWrite{Key: []byte(key), Name: []byte(write.Name), Value: write.Value, IsDeleted: write.Value == nil})
	}
	return encoded
}

func measureKeyedWrites(writes []*steplogpb.KeyedWrite) int64 {
	return int64((&steplogpb.Record{KeyedWrites: writes}).SizeVT())
}

func encodeTimerName(key, name string) string {
	return keyedTimerPrefix + strconv.QuoteToASCII(key) + name
}

// decodeTimerName is the inverse of encodeTimerName. The timers of other tasks have no key.
func decodeTimerName(logged string) (key, name string) {
	logged = steplog.GetOriginalTimerName(logged)
	if suffix, isKeyed := strings.CutPrefix(logged, keyedTimerPrefix); isKeyed {
		if quoted, err := strconv.QuotedPrefix(suffix); err == nil {
			key, _ = strconv.Unquote(quoted) // QuotedPrefix has validated it.
			return key, suffix[len(quoted):]
		}
	}
	return "", logged
}

func isKeyedTimer(logged string) bool {
	_, name := decodeTimerName(logged)
	return name != steplog.GetOriginalTimerName(logged)
}
