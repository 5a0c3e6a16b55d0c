package locality

import (
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/locality/localitypb"
	"furrow.example/furrow/internal/platform"
)

const (
	// homeInterval is how long the origins of a pipeline are summed before they can change its home. A change moves every task.
	homeInterval = 20 * time.Second
	// A new home must shorten the producers' mean round trip to less than maxHomeCostRatio of the present one. Pipelines
	// with producers all over the fleet therefore stay where they are, instead of gathering in the central cell.
	maxHomeCostRatio = 0.6
)

// homeChooser chooses the homes of the pipelines whose first task this node owns.
type homeChooser struct {
	context
	alarm   *platform.Alarm
	periods map[ident.PipelineID]*originPeriod
}

// originPeriod holds the published bytes of each cell since startTime.
type originPeriod struct {
	startTime  time.Duration
	byteCounts map[string]float64
}

func newHomeChooser(shared context) *homeChooser {
	h := &homeChooser{context: shared, periods: map[ident.PipelineID]*originPeriod{}}
	h.alarm = platform.NewAlarm(h.env.Clock, h.reviewHomes)
	h.alarm.Reset(originInterval)
	return h
}

func (h *homeChooser) getPeriod(id ident.PipelineID) *originPeriod {
	if h.periods[id] == nil {
		h.periods[id] = &originPeriod{startTime: h.env.Clock.Now(), byteCounts: map[string]float64{}}
	}
	return h.periods[id]
}

// handleOrigin gives a pipeline its first home at once, because its moves are cheapest before its logs have grown.
func (h *homeChooser) handleOrigin(origin *localitypb.Origin) {
	id := ident.PipelineID(origin.GetPipeline())
	if pipeline, found := h.state.Pipeline(id); found && h.state.HasGeography() {
		h.getPeriod(id).byteCounts[origin.GetCell()] += float64(origin.GetByteCount())
		if pipeline.Home == "" {
			h.propose(controlstate.SetHome{ID: id, Cell: origin.GetCell()})
		}
	}
}

func (h *homeChooser) reviewHomes() {
	h.alarm.Reset(originInterval)
	own, isMember := h.findOwnRecord()
	if !isMember || !h.state.HasGeography() {
		clear(h.periods)
		return
	}
	periods := map[ident.PipelineID]*originPeriod{}
	var operations []controlstate.Operation
	for _, task := range h.state.TasksOwnedBy(own.Member.Name) {
		id := task.ID.Pipeline()
		if findFirstTask(h.state, id) != task {
			continue
		}
		period := h.getPeriod(id)
		if h.env.Clock.Now()-period.startTime < homeInterval {
			periods[id] = period
			continue
		}
		home, hasHome := h.state.FindHome(id)
		if !hasHome && len(period.byteCounts) == 0 && task.KiBPerSecond > 0 {
			period.byteCounts[own.GetCell()] = 1 // Its tasks gain from sharing any cell.
		}
		if chosen := chooseHome(h.state, home, period.byteCounts); chosen != home {
			operations = append(operations, controlstate.SetHome{ID: id, Cell: chosen})
		}
	}
	h.periods = periods
	h.propose(operations...)
}

// chooseHome returns the cell that is nearest to the published bytes, or current, which may be "", if that is near enough.
func chooseHome(state *controlstate.State, current string, byteCounts map[string]float64) string {
	origins := slices.Sorted(maps.Keys(byteCounts))
	computeCost := func(home string) (cost float64) {
		for _, origin := range origins {
			cost += byteCounts[origin] * (0.5 + float64(state.CountHops(origin, home)))
		}
		return cost
	}
	best := ""
	for _, cell := range origins {
		if len(state.NodesInCell(cell)) > 0 && (best == "" || computeCost(cell) < computeCost(best)) {
			best = cell
		}
	}
	if best == "" || current != "" && computeCost(best) >= maxHomeCostRatio*computeCost(current) {
		return current
	}
	return best
}
