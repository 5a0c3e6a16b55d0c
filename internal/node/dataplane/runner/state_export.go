package runner

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// exportIdleTimeout is how long an export keeps the log from being trimmed after its last request.
const exportIdleTimeout = time.Minute

// exportTimePerByte extends that timeout by the transfer of the last page, whose hop to the client the task cannot observe.
const exportTimePerByte = 200 * time.Microsecond

// exportPageBytes bounds the part of a snapshot's first chunk in one page.
const exportPageBytes = 256 << 10

// stateExport reads a task's state from a committed prefix of its log, while the task continues. It has its own directory
// of keyed state, which ends with that prefix.
type stateExport struct {
	task       *ownedTask
	id         uint64
	expiry     *platform.Alarm
	directory  *keyedstate.Directory
	cancelLoad func()

	// page is the one at pageIndex. While it is nil, waiting holds the calls for it.
	pageIndex uint64
	page      *furrowv1.StatePage
	waiting   []*call

	// awaitedIndex, if not 0, is an index after which the export needs a checkpoint. hasRequestedCheckpoint stays set afterwards.
	awaitedIndex           uint64
	hasRequestedCheckpoint bool
	// These hold what remains to be read.
	timers                 []*steplogpb.Timer
	nextIndex, lastIndex   uint64
	firstChunk             []byte
	snapshot               *steplog.SnapshotReader
	remainingSnapshotBytes uint64
}

func readState(task *ownedTask, c *call, request *proxypb.StateRequest) {
	export := task.export
	isKnown := export != nil && export.id == request.TransferId
	switch {
	case !isKnown && request.PageIndex == 0:
		if err := checkStateIsLocal(task); err != nil {
			c.fail(err)
			return
		}
		export.close(newTransferError(task))
		startExport(task, c, request.TransferId)
	case isKnown && request.PageIndex == export.pageIndex && export.page != nil:
		c.complete(&proxypb.Reply{StatePage: export.page})
		export.resetExpiry()
	case isKnown && request.PageIndex == export.pageIndex:
		export.waiting = append(export.waiting, c)
	case isKnown && request.PageIndex == export.pageIndex+1 && export.page != nil && !export.page.IsLast:
		export.pageIndex, export.page, export.waiting = request.PageIndex, nil, []*call{c}
		export.readPage()
	default:
		c.fail(newTransferError(task))
	}
}

// checkStateIsLocal refuses a task whose state is partly in other tasks or in a file.
func checkStateIsLocal(task *ownedTask) error {
	switch {
	case task.router.isForwarding() || task.router.awaitsMovedState():
		return errcode.New(errcode.Conflict, "%s is being rescaled; retry when its state has moved", task.describeTask(task.id))
	case task.awaitsImport():
		return errcode.New(errcode.Conflict, "%s: %s", task.describeTask(task.id), IncompleteImportReason)
	}
	return nil
}

func newTransferError(task *ownedTask) error {
	return errcode.New(errcode.Conflict, "%s has moved to another node, or has started another transfer of its state; repeat the transfer",
		task.describeTask(task.id))
}

func startExport(task *ownedTask, c *call, id uint64) {
	e := &stateExport{task: task, id: id, waiting: []*call{c}, directory: task.directories.pages.NewDirectory(), cancelLoad: func() {}}
	e.expiry = platform.NewAlarm(task.env.Clock, func() { e.close(newTransferError(task)) })
	e.directory.OnDamage = func() { e.expiry.Reset(0) }
	task.export = e
	e.loadHistory()
}

// close fails the waiting calls with err. e may be nil.
func (e *stateExport) close(err error) {
	if e == nil || e.task.export != e {
		return
	}
	e.task.export = nil
	e.cancelLoad()
	e.expiry.Stop()
	e.directory.Close()
	for _, c := range e.waiting {
		c.fail(err)
	}
	if !e.task.isClosed {
		e.task.outbox.SuspendTrim(false)
	}
}

func (e *stateExport) loadHistory() {
	task := e.task
	task.outbox.SuspendTrim(true)
	lastIndex := task.writer.Append(&steplogpb.Record{}).Index // Its commit proves that no later owner has a newer state.
	task.writer.AfterCommit(func() {
		if task.export == e {
			e.cancelLoad = steplog.LoadHistory(task.env.Clock, task.log, lastIndex, nil, e.selectState)
		}
	})
}

