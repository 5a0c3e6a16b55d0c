package overview

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	maxNewOwnerCount  = 3
	maxNamedTaskCount = 10
)

// event is one entry of the timeline. For a failure, member is the incarnation that stopped.
type event struct {
	id     uint64
	time   time.Duration
	kind   string
	member ident.Member
	tasks  []*affectedTask
	// detectionTime is how long the node had been silent at time, or zero until a new owner has reported that.
	detectionTime time.Duration
	// quorumLoss, if not nil, is the subject of kindDetached, or a time just before the event in which the outage may have begun.
	quorumLoss *quorumLoss
	// uptime is that of this node at time.
	uptime time.Duration
}

// affectedTask is a task that an event has taken from its owner.
type affectedTask struct {
	id ident.TaskID
	// newOwner is empty while the task is stranded. epoch is 0 if the task stayed with an owner that returned.
	newOwner string
	epoch    uint64
	// waitTime lasts from the event until the assignment.
	waitTime time.Duration
	// recoveryTime lasts from the assignment until the task runs. It is valid if isMeasured.
	recoveryTime time.Duration
	isMeasured   bool
}

func (e *event) isFailure() bool {
	return e.kind == kindFailed || e.kind == kindRestarted || e.kind == kindLeft || e.kind == kindStopped
}

func (e *event) addStrandedTasks(state *controlstate.State) {
	for _, task := range state.TasksOwnedBy(e.member.Name) {
		if task.Owner == e.member {
			e.tasks = append(e.tasks, &affectedTask{id: task.ID})
		}
	}
}

// recordMove takes the record that assigns a task to its new owner.
func (e *event) recordMove(task *controlstate.Task, now time.Duration) {
	moved := &affectedTask{id: task.ID, newOwner: task.Owner.Name, epoch: task.Epoch}
	if e.isFailure() {
		moved.waitTime = now - e.time
	}
	e.tasks = append(slices.DeleteFunc(e.tasks, func(other *affectedTask) bool { return other.id == task.ID }), moved)
}

// recordReturn ends the outage of the stranded tasks, whose owner has joined again without a restart.
func (e *event) recordReturn(now time.Duration) {
	for _, task := range e.tasks {
		if task.newOwner == "" {
			task.newOwner, task.waitTime, task.isMeasured = e.member.Name, now-e.time, true
		}
	}
}

func (e *event) collectMeasurements(samples *sampler) {
	for _, task := range e.tasks {
		if status := samples.tasks[task.id].status; task.epoch > 0 && status.GetEpoch() == task.epoch {
			task.recoveryTime, task.isMeasured = time.Duration(status.GetRecoveryMs())*time.Millisecond, status.GetRecoveryMs() > 0
			if detectionMs := status.GetDetectionMs(); detectionMs > 0 && e.isFailure() {
				e.detectionTime = max(e.detectionTime, time.Duration(detectionMs)*time.Millisecond-task.waitTime)
			}
		}
	}
}

func (e *event) describeEvent(state *controlstate.State, now time.Duration) *furrowv1.Event {
	description := &furrowv1.Event{Id: e.id, AgeMs: uint64((now - e.time).Milliseconds()), Kind: e.kind, Node: e.member.Name}
	var newOwners []string
	var recoveryTime, lastEndTime time.Duration
	isMeasured := true
	for _, task := range e.tasks {
		switch _, exists := state.Task(task.id); {
		case task.newOwner != "":
			description.MovedTaskCount++
			description.MovedTasks = appendTaskName(description.GetMovedTasks(), state, task.id)
			if !slices.Contains(newOwners, task.newOwner) {
				newOwners = append(newOwners, task.newOwner)
			}
			recoveryTime, lastEndTime = max(recoveryTime, task.recoveryTime), max(lastEndTime, task.waitTime+task.recoveryTime)
			isMeasured = isMeasured && task.isMeasured
		case exists:
			description.StrandedTaskCount++
			description.StrandedTasks = appendTaskName(description.GetStrandedTasks(), state, task.id)
			lastEndTime = now - e.time
		}
	}
	description.NewOwners, description.HasMoreOwners = newOwners[:min(len(newOwners), maxNewOwnerCount)], len(newOwners) > maxNewOwnerCount
	if isMeasured && description.GetMovedTaskCount() > 0 {
		description.RecoveryMs = new(uint64(recoveryTime.Milliseconds()))
	}
	if outage := e.detectionTime + lastEndTime; outage >= time.Millisecond {
		description.OutageMs = new(uint64(outage.Milliseconds()))
		mayBeginEarlier := e.isFailure() && (e.detectionTime == 0 || e.quorumLoss != nil || e.uptime-e.detectionTime < unobservedLossTime)
		description.IsOutagePartial = !isMeasured || description.GetStrandedTaskCount() > 0 || mayBeginEarlier
	}
	if e.quorumLoss != nil && (e.isFailure() || e.kind == kindDetached) {
		description.QuorumLoss = e.quorumLoss.describeLoss()
	}
	return description
}

// describeTasks returns the tasks that still exist, sorted by name.
func (e *event) describeTasks(state *controlstate.State) (tasks []*furrowv1.EventTask) {
	for _, task := range e.tasks {
		for _, name := range appendTaskName(nil, state, task.id) {
			description := &furrowv1.EventTask{Name: name, NewOwner: task.newOwner}
			if task.isMeasured {
				description.OutageMs = new(uint64((e.detectionTime + task.waitTime + task.recoveryTime).Milliseconds()))
			}
			tasks = append(tasks, description)
		}
	}
	slices.SortFunc(tasks, func(a, b *furrowv1.EventTask) int { return strings.Compare(a.GetName(), b.GetName()) })
	return tasks
}

// appendTaskName adds nothing for a deleted task, or beyond maxNamedTaskCount.
func appendTaskName(names []string, state *controlstate.State, id ident.TaskID) []string {
	if _, exists := state.Task(id); !exists || len(names) == maxNamedTaskCount {
		return names
	}
	pipeline, _ := state.Pipeline(id.Pipeline())
	return append(names, fmt.Sprintf("%s/%s/%d", pipeline.Spec.GetName(), pipeline.Spec.GetStages()[id.StageIndex()].GetName(), id.Partition()))
}
