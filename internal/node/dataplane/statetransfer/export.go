package statetransfer

import (
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// exportIdleTimeout is how long an export keeps the log from being trimmed after its last request.
const exportIdleTimeout = time.Minute

// exportTimePerByte extends that timeout by the transfer of the last page, whose hop to the client the task cannot observe.
const exportTimePerByte = 200 * time.Microsecond

// exportPageBytes bounds the part of a snapshot's first chunk in one page.
const exportPageBytes = 256 << 10

// A page has the entries in pageScanBytes of the log, or pageTimerCount timers.
const (
	pageScanBytes  = 256 << 10
	pageTimerCount = 256
)

// stateExport reads a task's state from a committed prefix of its log, while the task continues. It has its own directory
// of keyed state, which ends with that prefix.
type stateExport struct {
	service    *Service
	id         uint64
	expiry     *platform.Alarm
	directory  *keyedstate.Directory
	cancelLoad func()

	// page is the one at pageIndex. While it is nil, waiting holds the calls for it.
	pageIndex uint64
	page      *furrowv1.StatePage
	waiting   []*request.Call

	// awaitedIndex, if not 0, is an index after which the export needs a checkpoint. hasRequestedCheckpoint stays set afterwards.
	awaitedIndex           uint64
	hasRequestedCheckpoint bool
	// These hold what remains to be read.
	timers                 []*steplogpb.Timer
	closedTimes            []*furrowv1.StateEntry
	nextIndex, lastIndex   uint64
	firstChunk             []byte
	snapshot               *steplog.SnapshotReader
	remainingSnapshotBytes uint64
}

func (s *Service) readState(c *request.Call, transfer *proxypb.StateRequest) {
	export := s.export
	isKnown := export != nil && export.id == transfer.TransferId
	switch {
	case !isKnown && transfer.PageIndex == 0:
		if err := s.checkStateIsLocal(); err != nil {
			c.Fail(err)
			return
		}
		export.close(s.newTransferError())
		s.startExport(c, transfer.TransferId)
	case isKnown && transfer.PageIndex == export.pageIndex && export.page != nil:
		c.Complete(&proxypb.Reply{StatePage: export.page})
		export.resetExpiry()
	case isKnown && transfer.PageIndex == export.pageIndex:
		export.waiting = append(export.waiting, c)
	case isKnown && transfer.PageIndex == export.pageIndex+1 && export.page != nil && !export.page.IsLast:
		export.pageIndex, export.page, export.waiting = transfer.PageIndex, nil, []*request.Call{c}
		export.readPage()
	default:
		c.Fail(s.newTransferError())
	}
}

// checkStateIsLocal refuses a task whose state is partly in other tasks or in a file.
func (s *Service) checkStateIsLocal() error {
	switch {
	case s.Env.IsForwarding() || s.AwaitsMovedState():
		return errcode.New(errcode.Conflict, "%s is being rescaled; retry when its state has moved", s.Env.DescribeTask(s.Env.ID))
	case s.AwaitsImport():
		return errcode.New(errcode.Conflict, "%s: %s", s.Env.DescribeTask(s.Env.ID), taskstatus.IncompleteImportReason)
	}
	return nil
}

func (s *Service) newTransferError() error {
	return errcode.New(errcode.Conflict, "%s has moved to another node, or has started another transfer of its state; repeat the transfer",
		s.Env.DescribeTask(s.Env.ID))
}

func (s *Service) startExport(c *request.Call, id uint64) {
	e := &stateExport{service: s, id: id, waiting: []*request.Call{c}, directory: s.Pages.NewDirectory(), cancelLoad: func() {}}
	e.expiry = platform.NewAlarm(s.Env.Clock, func() { e.close(s.newTransferError()) })
	e.directory.OnDamage = func() { e.expiry.Reset(0) }
	s.export = e
	e.loadHistory()
}

// close fails the waiting calls with err. e may be nil.
func (e *stateExport) close(err error) {
	if e == nil || e.service.export != e {
		return
	}
	e.service.export = nil
	e.awaitCheckpoint(0)
	e.cancelLoad()
	e.expiry.Stop()
	e.directory.Close()
	for _, c := range e.waiting {
		c.Fail(err)
	}
	if !e.service.Env.IsClosed() {
		e.service.SuspendTrim(false)
	}
}

func (e *stateExport) loadHistory() {
	s := e.service
	s.SuspendTrim(true)
	lastIndex := s.Appender.Append(&steplogpb.Record{}).Index // Its commit proves that no later owner has a newer state.
	s.Appender.AfterCommit(func() {
		if s.export == e {
			e.cancelLoad = steplog.LoadHistory(s.Env.Clock, s.Log, lastIndex, nil, e.selectState)
		}
	})
}

func (e *stateExport) selectState(history *steplog.History, err error) {
	e.cancelLoad = func() {} // Frees the loader and its history.
	switch {
	case err != nil:
		e.close(err)
	case len(history.Steps) > 0 && !e.hasRequestedCheckpoint:
		e.hasRequestedCheckpoint = true
		e.awaitCheckpoint(history.LastIndex)
		e.service.SuspendTrim(false) // The wait has no limit, and the checkpoint may need the space.
		e.service.Env.ScheduleAdvance()
	case history.HasSnapshot:
		if e.timers = steplog.SortByDeadline(history.State.ListTimers()); len(history.Steps) > 0 {
			e.timers = steplog.SortByDeadline(history.CheckpointTimers)
		}
		e.snapshot, e.firstChunk, e.remainingSnapshotBytes = history.NewSnapshotReader(), history.FirstChunk, history.SnapshotBytes
		e.finishPage(&furrowv1.StatePage{SnapshotBytes: new(history.SnapshotBytes), SnapshotData: e.takeFromFirstChunk()})
	default:
		e.closedTimes = e.service.exportClosedTimes(history.State)
		e.timers, e.nextIndex, e.lastIndex = steplog.SortByDeadline(history.State.ListTimers()), history.State.KeyedStartIndex(), history.LastIndex
		e.cancelLoad = e.directory.Load(e.service.Env.Clock, e.service.Log, e.nextIndex, e.lastIndex, func(err error) {
			if err != nil {
				e.close(err)
			} else {
				e.readPage()
			}
		})
	}
}

// AdvanceExport continues an export whose checkpoint has committed.
func (s *Service) AdvanceExport() {
	e := s.export
	if e == nil || e.awaitedIndex == 0 {
		return
	}
	if s.Retention.GetCommittedCheckpointIndex() > e.awaitedIndex {
		e.awaitCheckpoint(0)
		e.loadHistory()
	} else if failure, isStopped := s.Code.GetFailure(); isStopped {
		e.close(errcode.New(errcode.Conflict, "%s cannot take a snapshot while it is %s: %s", s.Env.DescribeTask(s.Env.ID), failure.State, taskstatus.RedactTaskError(failure.Reason)))
	}
}

func (e *stateExport) awaitCheckpoint(index uint64) {
	e.awaitedIndex = index
	e.service.Retention.RequestCheckpointAfter(index)
}

func (e *stateExport) readPage() {
	page := &furrowv1.StatePage{Entries: e.closedTimes}
	e.closedTimes = nil
	finishRead := func(err error) {
		if err != nil {
			e.close(err)
		} else if e.service.export == e && !e.directory.IsDamaged() {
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
		keyedstate.ReadRecords(e.service.Log, e.nextIndex, pageScanBytes, func(records []steplog.Record, err error) {
			if err == nil {
				e.nextIndex = records[len(records)-1].LastIndex + 1
				for _, write := range e.directory.ListLiveWrites(records) {
					page.Entries = append(page.Entries, &furrowv1.StateEntry{Key: write.Key, Name: write.Name, Value: write.Value})
				}
			}
			finishRead(err)
		})
	default:
		count := min(len(e.timers), pageTimerCount)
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
		e.service.SuspendTrim(false)
	}
	for _, c := range e.waiting {
		c.Complete(&proxypb.Reply{StatePage: page})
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
	key, name := steplog.DecodeTimerName(timer.Name)
	remaining := min(max(0, steplog.GetRemainingTime(timer)), steplog.MaxTimerDelay)
	exported := &furrowv1.StateTimer{Name: []byte(name), RemainingMs: uint64((remaining + time.Millisecond - 1).Milliseconds())}
	if steplog.IsKeyedTimer(timer.Name) {
		exported.Key = append([]byte{}, key...)
	}
	return exported
}
