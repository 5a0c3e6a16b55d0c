package controlstate

import (
	"cmp"

	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// pipelineRecordCount is the number of task records that take as long to encode as that of a pipeline.
const pipelineRecordCount = 4

// SnapshotEncoder encodes the state of one moment in parts, while that state changes. Protobuf merges concatenated
// messages, so the encodings of the parts together decode as the result of State.Encode at that moment.
type SnapshotEncoder struct {
	// These hold what no part has covered yet.
	header    *controlstatepb.Snapshot
	nodes     []*Node
	pipelines []*Pipeline
	tasks     []*Task

	taskEncoder *taskEncoder
}

// NewSnapshotEncoder copies only pointers to the records, which are immutable.
func (s *State) NewSnapshotEncoder() *SnapshotEncoder {
	return &SnapshotEncoder{header: s.encodeHeader(), nodes: s.Nodes(), pipelines: s.Pipelines(), tasks: s.listReplicatedTasks(), taskEncoder: newTaskEncoder()}
}

// EncodePart returns the next part, which has at most maxRecordCount records.
func (e *SnapshotEncoder) EncodePart(maxRecordCount int) (part *controlstatepb.Snapshot, isLast bool) {
	part, e.header = cmp.Or(e.header, &controlstatepb.Snapshot{}), nil
	for ; maxRecordCount > 0 && len(e.nodes) > 0; maxRecordCount-- {
		part.Nodes, e.nodes = append(part.Nodes, e.nodes[0].encode()), e.nodes[1:]
	}
	for ; maxRecordCount > 0 && len(e.pipelines) > 0; maxRecordCount -= pipelineRecordCount {
		part.Pipelines, e.pipelines = append(part.Pipelines, e.pipelines[0].encode()), e.pipelines[1:]
	}
	taskCount := min(max(0, maxRecordCount), len(e.tasks))
	part.Tasks, e.tasks = e.taskEncoder.encodeTasks(e.tasks[:taskCount]), e.tasks[taskCount:]
	return part, len(e.nodes)+len(e.pipelines)+len(e.tasks) == 0
}
