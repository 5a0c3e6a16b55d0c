package runner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/repartition"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// A task of a rescaled stage runs no code. It sends its successors its entries, then its timers, then a marker, and then
// its inputs. A successor runs no step before it has the markers of all its predecessors. A record that sends state also removes it.

const (
	// handoverScanBytes is how much of the log is searched for the entries of one record.
	handoverScanBytes = 256 << 10
	// handoverTimerCount is the number of timers in one record.
	handoverTimerCount = 256
)

// handover is the progress of one processor in sending the state of its task.
type handover struct {
	// scanEndIndex, if not 0, is a record that follows all entries.
	scanEndIndex uint64
	// timers holds those that have yet to be sent.
	timers []*steplogpb.Timer
	// timerCount counts those that have been sent.
	timerCount int
}

// codelessInstance is the instance of a task that only forwards. No method but Close is called.
type codelessInstance struct{ executor.Instance }

func (codelessInstance) Close() {}

func hasMovableState(state *steplog.State) bool {
	return state.KeyedStartIndex() != 0 || state.HasTimers()
}

// moveState sends the next part of the task's state.
func (p *processor) moveState() {
	switch task := p.task; {
	case task.compactor.isReading: // Its copies must precede scanEndIndex.
	case task.writer.State().KeyedStartIndex() != 0:
		p.moveEntries()
	default:
		p.moveTimers()
	}
}

func (p *processor) moveEntries() {
	task := p.task
	if p.handover.scanEndIndex == 0 {
		p.handover.scanEndIndex = task.writer.Append(&steplogpb.Record{}).Index
	}
	p.isBusy, p.callStartTime = true, task.env.Clock.Now()
	keyedstate.ReadRecords(task.keyed, task.writer.State().KeyedStartIndex(), handoverScanBytes, func(records []steplog.Record, err error) {
		if task.supervisor.processor != p {
			return
		}
		if p.isBusy = false; err != nil {
			task.reportDataLoss(err)
			return
		}
		live, nextIndex := task.keyed.ListLiveWrites(records), records[len(records)-1].LastIndex+1
		if task.keyed.IsDamaged() {
			return
		}
		step := &steplogpb.Step{Outputs: p.divideState(&steplogpb.MovedState{Entries: live})}
		p.appendWhenAdmitted([]*pendingStep{{step: step}}, 0, func() {
			isLast := nextIndex >= p.handover.scanEndIndex
			record := &steplogpb.Record{Step: step, KeyedStartIndex: nextIndex, ClearsKeyedState: isLast}
			if len(live) > 0 {
				record.CodeKind = steplogpb.CodeKind_CODE_KIND_KEYED
			}
			task.writer.Append(record)
			if isLast {
				task.keyed.Close()
				task.logEvent("entries handed over")
			}
		})
	})
}

func (p *processor) moveTimers() {
	if len(p.handover.timers) == 0 {
		p.task.writer.Append(p.task.timerClock.addElapsedTime(&steplogpb.Record{}))
		p.handover.timers = sortByDeadline(p.task.writer.State().ListTimers())
	}
	count := min(len(p.handover.timers), handoverTimerCount)
	step, moved := &steplogpb.Step{}, &steplogpb.MovedState{}
	for _, timer := range p.handover.timers[:count] {
		p.handover.timerCount++
		step.TimerChanges = append(step.TimerChanges, &steplogpb.TimerChange{Name: timer.Name, IsCanceled: true})
		moved.Timers = append(moved.Timers, &steplogpb.TimerChange{
			Name: timer.Name, MessageId: newTimerMessage(p.task.id, timer).ID, DelayNanoseconds: computeMovedDelay(getRemainingTime(timer), p.handover.timerCount),
		})
	}
	p.handover.timers, step.Outputs = p.handover.timers[count:], p.divideState(moved)
	p.appendWithoutCode(&pendingStep{step: step})
}

