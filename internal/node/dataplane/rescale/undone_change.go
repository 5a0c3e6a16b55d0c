package rescale

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// A forced recovery can undo a change of stages by which a surviving log has already routed. The next update reuses its
// revision and stage indexes, so each switch of the layout logs the readers that it has selected.

func (r *Router) encodeReader(stageIndex int) *steplogpb.LayoutReaders_Stage {
	stage := r.Env.Pipeline.Spec.Stages[stageIndex]
	return &steplogpb.LayoutReaders_Stage{Index: uint32(stageIndex), Name: spec.GetDefinedName(stage), Parallelism: stage.Parallelism}
}

func (r *Router) encodeReaders(version uint64) *steplogpb.LayoutReaders {
	readers, stageIndex := &steplogpb.LayoutReaders{}, r.Env.ID.StageIndex()
	for _, index := range r.Env.Graph.ListReaders(stageIndex, version) {
		readers.Current = append(readers.Current, r.encodeReader(index))
	}
	for _, connection := range r.Env.Graph.ListClosedOutputs(stageIndex, 0, version) {
		if index := int(connection.ReceiverIndex); !r.Env.Pipeline.IsStageDeleted(index) {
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

// DescribeLoggedChange requires logged readers.
func (r *Router) DescribeLoggedChange() string {
	state := r.Appender.State()
	readers := state.GetLayoutReaders()
	description := fmt.Sprintf("the task has switched to revision %d, in which it sends to %s", layout.GetRevision(state.LayoutVersion()),
		describeReaders(readers.Current))
	if len(readers.Former) > 0 {
		description += " (earlier to " + describeReaders(readers.Former) + ")"
	}
	return description
}

func (r *Router) followsForcedRecovery() bool { return controlstate.GenerationOf(r.Env.Epoch) > 0 }

// AwaitsUndoneChange reports whether the task routes by an update that a forced recovery may have undone.
func (r *Router) AwaitsUndoneChange() bool {
	return r.followsForcedRecovery() && layout.GetRevision(r.Appender.State().LayoutVersion()) > r.Env.Pipeline.Revision
}

// HasReplacedChange reports whether another update has replaced an undone one. The task must then stop, because its
// logged outputs would reach the wrong tasks, or none.
func (r *Router) HasReplacedChange() bool {
	state, pipeline := r.Appender.State(), r.Env.Pipeline
	logged := state.GetLayoutReaders()
	if logged == nil || !r.followsForcedRecovery() {
		return false
	}
	isWaiting := r.AwaitsUndoneChange()
	isReplaced := func(reader *steplogpb.LayoutReaders_Stage) bool {
		if int(reader.Index) >= len(pipeline.Spec.Stages) {
			return !isWaiting
		}
		return !pipeline.IsStageDeleted(int(reader.Index)) && !proto.Equal(reader, r.encodeReader(int(reader.Index)))
	}
	hasIndex := func(reader *steplogpb.LayoutReaders_Stage, index int) bool { return int(reader.Index) == index }
	return slices.ContainsFunc(slices.Concat(logged.Current, logged.Former), isReplaced) ||
		!isWaiting && !slices.EqualFunc(logged.Current, r.Env.Graph.ListReaders(r.Env.ID.StageIndex(), state.LayoutVersion()), hasIndex)
}
