package api

import (
	"context"
	"math/rand/v2"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const maxStatePageBytes = 8 << 20

func (s *server) ReadState(ctx context.Context, request *connect.Request[furrowv1.ReadStateRequest]) (*connect.Response[furrowv1.StatePage], error) {
	transfer := request.Msg.GetTransfer()
	_, id, err := s.findTransferTask(ctx, transfer)
	if err != nil {
		return nil, err
	}
	return buildResponse(awaitResult(ctx, s, func(done func(*furrowv1.StatePage, error)) func() {
		return s.node.Gateway.ReadState(id, transfer.GetId(), transfer.GetPageIndex(), done)
	}))
}

func (s *server) WriteState(
	ctx context.Context, request *connect.Request[furrowv1.WriteStateRequest],
) (*connect.Response[furrowv1.WriteStateResponse], error) {
	transfer, page := request.Msg.GetTransfer(), request.Msg.GetPage()
	pipeline, id, err := s.findTransferTask(ctx, transfer)
	if err != nil {
		return nil, err
	}
	if err := checkStatePage(page, id.Partition(), int(pipeline.Spec.GetStages()[id.StageIndex()].GetParallelism())); err != nil {
		return nil, err
	}
	return buildResponse(&furrowv1.WriteStateResponse{}, s.importPage(ctx, pipeline, id, transfer, page))
}

// importPage records the start and the end of a task's import in the pipeline's record, where the stage's other tasks see them.
func (s *server) importPage(
	ctx context.Context, pipeline *controlstate.Pipeline, id ident.TaskID, transfer *furrowv1.StateTransfer, page *furrowv1.StatePage,
) error {
	recordImport := func(isComplete bool) error {
		return s.submitOperation(ctx, 0, controlstate.SetImport{Task: id, TransferID: transfer.GetId(), Revision: pipeline.Revision, IsComplete: isComplete})
	}
	if last := pipeline.GetImport(id); last.GetIsComplete() && last.GetTransferId() == transfer.GetId() {
		return nil // A new owner would take a delayed first page for another import.
	}
	if transfer.GetPageIndex() == 0 {
		checkedTasks := []ident.TaskID{id}
		if !pipeline.HasIncompleteImport(id.StageIndex()) { // Otherwise no task has started since this check.
			checkedTasks = pipeline.GetGraph().ListTasks(id.StageIndex())
		}
		if err := s.checkImportable(ctx, checkedTasks); err != nil {
			return err
		}
		if err := recordImport(false); err != nil {
			return err
		}
	}
	err := s.awaitCompletion(ctx, func(done func(error)) func() {
		return s.node.Gateway.WriteState(id, transfer.GetId(), transfer.GetPageIndex(), page, done)
	})
	if err != nil || !page.GetIsLast() {
		return err
	}
	return recordImport(true)
}

// checkImportable sends each task a first request without a page, which changes nothing. The owner
// answers INVALID_ARGUMENT only if it would accept an import.
func (s *server) checkImportable(ctx context.Context, tasks []ident.TaskID) error {
	return s.awaitTasks(ctx, tasks, func(id ident.TaskID, done func(error)) func() {
		return s.node.Gateway.WriteState(id, rand.Uint64(), 0, nil, func(err error) {
			if errcode.Of(err) == errcode.InvalidArgument {
				err = nil
			}
			done(err)
		})
	})
}

func (s *server) findTransferTask(ctx context.Context, transfer *furrowv1.StateTransfer) (*controlstate.Pipeline, ident.TaskID, error) {
	pipeline, err := s.findPipelineByID(ctx, ident.PipelineID(transfer.GetPipelineId()))
	if err == nil {
		pipeline, err = s.awaitRevision(ctx, pipeline, transfer.GetRevision())
	}
	if err != nil {
		return nil, 0, err
	}
	if pipeline.Revision != transfer.GetRevision() {
		return nil, 0, errcode.New(errcode.Conflict, "pipeline %q has revision %d, expected %d; repeat the transfer after an update",
			pipeline.Spec.GetName(), pipeline.Revision, transfer.GetRevision())
	}
	id, err := findTask(pipeline, transfer.GetStage(), transfer.GetPartition())
	if err == nil && pipeline.IsCollector(id) {
		err = errcode.New(errcode.InvalidArgument, "stage %q has placement: per_node, so its state stays on each node, and cannot be exported or imported", transfer.GetStage())
	}
	return pipeline, id, err
}

// checkStatePage applies the limits of the task API to imported state.
func checkStatePage(page *furrowv1.StatePage, partition, parallelism int) error {
	checkKey := func(key, name []byte) error {
		if max(len(key), len(name)) > task.MaxKeyBytes {
			return errcode.New(errcode.TooLarge, "key %.80q or name %.80q exceeds the limit of %d bytes", key, name, task.MaxKeyBytes)
		}
		if selected := task.SelectPartition(string(key), parallelism); len(key) > 0 && selected != partition {
			return errcode.New(errcode.InvalidArgument, "key %.80q belongs to partition %d, not %d", key, selected, partition)
		}
		return nil
	}
	if size := page.SizeVT(); size > maxStatePageBytes {
		return errcode.New(errcode.TooLarge, "page has %d bytes, limit %d", size, maxStatePageBytes)
	}
	isListed := map[[2]string]bool{}
	for _, entry := range page.GetEntries() {
		id := [2]string{string(entry.GetKey()), string(entry.GetName())}
		if err := checkKey(entry.GetKey(), entry.GetName()); err != nil {
			return err
		}
		if size := len(entry.GetValue()); size > task.MaxEntryBytes {
			return errcode.New(errcode.TooLarge, "entry %.80q of key %.80q has %d bytes, limit %d", id[1], id[0], size, task.MaxEntryBytes)
		}
		if isListed[id] {
			return errcode.New(errcode.InvalidArgument, "entry %.80q of key %.80q is repeated", id[1], id[0])
		}
		isListed[id] = true
	}
	for _, timer := range page.GetTimers() {
		if err := checkKey(timer.GetKey(), timer.GetName()); err != nil {
			return err
		}
		if name := string(timer.GetName()); name == "" || name == task.StartTimer {
			return errcode.New(errcode.InvalidArgument, "timer name %q is empty or reserved", name)
		}
	}
	return nil
}
