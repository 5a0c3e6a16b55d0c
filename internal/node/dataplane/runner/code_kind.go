package runner

import (
	"cmp"
	"fmt"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// No code can run a stage in which one partition has keyed state and another has a snapshot. So after an update between keyed
// and stateful code, the partitions without state stop too.

// These are parts of the reason of a task that has stopped because its code cannot use its state.
const (
	KeyedStateReason    = "but the task has keyed state"
	SnapshotStateReason = "but the task has state from earlier code"
)

const statelessKind = steplogpb.CodeKind_CODE_KIND_STATELESS

func getCodeKind(traits executor.Traits) steplogpb.CodeKind {
	switch {
	case traits.IsKeyed:
		return steplogpb.CodeKind_CODE_KIND_KEYED
	case traits.IsStateless:
		return statelessKind
	}
	return steplogpb.CodeKind_CODE_KIND_STATEFUL
}

// checkCodeKind logs the kind of the instance's code, or halts the task and reports false.
func (p *processor) checkCodeKind() bool {
	task := p.task
	logged, current := cmp.Or(task.writer.State().GetCodeKind(), statelessKind), getCodeKind(p.instance.traits)
	isPartitioned := task.getStage().Parallelism > 1
	switch {
	case logged == current || logged == statelessKind && !isPartitioned || task.router.isForwarding() || task.router.awaitsMovedState():
	case logged != statelessKind && current != statelessKind && isPartitioned:
		task.supervisor.keyedRevision, task.supervisor.statefulRevision = 0, 0
		task.supervisor.haltTask(StateFailed, fmt.Sprintf("revision %d changes the stage between keyed and stateful code, and its other partitions may "+
			"have state; revert the code to resume, and give the stage another name to run without that state", p.instance.revision))
		return false
	case task.log.HasCheckpointCapacity():
		task.writer.Append(&steplogpb.Record{CodeKind: current})
	}
	return true
}
