// Package rescale applies the rules of package layout to one task: it routes by the logged version of the pipeline's graph,
// and divides the state and the inputs of a rescaled task among its successors.
package rescale

import (
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// Config connects a Router to its task.
type Config struct {
	Env      *taskenv.Env
	Appender *steplog.Appender
	// SetReadable limits the upstream tasks whose messages the task takes.
	SetReadable func(upstreams []ident.TaskID)
}

// Router selects the readable inputs of a task and the edges of each output, and ends a task of a retired stage. All that
// it decides follows from the task's log and the pipeline's record.
type Router struct {
	Config
	// readers describes the stages to which the task sends at its logged version.
	readers     []readingStage
	readerNames []string

	haveInputsEnded bool
	lacksMovedState bool
	// hasMarkedStateEnd is not durable, because a repeated marker has no effect.
	hasMarkedStateEnd bool
}

type readingStage struct {
	name               string
	index, parallelism int
}

// NewRouter returns a Router without inputs and outputs, until FollowPipeline.
func NewRouter(config Config) *Router { return &Router{Config: config} }

// FollowPipeline follows a change of the pipeline's record.
func (r *Router) FollowPipeline() {
	r.SelectInputs()
	r.selectOutputs()
}

func (r *Router) selectOutputs() {
	r.readers, r.readerNames = nil, nil
	for _, index := range r.Env.Graph.ListReaders(r.Env.ID.StageIndex(), r.Appender.State().LayoutVersion()) {
		stage := r.Env.Pipeline.Spec.Stages[index]
		reader := readingStage{name: spec.GetDefinedName(stage), index: index, parallelism: int(stage.Parallelism)}
		r.readers, r.readerNames = append(r.readers, reader), append(r.readerNames, reader.name)
	}
}

// ListReaders returns the names of the stages to which the task sends. The caller must not modify them.
func (r *Router) ListReaders() []string { return r.readerNames }

// HaveClientOutputsEnded reports whether the task will emit no further result or dead letter.
func (r *Router) HaveClientOutputsEnded() bool {
	return r.HasEnded() || r.hasReached(r.Env.GetStageLayout().HandoverVersion)
}

// FindNextVersion returns the version of the layout to which the task must switch before its next step, if any.
func (r *Router) FindNextVersion() (version uint64, found bool) {
	state := r.Appender.State()
	version = r.Env.Graph.GetTargetVersion(r.Env.ID.StageIndex(), HasMovableState(state), r.haveInputsEnded)
	return version, version > state.LayoutVersion()
}

// SwitchVersion logs version, with an end marker for each edge that closes. No batch may be running.
func (r *Router) SwitchVersion(version uint64) {
	step := &steplogpb.Step{LayoutVersion: version, LayoutReaders: r.encodeReaders(version)}
	for _, connection := range r.Env.Graph.ListClosedOutputs(r.Env.ID.StageIndex(), r.Appender.State().LayoutVersion(), version) {
		step.Outputs = append(step.Outputs, r.newMarker(int(connection.ReceiverIndex), connection.CloseVersion))
	}
	r.Appender.Append(&steplogpb.Record{Step: step})
	r.Env.LogEvent("layout switched", "version", version)
	r.selectOutputs()
}

// MarkStateEnd tells the successors of a rescaled task when they have all of its state. No batch may be running.
func (r *Router) MarkStateEnd() {
	state := r.Appender.State()
	if r.Env.IsForwarding() && state.LayoutVersion() == r.Env.GetStageLayout().HandoverVersion && !r.hasMarkedStateEnd && !HasMovableState(state) && !r.AwaitsMovedState() {
		r.hasMarkedStateEnd = true
		r.Appender.Append(&steplogpb.Record{Step: &steplogpb.Step{Outputs: []*steplogpb.Output{r.newMarker(r.readers[0].index, state.LayoutVersion())}}})
	}
}

// SelectInputs follows the step of an end marker.
func (r *Router) SelectInputs() {
	senders := r.Env.Graph.ListReadableSenders(r.Env.ID.StageIndex(), r.Appender.State().GetEndVersion)
	slices.Sort(senders)
	r.SetReadable(senders)
	r.haveInputsEnded = len(senders) == 0
	r.lacksMovedState = r.Env.Graph.AwaitsHandover(r.Env.ID.StageIndex(), r.Appender.State().GetEndVersion)
}

// VisitEdges passes visit each edge of an output for the named reader, or for all readers if stageName is "".
func (r *Router) VisitEdges(stageName, key string, visit func(steplog.Edge)) {
	if len(r.readers) == 0 {
		visit(steplog.ResultEdge)
	}
	for _, reader := range r.readers {
		if stageName == "" || stageName == reader.name {
			visit(steplog.EdgeTo(ident.NewTaskID(r.Env.ID.Pipeline(), reader.index, task.SelectPartition(key, reader.parallelism))))
		}
	}
}

func (r *Router) hasReached(version uint64) bool {
	return version != 0 && r.Appender.State().LayoutVersion() >= version
}

// HasEnded reports whether the task has logged its last step.
func (r *Router) HasEnded() bool { return r.hasReached(r.Env.GetStageLayout().EndVersion) }

// AwaitsMovedState reports whether a predecessor of the task has yet to send state.
func (r *Router) AwaitsMovedState() bool { return r.lacksMovedState }

// NewEndError returns the refusal of a message to a task that has ended.
func (r *Router) NewEndError() error {
	return errcode.New(errcode.NotFound, "stage %q was removed from pipeline %q", spec.GetDefinedName(r.Env.GetStage()), r.Env.Pipeline.Spec.Name)
}

// newMarker returns an end marker for all tasks of the stage at receiverIndex.
func (r *Router) newMarker(receiverIndex int, version uint64) *steplogpb.Output {
	control := &steplogpb.Control{Kind: &steplogpb.Control_EndVersion{EndVersion: version}}
	if r.Env.IsForwarding() && layout.GetRevision(version) == layout.GetRevision(r.Env.GetStageLayout().HandoverVersion) &&
		spec.GetDefinedName(r.Env.Pipeline.Spec.Stages[receiverIndex]) == spec.GetDefinedName(r.Env.GetStage()) {
		control.CodeKind, control.ClosedTimes = r.Appender.State().GetCodeKind(), r.Appender.State().GetWatermarks().GetClosedTimes()
	}
	return r.newBroadcast(control, receiverIndex)
}

// NewWatermarkOutput returns an output for all tasks of those stages at stageIndexes to which the task sends, or nil if there is none.
func (r *Router) NewWatermarkOutput(watermark *steplogpb.Watermark, stageIndexes []int) *steplogpb.Output {
	stageIndexes = slices.DeleteFunc(slices.Clone(stageIndexes), func(index int) bool {
		return !slices.ContainsFunc(r.readers, func(reader readingStage) bool { return reader.index == index })
	})
	if len(stageIndexes) == 0 {
		return nil
	}
	return r.newBroadcast(&steplogpb.Control{Kind: &steplogpb.Control_Watermark{Watermark: watermark}}, stageIndexes...)
}

func (r *Router) newBroadcast(control *steplogpb.Control, stageIndexes ...int) *steplogpb.Output {
	output := newControlOutput(control)
	for _, index := range stageIndexes {
		for _, receiver := range r.Env.Graph.ListTasks(index) {
			output.Routes = append(output.Routes, &steplogpb.Route{Edge: uint32(steplog.EdgeTo(receiver))})
		}
	}
	return output
}

func newControlOutput(control *steplogpb.Control) *steplogpb.Output {
	return &steplogpb.Output{Payload: platform.Encode(control), IsControl: true}
}
