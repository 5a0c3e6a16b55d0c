package keyedstate

import (
	"maps"
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A page of ReadRange ends with the entry that reaches one of these.
const (
	maxRangeCount = 1000
	maxRangeBytes = 4 << 20
)

// ReadRange passes done the first entries of key within names, as they all are during this call, which includes uncommitted writes.
// done may run within this call. It gets UNAVAILABLE if compaction has removed one of their records meanwhile.
func (s *Store) ReadRange(key string, names executor.NameRange, done func(*furrowv1.StatePage, error)) {
	page := s.listRangeEntries(key, names)
	byRecord := map[uint64]map[string]*furrowv1.StateEntry{}
	for _, entry := range page.Entries {
		index := s.index.getLocation(encodeID(key, string(entry.Name))).recordIndex
		if byRecord[index] == nil {
			byRecord[index] = map[string]*furrowv1.StateEntry{}
		}
		byRecord[index][string(entry.Name)] = entry
	}
	if s.IsDamaged() {
		done(nil, errcode.New(errcode.Unavailable, "the directory of keyed state is damaged on disk, and will be rebuilt"))
		return
	}
	var lastErr error
	pendingCount := 1 + len(byRecord) // The loop counts as one read.
	finishRead := func(err error) {
		if err != nil {
			lastErr = err
		}
		if pendingCount--; pendingCount == 0 {
			done(page, lastErr)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(byRecord)) {
		s.readEntries(index, key, byRecord[index], finishRead)
	}
	finishRead(nil)
}

// listRangeEntries returns a page without values.
func (s *Store) listRangeEntries(key string, names executor.NameRange) *furrowv1.StatePage {
	page := &furrowv1.StatePage{IsLast: true}
	for name := range s.ScanNames(key, names.Start) {
		if !names.Contains(string(name)) {
			break
		} else if page.IsLast = len(page.Entries) < maxRangeCount; !page.IsLast {
			break
		}
		page.Entries = append(page.Entries, &furrowv1.StateEntry{Name: slices.Clone(name)})
	}
	byteCount := 0
	for index, entry := range page.Entries {
		if byteCount >= maxRangeBytes {
			return &furrowv1.StatePage{Entries: page.Entries[:index]}
		}
		byteCount += int(s.index.getLocation(encodeID(key, string(entry.Name))).byteCount)
	}
	return page
}

// readEntries sets the values of the entries in the record at index, and removes them from unread.
func (s *Store) readEntries(index uint64, key string, unread map[string]*furrowv1.StateEntry, done func(error)) {
	isNeeded := func(writeKey, name []byte) bool { return string(writeKey) == key && unread[string(name)] != nil }
	readRecords(s, &writeDecoder{isNeeded: isNeeded}, index, 1, func(records []steplog.Record, err error) {
		if err == nil {
			for _, write := range records[0].KeyedWrites {
				if isNeeded(write.Key, write.Name) {
					unread[string(write.Name)].Value = slices.Clone(write.Value)
					delete(unread, string(write.Name))
				}
			}
		}
		switch {
		case len(unread) == 0:
			done(nil)
		case s.index.getLocation(encodeID(key, slices.Min(slices.Collect(maps.Keys(unread))))).recordIndex != index:
			done(errcode.New(errcode.Unavailable, "the keyed state in log entry %d was compacted during the read", index))
		default:
			done(newMissingError(index))
		}
	})
}