// divideState returns one control message for each successor that receives a part of state.
func (p *processor) divideState(state *steplogpb.MovedState) (outputs []*steplogpb.Output) {
	task, successor := p.task, p.task.router.readers[0]
	move := repartition.Move{SourcePartition: task.id.Partition(), SourceParallelism: int(task.getStage().Parallelism), TargetParallelism: successor.parallelism}
	parts := map[steplog.Edge]*steplogpb.MovedState{}
	getPart := func(partition int) *steplogpb.MovedState {
		edge := steplog.EdgeTo(ident.NewTaskID(task.id.Pipeline(), successor.index, partition))
		if parts[edge] == nil {
			parts[edge] = &steplogpb.MovedState{}
		}
		return parts[edge]
	}
	for _, entry := range state.Entries {
		partition, key := move.MapKey(string(entry.Key))
		part := getPart(partition)
		part.Entries = append(part.Entries, &steplogpb.KeyedWrite{Key: []byte(key), Name: entry.Name, Value: entry.Value})
	}
	for _, timer := range state.Timers {
		key, name := decodeTimerName(timer.Name)
		partition := move.MapTimerName(name)
		if isKeyedTimer(timer.Name) {
			partition, key = move.MapKey(key)
			name = encodeTimerName(key, name)
		}
		part := getPart(partition)
		part.Timers = append(part.Timers, &steplogpb.TimerChange{Name: name, MessageId: timer.MessageId, DelayNanoseconds: timer.DelayNanoseconds})
	}
	for _, edge := range slices.Sorted(maps.Keys(parts)) {
		output := newControlOutput(&steplogpb.Control{Kind: &steplogpb.Control_State{State: parts[edge]}})
		output.Routes = []*steplogpb.Route{{Edge: uint32(edge)}}
		outputs = append(outputs, output)
	}
	return outputs
}

// forwardBatch leaves inputs to the successors, with their ids.
func (p *processor) forwardBatch(batch []*pendingStep) {
	for _, pending := range batch {
		forwarded := &steplogpb.Forwarded{Id: pending.message.ID, Stage: pending.message.Stage, Payload: pending.message.Payload}
		output := newControlOutput(&steplogpb.Control{Kind: &steplogpb.Control_Forwarded{Forwarded: forwarded}})
		output.Key, pending.step.Outputs = []byte(pending.message.Key), []*steplogpb.Output{output}
		p.task.router.visitEdges("", pending.message.Key, func(edge steplog.Edge) { output.Routes = []*steplogpb.Route{{Edge: uint32(edge)}} })
	}
	p.appendWithoutCode(batch...)
}

// consumeControl logs the effect of an end marker, or of moved state.
func (p *processor) consumeControl(pending *pendingStep) {
	pending.step.HasControlInput = true
	switch state := pending.control.GetState(); {
	case pending.control.GetEndVersion() != 0:
		pending.step.GetUpstream().EndVersion = pending.control.GetEndVersion()
		isRepeated := p.task.writer.State().GetEndVersion(ident.TaskID(pending.step.GetUpstream().Task)) != 0
		if kind := pending.control.GetCodeKind(); kind == steplogpb.CodeKind_CODE_KIND_KEYED && kind != p.task.writer.State().GetCodeKind() && !isRepeated {
			p.task.writer.Append(&steplogpb.Record{CodeKind: kind})
		}
	case state == nil:
		p.task.reportDataLoss(errcode.New(errcode.DataUnavailable, "control message %s cannot be decoded", pending.message.ID))
		return
	case p.task.router.isForwarding():
		pending.step.Outputs = p.divideState(state)
	default:
		p.task.writer.State().RenameDuplicateTimers(state.Timers)
		pending.writes, pending.step.TimerChanges = state.Entries, state.Timers
		p.task.logEvent("moved state received")
	}
	p.appendWithoutCode(pending)
}

func (p *processor) appendWithoutCode(batch ...*pendingStep) {
	p.appendWhenAdmitted(batch, 0, func() {
		p.appendBatch(batch, 0)
		if batch[0].control.GetEndVersion() != 0 {
			p.task.logEvent("input ended")
			p.task.router.selectInputs()
		}
	})
}

// getRemainingTime is negative for an overdue timer.
func getRemainingTime(timer *steplogpb.Timer) time.Duration {
	return time.Duration(max(0, timer.DelayNanoseconds) - timer.ElapsedNanoseconds)
}

func sortByDeadline(timers []*steplogpb.Timer) []*steplogpb.Timer {
	return slices.SortedStableFunc(slices.Values(timers), func(a, b *steplogpb.Timer) int {
		return cmp.Or(cmp.Compare(getRemainingTime(a), getRemainingTime(b)), cmp.Compare(a.Index, b.Index))
	})
}

// computeMovedDelay returns the nanoseconds for the timer at index in a transfer. They keep overdue timers in that order.
func computeMovedDelay(remaining time.Duration, index int) int64 {
	return int64(min(max(0, remaining), maxTimerDelay)) + int64(index)
}
