package locality

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/locality/localitypb"
	"furrow.example/furrow/internal/platform"
)

const originInterval = 5 * time.Second

type originKey struct {
	pipeline ident.PipelineID
	// cell is "" for the producers that do not know theirs.
	cell string
}

type originCount struct {
	byteCount int
	// intervalCount is the number of consecutive intervals with a publish.
	intervalCount int
}

// originReporter tells the node that chooses a pipeline's home where the producers of this node's gateway are.
//
// A producer that does not know its cell, such as a spool or an HTTP client, is taken to be near its gateway. That does not
// hold if it has followed a route here, or is about to follow one.
type originReporter struct {
	context
	counts map[originKey]*originCount
	alarm  *platform.Alarm
}

func newOriginReporter(shared context) *originReporter {
	r := &originReporter{context: shared, counts: map[originKey]*originCount{}}
	r.alarm = platform.NewAlarm(r.env.Clock, r.finishInterval)
	return r
}

func (r *originReporter) recordPublish(id ident.TaskID, clientCell string, byteCount int) {
	if !r.state.HasGeography() {
		return
	}
	if len(r.state.NodesInCell(clientCell)) == 0 {
		clientCell = ""
	}
	task, found := r.state.Task(id)
	if self := r.env.Self.Name; !found || clientCell == "" && (task.Owner.Name == self || task.Standby == self) {
		return
	}
	key := originKey{id.Pipeline(), clientCell}
	if r.counts[key] == nil {
		r.counts[key] = &originCount{}
		r.alarm.FireWithin(originInterval)
		if clientCell != "" {
			r.sendOrigin(key.pipeline, clientCell, byteCount)
		}
	}
	r.counts[key].byteCount += byteCount
}

func (r *originReporter) finishInterval() {
	own, isMember := r.findOwnRecord()
	for _, key := range slices.SortedFunc(maps.Keys(r.counts), func(a, b originKey) int {
		return cmp.Or(cmp.Compare(a.pipeline, b.pipeline), cmp.Compare(a.cell, b.cell))
	}) {
		count := r.counts[key]
		if count.byteCount == 0 || !isMember {
			delete(r.counts, key)
			continue
		}
		if count.intervalCount++; key.cell != "" || count.intervalCount > 1 {
			r.sendOrigin(key.pipeline, cmp.Or(key.cell, own.GetCell()), count.byteCount)
		}
		count.byteCount = 0
		r.alarm.FireWithin(originInterval)
	}
}

func (r *originReporter) sendOrigin(pipeline ident.PipelineID, cell string, byteCount int) {
	if task := findFirstTask(r.state, pipeline); task != nil {
		origin := &localitypb.Origin{Pipeline: uint64(pipeline), Cell: cell, ByteCount: uint64(byteCount)}
		r.env.Network.Send(task.Owner.Name, platform.ServiceLocality, platform.ClassData, &localitypb.Envelope{Message: &localitypb.Envelope_Origin{Origin: origin}})
	}
}

// findFirstTask returns the task whose owner chooses the home of a pipeline, or nil. That is normally the gateway of its producers.
func findFirstTask(state *controlstate.State, pipeline ident.PipelineID) *controlstate.Task {
	for _, task := range state.TasksOfPipeline(pipeline) {
		if state.IsLive(task.Owner) {
			return task
		}
	}
	return nil
}
