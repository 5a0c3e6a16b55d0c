package runner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// A forced recovery can undo a change of stages by which a surviving log has already routed. The next update reuses its
// revision and stage indexes, so each switch of the layout logs the readers that it has selected.

// UndoneChangeAdvice ends the reason of a task that waits for such a change.
const UndoneChangeAdvice = "if a forced recovery has undone updates, repeat them, because other ones would stop the task for good"

func (r *router) encodeReader(stageIndex int) *steplogpb.LayoutReaders_Stage {
	stage := r.task.pipeline.Spec.Stages[stageIndex]
	return &steplogpb.LayoutReaders_Stage{Index: uint32(stageIndex), Name: spec.GetDefinedName(stage), Parallelism: stage.Parallelism}
}

func (r *router) encodeReaders(version uint64) *steplogpb.LayoutReaders {
	readers, stageIndex := &steplogpb.LayoutReaders{}, r.task.id.StageIndex()
	for _, index := range r.graph.ListReaders(stageIndex, version) {
		readers.Current = append(readers.Current, r.encodeReader(index))
	}
	for _, connection := range r.graph.ListClosedOutputs(stageIndex, 0, version) {
		if index := int(connection.ReceiverIndex); !r.task.pipeline.IsStageDeleted(index) {
			readers.Former = append(readers.Former, r.encodeReader(index))
		}
	}
	return readers
}

func describeReaders(readers []*steplogpb.LayoutReaders_Stage) string {
	var descriptions []string
	for _, reader := range readers {
		descriptions = append(descriptions, fmt.Sprintf("%q with parallelism %d", reader.Name, reader.Parallelism))
	}
	return cmp.Or(strings.Join(descriptions, " and "), "no stage")
}

// describeLoggedChange requires logged readers.
func (r *router) describeLoggedChange() string {
	state := r.task.writer.State()
	readers := state.GetLayoutReaders()
	description := fmt.Sprintf("the task has switched to revision %d, in which it sends to %s", layout.GetRevision(state.LayoutVersion()),
		describeReaders(readers.Current))
	if len(readers.Former) > 0 {
		description += " (earlier to " + describeReaders(readers.Former) + ")"
	}
	return description
}

func (r *router) followsForcedRecovery() bool { return controlstate.GenerationOf(r.task.epoch) > 0 }

// awaitsUndoneChange reports whether the task routes by an update that a forced recovery may have undone. r may be nil.
func (r *router) awaitsUndoneChange() bool {
	return r != nil && r.followsForcedRecovery() && layout.GetRevision(r.task.writer.State().LayoutVersion()) > r.task.pipeline.Revision
}

// checkLoggedReaders stops the task if another update has replaced an undone one. Its logged outputs would reach the
// wrong tasks, or none.
func (r *router) checkLoggedReaders() {
	state, pipeline := r.task.writer.State(), r.task.pipeline
	logged := state.GetLayoutReaders()
	if logged == nil || !r.followsForcedRecovery() {
		return
	}
	isWaiting := r.awaitsUndoneChange()
	isReplaced := func(reader *steplogpb.LayoutReaders_Stage) bool {
		if int(reader.Index) >= len(pipeline.Spec.Stages) {
			return !isWaiting
		}
		return !pipeline.IsStageDeleted(int(reader.Index)) && !proto.Equal(reader, r.encodeReader(int(reader.Index)))
	}
	hasIndex := func(reader *steplogpb.LayoutReaders_Stage, index int) bool { return int(reader.Index) == index }
	if slices.ContainsFunc(slices.Concat(logged.Current, logged.Former), isReplaced) ||
		!isWaiting && !slices.EqualFunc(logged.Current, r.graph.ListReaders(r.task.id.StageIndex(), state.LayoutVersion()), hasIndex) {
		r.task.outbox.StopTaskEdges()
		r.task.supervisor.haltTask(StateDataUnavailable,
			r.describeLoggedChange()+", but other updates have replaced those that a forced recovery has undone; "+replog.NewPipelineAdvice)
	}
}
