package steplog

import (
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/platform"
)

// loadBatchBytes is how much of a log is decoded before other events may run.
const loadBatchBytes = 1 << 20

// Reader reads consecutive entries of one log, as replog.Log does.
type Reader interface {
	Read(from uint64, maxBytes int, done func([]replog.Entry))
}

// LoadHistory reads the history of the log that ends at lastIndex. prefix is nil, or the history of a prefix of that
// log; if it starts from the same checkpoint, or is continuous and the log still continues it, it is extended in place
// and passed to done. done never runs from within this call, nor after cancel.
func LoadHistory(clock platform.Clock, log Reader, lastIndex uint64, prefix *History, done func(*History, error)) (cancel func()) {
	l := &loader{log: log, lastIndex: lastIndex, prefix: prefix, done: done}
	l.alarm = platform.NewAlarm(clock, l.readNext)
	l.alarm.Reset(0)
	return func() {
		l.isCanceled = true
		l.alarm.Stop()
	}
}

// LoadCheckpointInputs passes done the input positions of the checkpoint from which LoadHistory would start. It reads
// only two entries, and never calls done unless they describe a snapshot. done may run from within this call.
func LoadCheckpointInputs(log Reader, lastIndex uint64, done func(InputPositions)) {
	log.Read(lastIndex, 1, func(last []replog.Entry) {
		if len(last) == 0 {
			return
		}
		index, err := findCheckpointIndex(last[0])
		if err != nil || index == 0 {
			return
		}
		log.Read(index, 1, func(first []replog.Entry) {
			if len(first) == 0 {
				return
			}
			if record, isComplete, _ := new(Decoder).Decode(first[0]); isComplete && record.Checkpoint.GetHasSnapshot() && record.checkBatch() == nil {
				done(summarizeCheckpoint(record).Inputs)
			}
		})
	})
}

type loader struct {
	log             Reader
	lastIndex       uint64
	prefix, history *History
	done            func(*History, error)
	alarm           *platform.Alarm
	isCanceled      bool
}

func (l *loader) readNext() {
	switch {
	case l.lastIndex == 0:
		l.done(newHistory(0), nil)
	case l.history == nil:
		l.read(l.lastIndex, 1, l.chooseStart)
	case l.history.LastIndex < l.lastIndex:
		l.read(l.history.LastIndex+1, loadBatchBytes, l.addEntries)
	default:
		l.done(l.history, l.history.checkComplete())
	}
}

func (l *loader) read(from uint64, maxBytes int, use func([]replog.Entry) error) {
	l.log.Read(from, maxBytes, func(entries []replog.Entry) {
		if l.isCanceled {
			return
		}
		var err error
		if len(entries) == 0 {
			err = newFormatError(from, "this node does not hold it")
		} else {
			err = use(entries)
		}
		if err != nil && l.history.IsContinuous() {
			l.prefix, l.history, err = nil, nil, nil
		}
		if err != nil {
			l.done(nil, err)
		} else {
			l.alarm.Reset(0)
		}
	})
}

func (l *loader) chooseStart(last []replog.Entry) error {
	checkpointIndex, err := findCheckpointIndex(last[0])
	if l.prefix != nil && (l.prefix.CheckpointIndex == checkpointIndex || l.prefix.isContinuous) && l.prefix.LastIndex <= l.lastIndex {
		l.history = l.prefix
	} else {
		l.history = newHistory(checkpointIndex)
	}
	l.history.log = l.log
	return err
}

func (l *loader) addEntries(entries []replog.Entry) error {
	for _, entry := range entries {
		if l.history.LastIndex == l.lastIndex {
			break
		}
		if err := l.history.addEntry(entry); err != nil || l.history.LastIndex != entry.Index {
			return err
		}
	}
	return nil
}
