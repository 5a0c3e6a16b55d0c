package nodetask

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/dataplane/nodetask/nodetaskpb"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// extractSpec returns what the task of one stage needs of a pipeline. Each reader has one partition, and so one edge.
func extractSpec(pipeline *controlstate.Pipeline, stageIndex int, node string) *furrowv1.PipelineSpec {
	extracted := &furrowv1.PipelineSpec{Name: pipeline.Spec.Name}
	for _, stage := range pipeline.Spec.Stages {
		extracted.Stages = append(extracted.Stages, &furrowv1.StageSpec{Name: stage.Name, Inputs: stage.Inputs, Placement: stage.Placement, Parallelism: 1, TtlMs: stage.TtlMs, EventTime: stage.EventTime})
	}
	extracted.Stages[stageIndex] = proto.CloneOf(pipeline.Spec.Stages[stageIndex])
	extracted.Stages[stageIndex].Node = node
	return extracted
}

// isAdopted reports whether definition, which may be nil, is that of the pipeline's revision. After a forced recovery, another
// update can have the number of an adopted one.
func isAdopted(definition *nodetaskpb.Definition, pipeline *controlstate.Pipeline, stageIndex int, node string) bool {
	return definition.GetClusterRevision() == pipeline.Revision && proto.Equal(definition.Spec, extractSpec(pipeline, stageIndex, node))
}

// findRemovedReader returns a per-node reader of the stage in definition that the pipeline lacks, or "".
func findRemovedReader(definition *nodetaskpb.Definition, pipeline *controlstate.Pipeline, stageIndex int) string {
	for _, index := range spec.ListReaders(definition.Spec, stageIndex) {
		if reader := definition.Spec.Stages[index]; spec.IsPerNode(reader) && !spec.IsPerNode(spec.GetStage(pipeline.Spec, reader.Name)) {
			return reader.Name
		}
	}
	return ""
}

// adoptRevision returns the definition that follows previous, which may be nil. The task may have missed any number of revisions.
func adoptRevision(previous *nodetaskpb.Definition, pipeline *controlstate.Pipeline, stageIndex int, node string) *nodetaskpb.Definition {
	next := &nodetaskpb.Definition{
		Spec: extractSpec(pipeline, stageIndex, node), ClusterRevision: pipeline.Revision, Revision: max(pipeline.Revision, previous.GetRevision()+1),
		RetiredCode: slices.Clip(previous.GetRetiredCode()), Generation: previous.GetGeneration(),
	}
	if next.CodeRevision = next.Revision; previous == nil {
		next.CodeRevision = pipeline.GetCodeRevision(stageIndex) // The log may have outlived a damaged definition.
		return next
	}
	if earlier := previous.Spec.Stages[stageIndex]; spec.HasSameCode(earlier, next.Spec.Stages[stageIndex]) {
		next.CodeRevision = previous.CodeRevision
	} else {
		next.RetiredCode = append(next.RetiredCode, &controlstatepb.StageCode{
			StageIndex: uint32(stageIndex), FirstRevision: previous.CodeRevision, LastRevision: previous.Revision, Stage: earlier,
		})
	}
	return next
}

// newPipeline returns definition in the form that the parts of a task read.
func newPipeline(id ident.TaskID, definition *nodetaskpb.Definition, isPaused bool) *controlstate.Pipeline {
	return &controlstate.Pipeline{
		ID: id.Pipeline(), Spec: definition.Spec, Revision: definition.Revision, RetiredCode: definition.RetiredCode, IsPaused: isPaused,
		CodeRevisions: slices.Repeat([]uint64{definition.CodeRevision}, len(definition.Spec.Stages)),
	}
}
