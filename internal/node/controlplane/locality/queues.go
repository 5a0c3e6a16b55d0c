package locality

import (
	"slices"
	"time"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// fullQueueDelay, in both directions together, exceeds the queues that bursts cause on a hop with spare airtime.
	fullQueueDelay = 20 * time.Millisecond
	// A hop becomes full when most of the last queueSampleCount answers are late, and stays so until none is. The transport drains a queue
	// from time to time.
	queueSampleCount = 5
)

// queueSamples holds by how much the last answers from one cell exceeded its surveyed round trip, newest first.
type queueSamples [queueSampleCount]time.Duration

func (q queueSamples) addSample(delay time.Duration) queueSamples {
	copy(q[1:], q[:])
	q[0] = delay
	return q
}

// getStandingDelay returns the delay that each of the last count answers has had.
func (q queueSamples) getStandingDelay(count int) time.Duration { return slices.Min(q[:count]) }

// isFull takes the delay that other hops of the path explain, and the previous result.
func (q queueSamples) isFull(explainedDelay time.Duration, wasFull bool) bool {
	if wasFull {
		return slices.Max(q[:])-explainedDelay >= fullQueueDelay
	}
	slices.Sort(q[:])
	return q[queueSampleCount/2]-explainedDelay >= fullQueueDelay
}

// queueMeter measures the queues of this node's cell. On a surveyor it also measures the backhaul links, and keeps the CellReport.
type queueMeter struct {
	context
	samples map[string]queueSamples
	// turn selects the reference of each linked cell.
	turn int
}

func (m *queueMeter) recordRoundTrip(ownCell, cell string, roundTrip time.Duration) {
	if surveyed, found := m.state.FindRoundTrip(ownCell, cell); found {
		m.samples[cell] = m.samples[cell].addSample(roundTrip - surveyed)
	}
}

// reviewHops reports what the last answers show, and pings each linked cell again.
func (m *queueMeter) reviewHops(ownCell string) {
	survey, found := m.state.Survey(ownCell)
	if !found {
		return
	}
	recorded, own := m.state.CellReport(ownCell), m.samples[ownCell]
	report := controlstate.CellReport{Cell: ownCell, IsFull: own.isFull(0, recorded.IsFull)}
	m.turn++
	for _, linked := range survey.ListLinkedCells() {
		cell := linked.Cell
		// A full cell at either end would delay the answers too.
		isMasked := report.IsFull || m.state.CellReport(cell).IsFull
		if !isMasked && m.samples[cell].isFull(slices.Max(own[:]), slices.Contains(recorded.FullLinks, cell)) {
			report.FullLinks = append(report.FullLinks, cell)
		}
		if references := m.listReferences(cell); len(references) > 0 {
			m.sendPing(references[m.turn%len(references)])
		} else {
			delete(m.samples, cell)
		}
	}
	if slices.Sort(report.FullLinks); !report.Equal(recorded) {
		m.propose(controlstate.SetCellReport{Report: report})
	}
}
