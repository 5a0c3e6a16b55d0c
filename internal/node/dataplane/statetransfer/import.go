package statetransfer

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// stateImport writes the state of a task that has never run. Only its start and its end are durable: the task does not
// run between them, and the next owner accepts only a new import.
type stateImport struct {
	id, pageCount uint64
	timerCount    int
	// checkpointIndex, if not 0, starts the imported snapshot, which lacks missingSnapshotBytes.
	checkpointIndex, missingSnapshotBytes uint64
	isComplete                            bool
}

func (s *Service) writeState(c *request.Call, transfer *proxypb.StateRequest) {
	current, page := s.stateImport, transfer.Page
	isKnown := current != nil && current.id == transfer.TransferId
	var err error
	switch {
	case isKnown && transfer.PageIndex < current.pageCount:
		c.CompleteAfterCommit()
		return
	case isKnown && (transfer.PageIndex > current.pageCount || current.isComplete), !isKnown && transfer.PageIndex > 0:
		err = s.newTransferError()
	case !isKnown:
		current, err = &stateImport{id: transfer.TransferId}, s.checkImportable()
	}
	if err == nil {
		err = current.checkPage(page)
	}
	if err == nil && isKnown {
		err = s.checkKeylessEntries(page)
	}
	if err == nil && !s.admitPage(int64(page.SizeVT()), !isKnown) {
		err = errcode.New(errcode.Backpressure, "the log of %s has no space for %d bytes of state now", s.Env.DescribeTask(s.Env.ID), page.SizeVT())
	}
	if err != nil {
		c.FailIfOwner(err)
		return
	}
	if !isKnown {
		s.stateImport = current
		s.clearState()
	}
	current.appendPage(s, page)
	c.CompleteAfterCommit()
}

// admitPage applies the log's quota, except to a first page that frees the space of an earlier import.
func (s *Service) admitPage(pageBytes int64, isFirst bool) bool {
	freesSpace := isFirst && s.Log.RetainedBytes() >= pageBytes
	if !freesSpace && pageBytes > s.Log.MeasureDiskSpace().QuotaBytes {
		s.Log.RefreshDiskUsage()
		return false
	}
	return !s.Retention.HasUnsentChunks() && s.Retention.AdmitBytes(pageBytes)
}

func (s *Service) checkImportable() error {
	switch {
	case s.Appender.State().HasStarted() || len(s.Appender.State().CopyInputs()) > 0 || s.Code.IsWithinBatch() ||
		s.Env.IsForwarding() || s.AwaitsMovedState():
		return errcode.New(errcode.Conflict, "%s has run steps, whose state an import would discard; "+
			"import into a pipeline from `furrow pipeline submit --paused`", s.Env.DescribeTask(s.Env.ID))
	case !s.Env.Pipeline.IsPaused:
		return errcode.New(errcode.Conflict, "pipeline %q is not paused, so its tasks could run before the import is complete", s.Env.Pipeline.Spec.Name)
	}
	return nil
}

// checkPage verifies the size of the snapshot. The API has checked the rest.
func (i *stateImport) checkPage(page *furrowv1.StatePage) error {
	missingBytes, dataBytes := i.missingSnapshotBytes+page.GetSnapshotBytes(), uint64(len(page.GetSnapshotData()))
	if page == nil || page.SnapshotBytes != nil && i.checkpointIndex != 0 || page.GetSnapshotBytes() > task.MaxSnapshotBytes ||
		dataBytes > missingBytes || page.IsLast && dataBytes < missingBytes {
		return errcode.New(errcode.InvalidArgument, "page %d has %d bytes of snapshot_data, which does not agree with snapshot_bytes", i.pageCount, dataBytes)
	}
	return nil
}

// checkKeylessEntries refuses a client that sends the entries which several partitions have for the key "" to one task.
func (s *Service) checkKeylessEntries(page *furrowv1.StatePage) error {
	names := s.Keyed.ListNames("")
	for _, entry := range page.Entries {
		if _, found := slices.BinarySearch(names, string(entry.Name)); found && len(entry.Key) == 0 {
			return errcode.New(errcode.InvalidArgument, "entry %.80q of the key \"\" is repeated; upgrade the client", entry.Name)
		}
	}
	return nil
}

// clearState removes what an earlier import has written.
func (s *Service) clearState() {
	s.export.close(s.newTransferError())
	s.Code.DiscardState()
	step := &steplogpb.Step{}
	for _, timer := range s.Appender.State().ListTimers() {
		step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: timer.Name, IsCanceled: true})
	}
	s.Appender.Append(&steplogpb.Record{Step: step, ClearsKeyedState: true, ImportPhase: steplogpb.ImportPhase_IMPORT_PHASE_STARTED})
	s.Keyed.Close()
	s.Retention.ReleaseAfterCommit(s.Appender.Append(&steplogpb.Record{Checkpoint: &steplogpb.Checkpoint{}}).Index, nil)
}

func (i *stateImport) appendPage(s *Service, page *furrowv1.StatePage) {
	i.pageCount++
	if page.SnapshotBytes != nil {
		checkpoint := &steplogpb.Checkpoint{HasSnapshot: true, SnapshotBytes: page.GetSnapshotBytes(), Revision: s.Env.Pipeline.Revision}
		i.checkpointIndex, i.missingSnapshotBytes = s.Appender.Append(&steplogpb.Record{Checkpoint: checkpoint}).Index, page.GetSnapshotBytes()
		s.Retention.SetCheckpointBytes(int64(page.GetSnapshotBytes()))
	}
	for data := page.SnapshotData; len(data) > 0; data = data[min(len(data), retention.ChunkBytes):] {
		s.Appender.Append(&steplogpb.Record{SnapshotChunk: &steplogpb.SnapshotChunk{CheckpointIndex: i.checkpointIndex, Data: data[:min(len(data), retention.ChunkBytes)]}})
	}
	i.missingSnapshotBytes -= uint64(len(page.SnapshotData))

	step := &steplogpb.Step{}
	for _, timer := range page.Timers {
		i.timerCount++
		name := string(timer.Name)
		if timer.Key != nil {
			name = steplog.EncodeTimerName(string(timer.Key), name)
		}
		delay := time.Duration(min(timer.RemainingMs, uint64(time.Duration(steplog.MaxTimerDelay).Milliseconds()))) * time.Millisecond
		step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: name, DelayNanoseconds: steplog.ComputeMovedDelay(delay, i.timerCount)})
	}
	s.Appender.State().RenameDuplicateTimers(step.TimerChanges)
	writes := s.importEntries(step, page.Entries)
	record := &steplogpb.Record{Step: step}
	if i.isComplete = page.IsLast; i.isComplete {
		record.ImportPhase = steplogpb.ImportPhase_IMPORT_PHASE_COMPLETE
		s.Code.RetryTask()
		s.Env.LogEvent("state imported")
	}
	s.Keyed.AppendRecord(record, writes)
	s.OnImportedPage()
}
