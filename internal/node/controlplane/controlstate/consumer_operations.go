package controlstate

import (
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// ReportConsumers passes the consumers of a task to the stages that inherit them at the layout's Version.
type ReportConsumers struct {
	Task      ident.TaskID
	Version   uint64
	Consumers []*controlstatepb.InheritedConsumer
}

func (o ReportConsumers) String() string {
	return fmt.Sprintf("report the consumers of task %s for layout version %d", o.Task, o.Version)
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
	updated.Layout = pipeline.GetGraph().AddReport(o.Task, o.Version, o.Consumers)
	state.storePipeline(updated)
	return succeeded
}

func (o ReportConsumers) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.ReportConsumers{Task: uint64(o.Task), Version: o.Version, Consumers: o.Consumers}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_ReportConsumers{ReportConsumers: encoded}}
}
