package supervisor

import (
	"cmp"
	"fmt"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

// No code can run a stage in which one partition has keyed state and another has a snapshot. So after an update between keyed
// and stateful code, the partitions without state stop too.

const statelessKind = steplogpb.CodeKind_CODE_KIND_STATELESS

// checkKeyedState halts the task and reports false if it has keyed state that its code would ignore.
func (r *Running) checkKeyedState() bool {
	if r.instance.Traits.IsKeyed || r.CountKeyedBytes() <= 0 || r.Env.IsForwarding() {
		return true
	}
	r.revisions.StatelessRevision, r.revisions.StatefulRevision = 0, 0 // Moved entries can arrive after the code has started.
	r.HaltTask(taskstatus.DescribeUnusedKeyedState(r.instance.Revision))
	return false
}

// checkCodeKind logs the kind of the instance's code, or halts the task and reports false.
func (r *Running) checkCodeKind() bool {
	logged, current := cmp.Or(r.Appender.State().GetCodeKind(), statelessKind), r.machine.GetKind()
	isPartitioned := r.Env.GetStage().Parallelism > 1
	switch {
	case logged == current || logged == statelessKind && !isPartitioned || r.Env.IsForwarding() || r.Router.AwaitsMovedState():
	case logged != statelessKind && current != statelessKind && isPartitioned:
		r.revisions.KeyedRevision, r.revisions.StatefulRevision = 0, 0
		r.HaltTask(taskstatus.NewCondition(taskstatus.Failed, fmt.Sprintf("revision %d changes the stage between keyed and stateful code, and its other partitions may "+
			"have state; revert the code to resume, and give the stage another name to run without that state", r.instance.Revision)))
		return false
	case r.Log.HasCheckpointCapacity():
		r.Appender.Append(&steplogpb.Record{CodeKind: current})
	}
	return true
}

// recordCodeKind requires that the code of revision has reached the end of the log, or waits for an undone change of stages.
func (r *Running) recordCodeKind(revision uint64, isKeyed, isStateless bool) {
	switch {
	case isKeyed:
		r.revisions.KeyedRevision = revision
	case isStateless:
		r.revisions.StatelessRevision = revision
	default:
		r.revisions.StatefulRevision = revision
	}
}

// DiscardState ends the instance before an import, whose state may be of the other kind.
func (r *Running) DiscardState() {
	r.RestartInstance()
	r.revisions.KeyedRevision, r.revisions.StatefulRevision = 0, 0
}
