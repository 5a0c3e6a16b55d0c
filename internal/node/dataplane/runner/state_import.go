package runner

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// IncompleteImportReason is the reason of a task that is StateFailed until an import succeeds.
const IncompleteImportReason = "an import of its state is incomplete; if it has ended, pause the pipeline and repeat `furrow state import`"

// stateImport writes the state of a task that has never run. Only its start and its end are durable: the task does not
// run between them, and the next owner accepts only a new import.
type stateImport struct {
	id, pageCount uint64
	timerCount    int
	// checkpointIndex, if not 0, starts the imported snapshot, which lacks missingSnapshotBytes.
	checkpointIndex, missingSnapshotBytes uint64
	isComplete                            bool
}

func writeState(owner *ownedTask, c *call, request *proxypb.StateRequest) {
	current, page := owner.stateImport, request.Page
	isKnown := current != nil && current.id == request.TransferId
	var err error
	switch {
	case isKnown && request.PageIndex < current.pageCount:
		c.completeAfterCommit()
		return
	case isKnown && (request.PageIndex > current.pageCount || current.isComplete), !isKnown && request.PageIndex > 0:
		err = newTransferError(owner)
	case !isKnown:
		current, err = &stateImport{id: request.TransferId}, checkImportable(owner)
	}
	if err == nil {
		err = current.checkPage(page)
	}
	if err == nil && isKnown {
		err = checkKeylessEntries(owner, page)
	}
	if err == nil && !admitPage(owner, int64(page.SizeVT()), !isKnown) {
		err = errcode.New(errcode.Backpressure, "the log of %s has no space for %d bytes of state now", owner.describeTask(owner.id), page.SizeVT())
	}
	if err != nil {
		c.failIfOwner(err)
		return
	}
	if !isKnown {
		owner.stateImport = current
		clearState(owner)
	}
	current.appendPage(owner, page)
	c.completeAfterCommit()
}

// admitPage applies the log's quota, except to a first page that frees the space of an earlier import.
func admitPage(owner *ownedTask, pageBytes int64, isFirst bool) bool {
	freesSpace := isFirst && owner.log.RetainedBytes() >= pageBytes
	if !freesSpace && pageBytes > owner.log.MeasureDiskSpace().QuotaBytes {
		owner.log.RefreshDiskUsage()
		return false
	}
	return !owner.checkpointer.hasUnsentChunks() && owner.checkpointer.admitBytes(pageBytes)
}

func checkImportable(owner *ownedTask) error {
	processor := owner.supervisor.processor
	switch {
	case owner.writer.State().HasStarted() || len(owner.writer.State().CopyInputs()) > 0 || processor != nil && (processor.isBusy || processor.unlogged != nil) ||
		owner.router.isForwarding() || owner.router.awaitsMovedState():
		return errcode.New(errcode.Conflict, "%s has run steps, whose state an import would discard; "+
			"import into a pipeline from `furrow pipeline submit --paused`", owner.describeTask(owner.id))
	case !owner.pipeline.IsPaused:
		return errcode.New(errcode.Conflict, "pipeline %q is not paused, so its tasks could run before the import is complete", owner.pipeline.Spec.Name)
	}
	return nil
}

// awaitsImport reports whether the import into this task, or into another one of its stage, is incomplete.
func (t *ownedTask) awaitsImport() bool {
	state := t.writer.State()
	return state.ImportPhase() == steplogpb.ImportPhase_IMPORT_PHASE_STARTED || !state.HasStarted() && t.pipeline.HasIncompleteImport(t.id.StageIndex())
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
func checkKeylessEntries(owner *ownedTask, page *furrowv1.StatePage) error {
	names := owner.keyed.ListNames("")
	for _, entry := range page.Entries {
		if _, found := slices.BinarySearch(names, string(entry.Name)); found && len(entry.Key) == 0 {
			return errcode.New(errcode.InvalidArgument, "entry %.80q of the key \"\" is repeated; upgrade the client", entry.Name)
		}
	}
	return nil
}

// clearState removes what an earlier import has written.
func clearState(owner *ownedTask) {
	owner.export.close(newTransferError(owner))
	owner.supervisor.stop()
	owner.supervisor.keyedRevision, owner.supervisor.statefulRevision = 0, 0 // The imported state may be of the other kind.
	step := &steplogpb.Step{}
	for _, timer := range owner.writer.State().ListTimers() {
		step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: timer.Name, IsCanceled: true})
	}
	owner.writer.Append(&steplogpb.Record{Step: step, ClearsKeyedState: true, ImportPhase: steplogpb.ImportPhase_IMPORT_PHASE_STARTED})
	owner.keyed.Close()
	owner.releaseAfterCommit(owner.writer.Append(&steplogpb.Record{Checkpoint: &steplogpb.Checkpoint{}}).Index, nil)
}

func (i *stateImport) appendPage(owner *ownedTask, page *furrowv1.StatePage) {
	i.pageCount++
	if page.SnapshotBytes != nil {
		checkpoint := &steplogpb.Checkpoint{HasSnapshot: true, SnapshotBytes: page.GetSnapshotBytes(), Revision: owner.pipeline.Revision}
		i.checkpointIndex, i.missingSnapshotBytes = owner.writer.Append(&steplogpb.Record{Checkpoint: checkpoint}).Index, page.GetSnapshotBytes()
		owner.checkpointer.checkpointBytes = int64(page.GetSnapshotBytes())
	}
	for data := page.SnapshotData; len(data) > 0; data = data[min(len(data), chunkBytes):] {
		owner.writer.Append(&steplogpb.Record{SnapshotChunk: &steplogpb.SnapshotChunk{CheckpointIndex: i.checkpointIndex, Data: data[:min(len(data), chunkBytes)]}})
	}
	i.missingSnapshotBytes -= uint64(len(page.SnapshotData))

	step := &steplogpb.Step{}
	for _, timer := range page.Timers {
		i.timerCount++
		name := string(timer.Name)
		if timer.Key != nil {
			name = encodeTimerName(string(timer.Key), name)
		}
		delay := time.Duration(min(timer.RemainingMs, uint64(time.Duration(maxTimerDelay).Milliseconds()))) * time.Millisecond
		step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: name, DelayNanoseconds: computeMovedDelay(delay, i.timerCount)})
	}
	owner.writer.State().RenameDuplicateTimers(step.TimerChanges)
	var writes []*steplogpb.KeyedWrite
	for _, entry := range page.Entries {
		writes = append(writes, &steplogpb.KeyedWrite{Key: entry.Key, Name: entry.Name, Value: entry.Value})
	}
	record := &steplogpb.Record{Step: step}
	if i.isComplete = page.IsLast; i.isComplete {
		record.ImportPhase = steplogpb.ImportPhase_IMPORT_PHASE_COMPLETE
		owner.supervisor.retryTask()
		owner.logEvent("state imported")
	}
	owner.keyed.appendRecord(owner.timerClock.addElapsedTime(record), writes)
}
