package rescale

import (
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/repartition"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/task"
)

// A task of a rescaled stage runs no code. It sends its successors its entries, then its timers, then a marker, and then
// its inputs. A successor runs no step before it has the markers of all its predecessors. A record that sends state also removes it.

// HasMovableState reports whether a rescaled task has entries or timers left to send.
func HasMovableState(state *steplog.State) bool {
	return state.KeyedStartIndex() != 0 || state.HasTimers()
}

// DivideState returns one control message for each successor that receives a part of state.
func (r *Router) DivideState(state *steplogpb.MovedState) (outputs []*steplogpb.Output) {
	successor := r.readers[0]
	move := repartition.Move{SourcePartition: r.Env.ID.Partition(), SourceParallelism: int(r.Env.GetStage().Parallelism), TargetParallelism: successor.parallelism}
	parts := map[steplog.Edge]*steplogpb.MovedState{}
	getPart := func(partition int) *steplogpb.MovedState {
		edge := steplog.EdgeTo(ident.NewTaskID(r.Env.ID.Pipeline(), successor.index, partition))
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
		key, name := steplog.DecodeTimerName(timer.Name)
		partition := move.MapTimerName(name)
		if steplog.IsKeyedTimer(timer.Name) {
			partition, key = move.MapKey(key)
			name = steplog.EncodeTimerName(key, name)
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

// ForwardMessage returns the output that leaves message to a successor, with its id.
func (r *Router) ForwardMessage(message task.Message) *steplogpb.Output {
	forwarded := &steplogpb.Forwarded{Id: message.ID, Stage: message.Stage, Payload: message.Payload}
	output := newControlOutput(&steplogpb.Control{Kind: &steplogpb.Control_Forwarded{Forwarded: forwarded}})
	output.Key = []byte(message.Key)
	r.VisitEdges("", message.Key, func(edge steplog.Edge) { output.Routes = []*steplogpb.Route{{Edge: uint32(edge)}} })
	return output
}
