package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/node/dataplane/runner"
	"furrow.example/furrow/internal/testing/testbed/measure"
)

// maxStatusAge is the age above which a node's report no longer shows its state.
const maxStatusAge = 3 * time.Second

// isCurrent reports whether the present process of n made a report at reportedAt, and did so recently.
func (f *fleet) isCurrent(n *node, reportedAt time.Duration) bool {
	return n != nil && !n.isSilent() && reportedAt > max(n.returnedAt, f.now()-maxStatusAge)
}

func (f *fleet) hasTaskState(task *measure.Task, state string) bool {
	return task.Status.State == state && f.isCurrent(f.byName[task.Reporter], task.ReportedAt)
}

func (f *fleet) isTaskRunning(task *measure.Task) bool {
	return f.hasTaskState(task, runner.StateRunning)
}

func (f *fleet) listStoppedTasks() (stopped []*checker.TaskStopped) {
	for _, id := range f.tasks.ListMatching(func(task *measure.Task) bool { return !f.isTaskRunning(task) }) {
		task := f.tasks.Get(id)
		detail := fmt.Sprintf("%s: owner %q, epoch %d, last state %q %s",
			f.plan.Topology.FormatEndpoint(id), task.Owner, task.Epoch, task.Status.State, task.Status.Reason)
		stopped = append(stopped, &checker.TaskStopped{Task: id, Detail: detail, IsDataUnavailable: f.hasTaskState(task, runner.StateDataUnavailable)})
	}
	return stopped
}

// findDestroyedQuorum returns nil if a majority of the voters have intact disks and return.
func (f *fleet) findDestroyedQuorum() *checker.QuorumDestroyed {
	lost := slices.DeleteFunc(slices.Sorted(maps.Keys(f.voters.Disks)), func(name string) bool {
		voter := f.byName[name]
		return f.isVoter(voter) && !voter.isRetired && voter.alteredInConfig != f.voters.ConfigEpoch
	})
	if 2*len(lost) < len(f.voters.Disks) {
		return nil
	}
	return &checker.QuorumDestroyed{Nodes: lost}
}

// findControlStall returns nil if every node is a member and a submission has been accepted since faultsEnd, or if the
// quorum is destroyed.
func (p *prober) findControlStall(faultsEnd time.Duration) *checker.ControlStalled {
	absent := p.listNodes(func(n *node) bool { return !p.isCurrent(n, n.wasMemberAt) })
	switch {
	case p.findDestroyedQuorum() != nil:
		return nil
	case p.acceptedAt < faultsEnd:
		return &checker.ControlStalled{Detail: "no submission was accepted after the end of the faults"}
	case len(absent) > 0:
		return &checker.ControlStalled{Detail: fmt.Sprintf("%d nodes were not members at the end, such as %s", len(absent), absent[0].name)}
	}
	return nil
}
