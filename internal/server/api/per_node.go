package api

import (
	"context"
	"fmt"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/overview"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// checkPlacementKeys refuses the keys that a node of an earlier release would ignore.
func (s *server) checkPlacementKeys(ctx context.Context, definition *furrowv1.PipelineSpec) error {
	for _, stage := range definition.GetStages() {
		key := "a list in constraints"
		if spec.IsPerNode(stage) {
			key = "placement: per_node"
		} else if len(stage.GetConstraintLists()) == 0 {
			continue
		}
		if err := s.requireProtocol4(ctx, fmt.Sprintf("stage %q: %s", stage.GetName(), key)); err != nil {
			return err
		}
	}
	return nil
}

func (t *taskTable) addPerNodeStages(ctx context.Context, nodes []*controlstate.Node, pipelines []*controlstate.Pipeline) {
	t.perNode = map[ident.PipelineID][]*furrowv1.PerNodeStatus{}
	for _, pipeline := range pipelines {
		for _, stage := range overview.SummarizeNodeTasks(nodes, pipeline, func(name string) *querypb.Report { return t.reports[name] }) {
			redactNodeTasks(ctx, stage)
			t.perNode[pipeline.ID] = append(t.perNode[pipeline.ID], stage)
		}
	}
}

// redactNodeTasks accepts a nil stage.
func redactNodeTasks(ctx context.Context, stage *furrowv1.PerNodeStatus) {
	for _, task := range stage.GetTasks() {
		task.Reason, task.Health = redactReason(ctx, task.GetReason()), redactHealth(ctx, task.GetHealth())
		task.Watermark = redactWatermark(ctx, task.GetWatermark())
	}
}

// explainPerNodeState is explainStageState for a per-node stage, whose reachable tasks speak for the absent ones. If none
// can, only a removal is refused: after an update, a task whose new code cannot use its state stops, and keeps that.
func (s *server) explainPerNodeState(ctx context.Context, pipeline *controlstate.Pipeline, stageName string, isRemoved bool) (string, error) {
	table, err := s.describeTasks(ctx, []*controlstate.Pipeline{pipeline}, &querypb.Request{Pipeline: uint64(pipeline.ID)})
	if err != nil {
		return "", err
	}
	stageIndex, _ := spec.FindStage(pipeline.Spec, stageName)
	isStateless := false
	for _, report := range platform.ListSortedValues(table.reports) {
		for _, task := range report.GetNodeTasks() {
			switch kind := task.GetKind(); {
			case task.GetStage() != stageName || kind == "":
			case kind != taskstatus.KindStateless:
				return fmt.Sprintf("its task on node %q is %s", task.GetNode(), kind), nil
			case task.GetRevision() >= pipeline.GetCodeRevision(stageIndex):
				isStateless = true
			}
		}
	}
	if isRemoved && !isStateless {
		return "no node has reported that its code is stateless", nil
	}
	return "", nil
}
