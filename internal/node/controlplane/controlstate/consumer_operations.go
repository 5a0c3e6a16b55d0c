package controlstate

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/controlplane/controlstate/layout"
)

// ReportConsumers passes the consumers of a task to a stage that inherits them.
type ReportConsumers struct {
	Task        ident.TaskID
	Inheritance layout.InheritanceID
	Consumers   []*controlstatepb.InheritedConsumer
}

func (o ReportConsumers) String() string {
	return fmt.Sprintf("report the consumers of task %s for layout version %d", o.Task, o.Inheritance.Version)
}
func (o ReportConsumers) addKeys(keys *ConflictKeys) { keys.addWrite(hashPipeline(o.Task.Pipeline())) }

func (o ReportConsumers) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.Task.Pipeline())
	switch {
	case !found:
		return pipelineNotFound
	case pipeline.Layout == nil:
		return invalidArgument
	}
	updated := *pipeline
	updated.Layout = pipeline.GetGraph().AddReport(o.Task, o.Inheritance, o.Consumers)
	state.storePipeline(updated)
	return succeeded
}

func (o ReportConsumers) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.ReportConsumers{
		Task: uint64(o.Task), Consumers: o.Consumers,
		StageIndex: o.Inheritance.StageIndex, Version: o.Inheritance.Version, IsDeadLetters: o.Inheritance.IsDeadLetters,
	}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_ReportConsumers{ReportConsumers: encoded}}
}

func decodeReportConsumers(encoded *controlstatepb.ReportConsumers) ReportConsumers {
	return ReportConsumers{
		Task: ident.TaskID(encoded.GetTask()), Consumers: encoded.GetConsumers(),
		Inheritance: layout.InheritanceID{StageIndex: encoded.GetStageIndex(), Version: encoded.GetVersion(), IsDeadLetters: encoded.GetIsDeadLetters()},
	}
}

// SetOrphanedConsumer adds Consumer to the orphaned consumers of the retired stage of Task, or deletes it there.
type SetOrphanedConsumer struct {
	Task      ident.TaskID
	Consumer  *controlstatepb.InheritedConsumer
	IsDeleted bool
}

func (o SetOrphanedConsumer) String() string {
	return fmt.Sprintf("set deleted=%t on the orphaned consumer %q of task %s", o.IsDeleted, o.Consumer.GetName(), o.Task)
}

func (o SetOrphanedConsumer) addKeys(keys *ConflictKeys) {
	keys.addWrite(hashPipeline(o.Task.Pipeline()))
}

func (o SetOrphanedConsumer) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.Task.Pipeline())
	switch {
	case !found:
		return pipelineNotFound
	case o.Consumer == nil || o.Task.StageIndex() >= len(pipeline.Layout.GetStages()):
		return invalidArgument
	}
	updated := *pipeline
	updated.Layout = pipeline.GetGraph().SetOrphanedConsumer(o.Task.StageIndex(), o.Consumer, o.IsDeleted)
	state.storePipeline(updated)
	return succeeded
}

func (o SetOrphanedConsumer) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetOrphanedConsumer{Task: uint64(o.Task), Consumer: o.Consumer, IsDeleted: o.IsDeleted}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetOrphanedConsumer{SetOrphanedConsumer: encoded}}
}

func decodeSetOrphanedConsumer(encoded *controlstatepb.SetOrphanedConsumer) SetOrphanedConsumer {
	return SetOrphanedConsumer{Task: ident.TaskID(encoded.GetTask()), Consumer: encoded.GetConsumer(), IsDeleted: encoded.GetIsDeleted()}
}

// ReportDeadLetters records that a task has dead letters. An update that disabled them before
// layout.InheritanceProtocolVersion has left no trace of them in the pipeline's record. It needs protocol version 4.
type ReportDeadLetters struct{ Task ident.TaskID }

func (o ReportDeadLetters) String() string {
	return fmt.Sprintf("report the dead letters of task %s", o.Task)
}

func (o ReportDeadLetters) addKeys(keys *ConflictKeys) {
	keys.addWrite(hashPipeline(o.Task.Pipeline()))
}

func (o ReportDeadLetters) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.Task.Pipeline())
	switch {
	case !found:
		return pipelineNotFound
	case o.Task.StageIndex() >= len(pipeline.Spec.GetStages()) || pipeline.Revision == 1:
		return invalidArgument
	}
	updated := *pipeline
	updated.Layout = pipeline.GetGraph().AddDeadLetters(o.Task.StageIndex(), pipeline.Revision)
	state.storePipeline(updated)
	return succeeded
}

func (o ReportDeadLetters) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_ReportDeadLetters{ReportDeadLetters: uint64(o.Task)}}
}
