package keyedstate

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// loadBatchBytes is how much of a log is decoded before other events may run.
const loadBatchBytes = 512 << 10

// Load extends d to the log's entry at lastIndex, where startIndex is steplog.State.KeyedStartIndex. All that d has
// loaded before must be committed. After an error or cancel, another call continues. done never runs within this call.
func (d *Directory) Load(clock platform.Clock, log steplog.Reader, startIndex, lastIndex uint64, done func(error)) (cancel func()) {
	var alarm *platform.Alarm
	isCanceled := false
	alarm = platform.NewAlarm(clock, func() {
		if startIndex == 0 || d.nextIndex < startIndex || d.IsDamaged() { // Skipped records may have deleted entries.
			d.Close()
			d.nextIndex = startIndex
		}
		if startIndex == 0 || d.nextIndex > lastIndex {
			done(nil)
			return
		}
		log.Read(d.nextIndex, loadBatchBytes, func(entries []replog.Entry) {
			if isCanceled {
				return
			}
			entries = entries[:min(uint64(len(entries)), lastIndex+1-d.nextIndex)]
			decodedCount, err := decodeEntries(&d.decoder, d.nextIndex, entries, d.ApplyRecord)
			if d.nextIndex += decodedCount; err != nil {
				done(err)
			} else if d.nextIndex <= lastIndex && len(d.index.stored) > 0 { // Pages must not be written faster than the disk takes them.
				d.index.cache.store.Sync(func() {
					if !isCanceled {
						alarm.Reset(0)
					}
				})
			} else {
				alarm.Reset(0)
			}
		})
	})
	alarm.Reset(0)
	return func() {
		isCanceled = true
		alarm.Stop()
	}
}

// MayHaveEntry reports whether an entry exists, or d is damaged.
func (d *Directory) MayHaveEntry(key, name string) bool {
	return d.index.getLocation(encodeID(key, name)).recordIndex != 0 || d.IsDamaged()
}

// ReadValue passes done the value of an entry, or nil if it does not exist. done may run within this call. It
// does not run if d is damaged. The result is the encoded size of the entry, or 0.
func (d *Directory) ReadValue(log steplog.Reader, key, name string, done func([]byte, error)) (byteCount int) {
	id := encodeID(key, name)
	found := d.index.getLocation(id)
	index := found.recordIndex
	if d.IsDamaged() {
		return 0
	}
	if index == 0 {
		done(nil, nil)
		return 0
	}
	isEntry := func(writeKey, writeName []byte) bool { return string(writeKey) == key && string(writeName) == name }
	readRecords(log, &writeDecoder{isNeeded: isEntry}, index, 1, func(records []steplog.Record, err error) {
		if err != nil && (d.index.getLocation(id).recordIndex != index || d.IsDamaged()) { // Compaction has moved it during the read.
			d.ReadValue(log, key, name, done)
			return
		}
		if err != nil {
			done(nil, err)
			return
		}
		for _, write := range records[0].KeyedWrites {
			if isEntry(write.Key, write.Name) {
				done(append([]byte{}, write.Value...), nil)
				return
			}
		}
		done(nil, newMissingError(index))
	})
	return int(found.byteCount)
}

// ReadRecords passes done the records from index on: at least one, and further ones within about maxBytes. They may
// have only KeyedWrites and IsStaged. done may run within this call.
func ReadRecords(log steplog.Reader, index uint64, maxBytes int, done func([]steplog.Record, error)) {
	readRecords(log, &writeDecoder{}, index, maxBytes, done)
}

func readRecords(log steplog.Reader, decoder *writeDecoder, index uint64, maxBytes int, done func([]steplog.Record, error)) {
	var addEntries func([]replog.Entry)
	addEntries = func(entries []replog.Entry) {
		var records []steplog.Record
		decodedCount, err := decodeEntries(decoder, index, entries, func(record steplog.Record) { records = append(records, record) })
		if index += decodedCount; err != nil || len(records) > 0 {
			done(records, err)
		} else {
			log.Read(index, maxBytes, addEntries)
		}
	}
	log.Read(index, maxBytes, addEntries)
}

// decodeEntries passes use the records that entries complete. They must start at firstIndex.
func decodeEntries(decoder *writeDecoder, firstIndex uint64, entries []replog.Entry, use func(steplog.Record)) (decodedCount uint64, err error) {
	if len(entries) == 0 || entries[0].Index != firstIndex {
		return 0, newMissingError(firstIndex)
	}
	for _, entry := range entries {
		record, isComplete, err := decoder.decodeEntry(entry)
		if err != nil {
			return decodedCount, err
		}
		if decodedCount++; isComplete {
			use(record)
		}
	}
	return decodedCount, nil
}

func newMissingError(index uint64) error {
	return errcode.New(errcode.DataUnavailable, "the keyed state in log entry %d is missing", index)
}
