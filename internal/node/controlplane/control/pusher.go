package control

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	minPushInterval = 50 * time.Millisecond
	// maxPushInterval ends the doubling intervals. By then the tree has delivered the records, or the owner is gone.
	maxPushInterval = 2 * time.Second
)

// pusher takes the tree off the failover path: the voter that coordinated an Assign sends the new task record straight
// to its owner, whose view shows it as an overlay until the entry arrives. The first assignment of a task whose
// pipeline the owner has not seen yet waits for the tree.
type pusher struct {
	local
	resendTimers map[uint64]platform.Timer
}

func newPusher(shared local) *pusher {
	return &pusher{local: shared, resendTimers: map[uint64]platform.Timer{}}
}

// pushAssignments sends one message to each node that operations have made an owner.
func (p *pusher) pushAssignments(operations []controlstate.Operation) {
	tasksByOwner := map[string][]*controlstate.Task{}
	for _, operation := range operations {
		assign, isAssign := operation.(controlstate.Assign)
		if !isAssign || assign.Owner.IsZero() || assign.Owner.Name == p.env.Self.Name {
			continue
		}
		if task, found := p.state.Task(assign.Task); found && task.Owner == assign.Owner {
			tasksByOwner[task.Owner.Name] = append(tasksByOwner[task.Owner.Name], task)
			if assign.Epoch == 0 {
				tasksByOwner[task.Owner.Name] = append(tasksByOwner[task.Owner.Name], p.listConsumers(task)...)
			}
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(tasksByOwner)) {
		push := &controlpb.Push{
			Id: p.env.Random.Uint64(), Generation: p.state.Generation(), Tasks: controlstate.EncodeTasks(tasksByOwner[owner]),
		}
		p.sendPush(owner, push)
		p.scheduleResend(owner, push, platform.ComputeTimeout(p.env.Network, owner, 2, minPushInterval))
	}
}

// listConsumers returns the records that the first owner of task needs to choose its followers. Without them it would take a
// substitute for its consumer's owner, and replace that when the tree delivers the same command.
func (p *pusher) listConsumers(task *controlstate.Task) (records []*controlstate.Task) {
	consumers := p.state.DownstreamTasks(task.ID)
	if len(consumers) > 0 {
		if record, found := p.state.Task(consumers[task.ID.Partition()%len(consumers)]); found {
			records = append(records, record)
		}
	}
	return records
}

func (p *pusher) sendPush(owner string, push *controlpb.Push) {
	p.sendUrgent(owner, &controlpb.Envelope{Body: &controlpb.Envelope_Push{Push: push}})
}

func (p *pusher) scheduleResend(owner string, push *controlpb.Push, interval time.Duration) {
	delete(p.resendTimers, push.Id)
	if interval > maxPushInterval {
		return
	}
	p.resendTimers[push.Id] = p.env.Clock.AfterFunc(interval, func() {
		if !platform.IsRepetitionRedundant(p.env.Network, owner, interval) {
			p.sendPush(owner, push)
		}
		p.scheduleResend(owner, push, 2*interval)
	})
}

func (p *pusher) handlePush(from string, push *controlpb.Push) {
	tasks, err := controlstate.DecodeTasks(push.GetTasks())
	if err != nil {
		p.env.Logger.Warn("malformed task records", "from", from, "error", err)
		return
	}
	// Record versions of different generations are not comparable.
	if push.GetGeneration() != p.state.Generation() {
		return
	}
	for _, task := range tasks {
		p.state.Overlay(task)
	}
	reply := &controlpb.PushReply{Id: push.GetId()}
	p.sendUrgent(from, &controlpb.Envelope{Body: &controlpb.Envelope_PushReply{PushReply: reply}})
}

func (p *pusher) handlePushReply(reply *controlpb.PushReply) {
	if timer, found := p.resendTimers[reply.GetId()]; found {
		timer.Stop()
		delete(p.resendTimers, reply.GetId())
	}
}