func (e *stateExport) selectState(history *steplog.History, err error) {
	e.cancelLoad = func() {} // Frees the loader and its history.
	switch {
	case err != nil:
		e.close(err)
	case len(history.Steps) > 0 && !e.hasRequestedCheckpoint:
		e.awaitedIndex, e.hasRequestedCheckpoint = history.LastIndex, true
		e.task.outbox.SuspendTrim(false) // The wait has no limit, and the checkpoint may need the space.
		e.task.scheduleAdvance()
	case history.HasSnapshot:
		if e.timers = sortByDeadline(history.State.ListTimers()); len(history.Steps) > 0 {
			e.timers = sortByDeadline(history.CheckpointTimers)
		}
		e.snapshot, e.firstChunk, e.remainingSnapshotBytes = history.NewSnapshotReader(), history.FirstChunk, history.SnapshotBytes
		e.finishPage(&furrowv1.StatePage{SnapshotBytes: new(history.SnapshotBytes), SnapshotData: e.takeFromFirstChunk()})
	default:
		e.timers, e.nextIndex, e.lastIndex = sortByDeadline(history.State.ListTimers()), history.State.KeyedStartIndex(), history.LastIndex
		e.cancelLoad = e.directory.Load(e.task.env.Clock, e.task.log, e.nextIndex, e.lastIndex, func(err error) {
			if err != nil {
				e.close(err)
			} else {
				e.readPage()
			}
		})
	}
}

// needsCheckpoint reports whether the export waits for the start of a checkpoint. e may be nil.
func (e *stateExport) needsCheckpoint() bool {
	return e != nil && e.awaitedIndex != 0 && e.task.checkpointer.index <= e.awaitedIndex
}

// advanceExport continues an export whose checkpoint has committed. e may be nil.
func (e *stateExport) advanceExport() {
	switch {
	case e == nil || e.awaitedIndex == 0:
	case e.task.compactor.checkpointIndex > e.awaitedIndex:
		e.awaitedIndex = 0
		e.loadHistory()
	case e.task.supervisor.isHalted || e.task.supervisor.state == StateFailed:
		e.close(errcode.New(errcode.Conflict, "%s cannot take a snapshot while it is %s: %s",
			e.task.describeTask(e.task.id), e.task.supervisor.state, RedactTaskError(e.task.supervisor.reason)))
	}
}

func (e *stateExport) readPage() {
	page := &furrowv1.StatePage{}
	finishRead := func(err error) {
		if err != nil {
			e.close(err)
		} else if e.task.export == e && !e.directory.IsDamaged() {
			e.finishPage(page)
		}
	}
	switch {
	case len(e.firstChunk) > 0:
		page.SnapshotData = e.takeFromFirstChunk()
		e.finishPage(page)
	case e.remainingSnapshotBytes > 0:
		e.snapshot.ReadChunks(func(chunks [][]byte, err error) {
			for _, chunk := range chunks {
				page.SnapshotData = append(page.SnapshotData, chunk...)
			}
			e.remainingSnapshotBytes -= uint64(len(page.SnapshotData))
			finishRead(err)
		})
	case e.hasUnreadEntries():
		keyedstate.ReadRecords(e.task.log, e.nextIndex, handoverScanBytes, func(records []steplog.Record, err error) {
			if err == nil {
				e.nextIndex = records[len(records)-1].LastIndex + 1
				for _, write := range e.directory.ListLiveWrites(records) {
					page.Entries = append(page.Entries, &furrowv1.StateEntry{Key: write.Key, Name: write.Name, Value: write.Value})
				}
			}
			finishRead(err)
		})
	default:
		count := min(len(e.timers), handoverTimerCount)
		for _, timer := range e.timers[:count] {
			page.Timers = append(page.Timers, exportTimer(timer))
		}
		e.timers = e.timers[count:]
		e.finishPage(page)
	}
}

// takeFromFirstChunk returns the data of one page. With a checkpoint at every step, the first chunk is the whole snapshot.
func (e *stateExport) takeFromFirstChunk() []byte {
	data := e.firstChunk[:min(len(e.firstChunk), exportPageBytes)]
	e.firstChunk, e.remainingSnapshotBytes = e.firstChunk[len(data):], e.remainingSnapshotBytes-uint64(len(data))
	return data
}

func (e *stateExport) hasUnreadEntries() bool { return e.nextIndex != 0 && e.nextIndex < e.lastIndex }

func (e *stateExport) finishPage(page *furrowv1.StatePage) {
	page.IsLast = e.remainingSnapshotBytes == 0 && !e.hasUnreadEntries() && len(e.timers) == 0
	if page.IsLast { // Only a repeated request can follow.
		e.directory.Close()
		e.task.outbox.SuspendTrim(false)
	}
	for _, c := range e.waiting {
		c.complete(&proxypb.Reply{StatePage: page})
	}
	e.page, e.waiting = page, nil
	e.resetExpiry()
}

func (e *stateExport) resetExpiry() {
	if !e.directory.IsDamaged() {
		e.expiry.Reset(exportIdleTimeout + time.Duration(e.page.SizeVT())*exportTimePerByte)
	}
}

// exportTimer rounds up, so that the timer never expires early.
func exportTimer(timer *steplogpb.Timer) *furrowv1.StateTimer {
	key, name := decodeTimerName(timer.Name)
	remaining := min(max(0, getRemainingTime(timer)), maxTimerDelay)
	exported := &furrowv1.StateTimer{Name: []byte(name), RemainingMs: uint64((remaining + time.Millisecond - 1).Milliseconds())}
	if isKeyedTimer(timer.Name) {
		exported.Key = append([]byte{}, key...)
	}
	return exported
}
