package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/placement"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestRestartedOvercommittedNodeRunsTheTasksThatFit(t *testing.T) {
	t.Parallel()
	state, node := controlstate.NewState(), controlstate.Node{Member: ident.Member{Name: "n0", Incarnation: 1}, CPU: 4}
	definition := &furrowv1.PipelineSpec{Name: "p", Stages: []*furrowv1.StageSpec{{Name: "a", Parallelism: 4, Cpu: 2}}}
	state.Apply(controlstate.Join{Node: node}, controlstate.CreatePipeline{ID: 1, Spec: definition})
	for _, task := range state.TasksOfPipeline(1)[1:] { // The unplaced first task must not take their capacity.
		state.Apply(controlstate.Assign{Task: task.ID, Owner: node.Member})
	}
	node.Member.Incarnation++
	state.Apply(controlstate.Join{Node: node})

	p := newPlan(state, func(string) placement.Condition { return placement.Stable }, func(*controlstate.Task) bool { return false })
	p.reviewPipelines(1)
	var partitions []int
	for _, planned := range p.computeSteps() {
		if assign, isAssign := planned.operation.(controlstate.Assign); isAssign && assign.Owner == node.Member {
			partitions = append(partitions, assign.Task.Partition())
		}
	}
	require.Equal(t, []int{1, 2}, partitions)
}
