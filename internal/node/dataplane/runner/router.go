package runner

import (
	"slices"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

// router applies the rules of package layout to one task: it selects the readable inputs and the edges of each output,
// and ends a task of a retired stage. All that it decides follows from the task's log and the pipeline's record.
type router struct {
	task  *ownedTask
	graph layout.Graph
	// readers describes the stages to which the task sends at its logged version.
	readers         []readingStage
	readerNames     []string
	haveInputsEnded bool
	lacksMovedState bool
	hasReportedEnd  bool
	// hasMarkedStateEnd is not durable, because a repeated marker has no effect.
	hasMarkedStateEnd bool
	// isCheckingRelease means that a check for the release of the task waits for a commit, or has succeeded.
	isCheckingRelease bool
	isReleased        bool
	releaseAlarm      *platform.Alarm
	// adoptedVersion is the logged version at the start of this epoch, if all outputs were acknowledged then, or else 0.
	adoptedVersion uint64
	// isInheritanceComplete means that graph leaves the task no consumers to register or to report.
	isInheritanceComplete bool
	// reported holds the inheritances for which this owner has reported the task's consumers.
	reported []layout.InheritanceID
	// deferredCalls holds the subscriptions and deletions of consumers that wait for an inheritance, in their order.
	deferredCalls []*call
	// deferralAlarm ends the wait of the subscriptions, and sets hasDeferralExpired until the inheritances are complete.
	deferralAlarm      *platform.Alarm
	hasDeferralExpired bool
}

type readingStage struct {
	name               string
	index, parallelism int
}

// newRouter requires the task's writer and its open outbox.
func newRouter(task *ownedTask) *router {
	r := &router{task: task}
	r.releaseAlarm = platform.NewAlarm(task.env.Clock, func() {
		task.outbox.RequestRelease(true)
		task.scheduleAdvance()
	})
	r.deferralAlarm = platform.NewAlarm(task.env.Clock, func() {
		r.hasDeferralExpired = true
		r.executeDeferredCalls()
	})
	if r.areOutputsAcknowledged() {
		r.adoptedVersion = task.writer.State().LayoutVersion()
	}
	r.followPipeline()
	return r
}

// followPipeline follows a change of the pipeline's record.
func (r *router) followPipeline() {
	r.graph, r.isInheritanceComplete = r.task.pipeline.GetGraph(), false
	r.checkLoggedReaders()
	r.task.outbox.ReleaseDeletedConsumers()
	r.selectInputs()
	r.selectOutputs()
}

// selectInputs follows the step of an end marker.
func (r *router) selectInputs() {
	senders := r.graph.ListReadableSenders(r.task.id.StageIndex(), r.task.writer.State().GetEndVersion)
	slices.Sort(senders)
	r.task.inbox.SetReadable(senders)
	r.haveInputsEnded = len(senders) == 0
	r.lacksMovedState = r.graph.AwaitsHandover(r.task.id.StageIndex(), r.task.writer.State().GetEndVersion)
}

func (r *router) selectOutputs() {
	task := r.task
	r.readers, r.readerNames = nil, nil
	for _, index := range r.graph.ListReaders(task.id.StageIndex(), task.writer.State().LayoutVersion()) {
		stage := task.pipeline.Spec.Stages[index]
		reader := readingStage{name: spec.GetDefinedName(stage), index: index, parallelism: int(stage.Parallelism)}
		r.readers, r.readerNames = append(r.readers, reader), append(r.readerNames, reader.name)
	}
	if r.hasEnded() || r.hasReached(r.getHistory().HandoverVersion) {
		task.writer.AfterCommit(task.outbox.EndClientEdges)
	}
	if r.hasEnded() { // No step is replayed again, so no checkpoint has to precede the release of its input.
		consumed := task.writer.State().CopyInputs()
		task.writer.AfterCommit(func() { task.inbox.Release(consumed, true) })
		task.requests.publishes.failQueued(r.newEndError())
		if !r.hasReportedEnd && !r.isForwarding() {
			r.hasReportedEnd = true
			task.releaser.reportEnd(task)
		}
	}
}

// visitEdges passes visit each edge of an output for the named reader, or for all readers if stageName is "".
func (r *router) visitEdges(stageName, key string, visit func(steplog.Edge)) {
	if len(r.readers) == 0 {
		visit(steplog.ResultEdge)
	}
	for _, reader := range r.readers {
		if stageName == "" || stageName == reader.name {
			visit(steplog.EdgeTo(ident.NewTaskID(r.task.id.Pipeline(), reader.index, task.SelectPartition(key, reader.parallelism))))
		}
	}
}

func (r *router) getHistory() *controlstatepb.StageLayout {
	return r.graph.Stages[r.task.id.StageIndex()]
}

func (r *router) hasReached(version uint64) bool {
	return version != 0 && r.task.writer.State().LayoutVersion() >= version
}

// hasEnded reports whether the task has logged its last step. r may be nil.
func (r *router) hasEnded() bool { return r != nil && r.hasReached(r.getHistory().EndVersion) }

// isForwarding reports whether the task's stage has been rescaled. r may be nil.
func (r *router) isForwarding() bool { return r != nil && r.getHistory().HandoverVersion != 0 }

func (r *router) awaitsMovedState() bool { return r.lacksMovedState }

func (r *router) newEndError() error {
	return errcode.New(errcode.NotFound, "stage %q was removed from pipeline %q", spec.GetDefinedName(r.task.getStage()), r.task.pipeline.Spec.Name)
}

// advanceRouting must precede each batch, so that no step runs at an outdated version.
func (r *router) advanceRouting() {
	task := r.task
	processor := task.supervisor.processor
	if !r.isInheritanceComplete {
		r.advanceInheritance()
	}
	if task.supervisor.state == StateDataUnavailable || processor != nil && (processor.isBusy || processor.unlogged != nil) {
		return
	}
	state := task.writer.State()
	if version := r.graph.GetTargetVersion(task.id.StageIndex(), hasMovableState(state), r.haveInputsEnded); version > state.LayoutVersion() {
		r.switchVersion(version)
	}
	if r.isForwarding() && state.LayoutVersion() == r.getHistory().HandoverVersion && !r.hasMarkedStateEnd && !hasMovableState(state) && !r.awaitsMovedState() {
		r.hasMarkedStateEnd = true
		task.writer.Append(&steplogpb.Record{Step: &steplogpb.Step{Outputs: []*steplogpb.Output{r.newMarker(r.readers[0].index, state.LayoutVersion())}}})
	}
	if r.hasEnded() && r.isInheritanceComplete && !r.isCheckingRelease {
		r.checkRelease()
	}
}

func (r *router) switchVersion(version uint64) {
	task, previous := r.task, r.task.writer.State().LayoutVersion()
	if history := r.getHistory(); history.ConsumersVersion > previous {
		registerConsumers(task, steplog.ResultEdge, history.Consumers.GetResults())
		registerConsumers(task, steplog.DeadLetterEdge, history.Consumers.GetDeadLetters())
	}
	r.addPlaceholders()
	step := &steplogpb.Step{LayoutVersion: version, LayoutReaders: r.encodeReaders(version)}
	for _, connection := range r.graph.ListClosedOutputs(task.id.StageIndex(), previous, version) {
		step.Outputs = append(step.Outputs, r.newMarker(int(connection.ReceiverIndex), connection.CloseVersion))
	}
	task.writer.Append(&steplogpb.Record{Step: step})
	task.logEvent("layout switched", "version", version)
	r.selectOutputs()
	task.announceDownstream()
	if r.hasEnded() {
		task.logEvent("task ended")
	}
}

// newMarker returns an end marker for all tasks of the stage at receiverIndex.
func (r *router) newMarker(receiverIndex int, version uint64) *steplogpb.Output {
	control := &steplogpb.Control{Kind: &steplogpb.Control_EndVersion{EndVersion: version}}
	if r.isForwarding() && layout.GetRevision(version) == layout.GetRevision(r.getHistory().HandoverVersion) &&
		spec.GetDefinedName(r.task.pipeline.Spec.Stages[receiverIndex]) == spec.GetDefinedName(r.task.getStage()) {
		control.CodeKind = r.task.writer.State().GetCodeKind()
	}
	marker := newControlOutput(control)
	for _, receiver := range r.graph.ListTasks(receiverIndex) {
		marker.Routes = append(marker.Routes, &steplogpb.Route{Edge: uint32(steplog.EdgeTo(receiver))})
	}
	return marker
}

func registerConsumers(task *ownedTask, edge steplog.Edge, consumers []string) {
	for _, consumer := range consumers {
		registerConsumer(task, &steplogpb.Cursor{Edge: uint32(edge), Consumer: consumer})
	}
}

// checkRelease has an ended task deleted once every reader and consumer has durably consumed all its outputs.
func (r *router) checkRelease() {
	task, isConsumed := r.task, r.areOutputsAcknowledged()
	r.isCheckingRelease = true
	task.writer.AfterCommit(func() {
		if task.outbox.HasUnreleasedTaskEdge() {
			r.isCheckingRelease = false
			r.releaseAlarm.FireWithin(blockedInterval)
		} else if r.isCheckingRelease = isConsumed; isConsumed {
			r.isReleased = true
			for _, cursor := range listConsumerCursors(task.writer.State()) {
				r.reportIfOrphaned(cursor, false)
			}
			task.releaser.releaseTask(task)
		}
	})
}

func (r *router) areOutputsAcknowledged() bool {
	state := r.task.writer.State()
	isAcknowledged := func(edge steplog.Edge) bool { return state.Acknowledged(edge).Sequence >= state.Output(edge).Sequence }
	return isAcknowledged(steplog.ResultEdge) && isAcknowledged(steplog.DeadLetterEdge)
}

func newControlOutput(control *steplogpb.Control) *steplogpb.Output {
	return &steplogpb.Output{Payload: platform.Encode(control), IsControl: true}
}
