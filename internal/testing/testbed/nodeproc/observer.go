package nodeproc

import (
	"time"

	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

const (
	statusInterval = time.Second
	// statusesPerStateSize spaces the measurements of the control state, each of which encodes all of it.
	statusesPerStateSize = 5
)

// observer reads the state of a node on its event loop, and changes nothing. Asking through the API instead would add
// radio traffic that grows with the fleet, and would fail during the faults that are of interest.
type observer struct {
	node        *node.Node
	recorder    workload.Recorder
	statusCount int
	// statuses holds the last recorded status of each node.
	statuses map[string]history.NodeStatusChanged
}

func observeNode(observed *node.Node, recorder workload.Recorder) {
	o := &observer{node: observed, recorder: recorder, statuses: map[string]history.NodeStatusChanged{}}
	observed.Control.Watch(o.recordChange)
	o.recordStatus()
}

func (o *observer) recordChange(change controlstate.Change) {
	if !change.Voters && len(change.Nodes) == 0 {
		return
	}
	state := o.node.Control.State()
	disks := map[string]uint64{}
	for _, voter := range state.Voters() {
		disks[voter.Name] = voter.Disk
	}
	if _, isVoter := disks[o.node.Env.Self.Name]; !isVoter {
		return
	}
	if change.Voters {
		o.recorder.Record(&history.VotersChanged{ConfigEpoch: state.ConfigEpoch(), Disks: disks})
	}
	for _, name := range change.Nodes {
		record, found := state.Node(name)
		if !found || record.Status != controlstate.NodeUp {
			o.recorder.Record(&history.LeaveCommitted{Node: name})
		}
		status := history.NodeStatusChanged{
			Node: name, IsDraining: found && record.Status == controlstate.NodeDraining, IsDegraded: found && record.Status == controlstate.NodeDegraded,
		}
		if o.statuses[name] != status {
			o.statuses[name] = status
			o.recorder.Record(&status)
		}
	}
}

func (o *observer) recordStatus() {
	o.node.Env.Clock.AfterFunc(statusInterval, o.recordStatus)
	state := o.node.Control.State()
	status := history.Status{IsMember: o.node.Control.IsMember()}
	for _, owned := range o.node.Runner.ListStatuses() {
		pipeline, hasPipeline := state.Pipeline(owned.Task.Pipeline())
		if record, hasRecord := state.Task(owned.Task); hasRecord && hasPipeline {
			status.Tasks = append(status.Tasks, history.TaskStatus{
				Task: owned.Task.String(), Pipeline: pipeline.Spec.GetName(), Epoch: owned.Epoch,
				State: string(owned.State), Reason: owned.Reason, Standby: record.Standby,
				IsAssigned: record.Owner == o.node.Env.Self && record.Epoch == owned.Epoch,
			})
		}
	}
	o.statusCount++
	if voters := state.Voters(); len(voters) > 0 && voters[0] == o.node.Env.Self && o.statusCount%statusesPerStateSize == 0 {
		status.StateBytes = state.Encode().SizeVT()
	}
	o.recorder.Record(&status)
}
