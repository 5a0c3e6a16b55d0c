package runner

import (
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/retention"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

const (
	// largeStateBytes is the state whose log, about four times as large, takes over a second to copy at 20 Mbit/s.
	largeStateBytes        = 1 << 20
	recoveryReportInterval = time.Second
	// recoveryReportTimeout is long, because each new proposal adds a command to the backlog of a lagging control plane.
	recoveryReportTimeout = 5 * time.Minute
)

// recoveryReporter keeps the controlstate.Recovery of this node's tasks current. Only a task with large state causes
// more than one command in its life.
type recoveryReporter struct {
	control     Control
	listTasks   func() []*ownedTask
	alarm       *platform.Alarm
	isProposing bool
}

func newRecoveryReporter(clock platform.Clock, control Control, listTasks func() []*ownedTask) *recoveryReporter {
	r := &recoveryReporter{control: control, listTasks: listTasks}
	r.alarm = platform.NewAlarm(clock, r.proposeChanges)
	return r
}

func (r *recoveryReporter) scheduleReport() { r.alarm.FireWithin(recoveryReportInterval) }

func (r *recoveryReporter) proposeChanges() {
	state := r.control.State()
	var operations []controlstate.Operation
	for _, task := range r.listTasks() {
		r.scheduleReport()
		record, found := state.Task(task.ID)
		if running, isRunning := task.phase.(*runningTask); found && isRunning && task.IsLogOpen {
			operations = append(operations, running.listReports(record)...)
		}
	}
	if len(operations) > 0 && !r.isProposing {
		r.isProposing = true
		r.control.Propose(0, operations, recoveryReportTimeout, func([]error, error) { r.isProposing = false })
	}
}

// listReports returns the operations that correct what the control state says about the task of record.
func (t *runningTask) listReports(record *controlstate.Task) (operations []controlstate.Operation) {
	if t.Control.State().HasProtocol4() && t.appender.State().Output(steplog.DeadLetterEdge).Sequence > 0 && !t.Graph.HasDeadLetters(t.ID.StageIndex()) {
		operations = append(operations, controlstate.ReportDeadLetters{Task: t.ID})
	}
	if report := t.describeRecovery(record.GetRecovery()); !report.Equal(record.GetRecovery()) {
		operations = append(operations, controlstate.SetRecovery{Task: t.ID, Epoch: t.Epoch, Recovery: report})
	}
	return operations
}

// describeRecovery keeps each flag of recorded until the state has shrunk to half of its threshold.
func (t *runningTask) describeRecovery(recorded controlstate.Recovery) controlstate.Recovery {
	addHysteresis := func(byteCount int64, isSet bool) int64 {
		if isSet {
			return 2 * byteCount
		}
		return byteCount
	}
	snapshotBytes := t.retention.GetCheckpointBytes()
	replaysSteps := recorded.NeedsHotStandby
	if traits, isReady := t.code.IsInstanceReady(); isReady {
		replaysSteps = !traits.IsStateless && !t.GetStage().CheckpointEveryStep
	}
	report := controlstate.Recovery{
		NeedsHotStandby: replaysSteps && retention.NeedsHotStandby(addHysteresis(snapshotBytes, recorded.NeedsHotStandby)),
		HasLargeState:   addHysteresis(snapshotBytes+t.keyed.CountLiveBytes(), recorded.HasLargeState) >= largeStateBytes,
	}
	if report.HasLargeState {
		report.CompleteReplicas, report.FormerReplicas = t.log.ListHolders()
	}
	return report
}
