package locality

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

const (
	// referenceCount nodes represent a cell. Their median tolerates one that has roamed, or is slow.
	referenceCount = 3
	// The least of sampleCount round trips stands for that without queues. A silent reference gets maxAttemptCount turns.
	sampleCount     = 4
	maxAttemptCount = 10
	// A scan gives attemptsPerRound references their turn in each roundInterval.
	attemptsPerRound = 12
	roundInterval    = 80 * time.Millisecond
)

// roundTrips holds the round trip from this node to each cell that has answered.
type roundTrips map[string]time.Duration

// sortByDistance returns the cells, nearest first.
func (r roundTrips) sortByDistance() []controlstate.Distance {
	distances := make([]controlstate.Distance, 0, len(r))
	for cell, roundTrip := range r {
		distances = append(distances, controlstate.Distance{Cell: cell, RoundTrip: roundTrip})
	}
	slices.SortFunc(distances, func(a, b controlstate.Distance) int {
		return cmp.Or(cmp.Compare(a.RoundTrip, b.RoundTrip), cmp.Compare(a.Cell, b.Cell))
	})
	return distances
}

// listReferences returns the other nodes of cell that this one measures. It prefers those that need no handshake.
func (c context) listReferences(cell string) []string {
	var names []string
	for _, node := range c.state.NodesInCell(cell) {
		if node.Status == controlstate.NodeUp && node.Member.Name != c.env.Self.Name {
			names = append(names, node.Member.Name)
		}
	}
	key := rendezvous.NewKey("references", c.env.Self.Name)
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(key.Score(a), key.Score(b)) })
	withSession := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !c.env.Network.HasSession(name) })
	names = slices.Concat(withSession, slices.DeleteFunc(names, c.env.Network.HasSession))
	return names[:min(len(names), referenceCount)]
}

type reference struct {
	name, cell                string
	attemptCount, answerCount int
	minRoundTrip              time.Duration
}

// scan measures the round trips to some cells. All cells take turns, so a queue at this node delays them alike.
type scan struct {
	context
	references []*reference
	done       func(roundTrips)
}

func startScan(shared context, cells []string, done func(roundTrips)) *scan {
	s := &scan{context: shared, done: done}
	for _, cell := range cells {
		for _, name := range s.listReferences(cell) {
			s.references = append(s.references, &reference{name: name, cell: cell})
		}
	}
	key := rendezvous.NewKey("scan", s.env.Self.Name)
	slices.SortFunc(s.references, func(a, b *reference) int { return cmp.Compare(key.Score(a.name), key.Score(b.name)) })
	s.env.Clock.AfterFunc(0, s.runRound)
	return s
}

func (s *scan) runRound() {
	pending := slices.DeleteFunc(slices.Clone(s.references), func(r *reference) bool {
		return r.answerCount >= sampleCount || r.attemptCount >= maxAttemptCount
	})
	if len(pending) == 0 {
		s.done(s.computeMedians())
		return
	}
	slices.SortStableFunc(pending, func(a, b *reference) int { return a.attemptCount - b.attemptCount })
	for _, r := range pending[:min(len(pending), attemptsPerRound)] {
		r.attemptCount++
		s.sendPing(r.name)
	}
	s.env.Clock.AfterFunc(max(s.scaleInterval(roundInterval), s.env.Network.RoundTripTime("")), s.runRound)
}

func (s *scan) handleRoundTrip(name string, roundTrip time.Duration) {
	for _, r := range s.references {
		if r.name == name {
			if r.answerCount++; r.answerCount == 1 || roundTrip < r.minRoundTrip {
				r.minRoundTrip = roundTrip
			}
		}
	}
}

// computeMedians takes the lower of two references, because queues and roams mostly lengthen a round trip.
func (s *scan) computeMedians() roundTrips {
	samples := map[string][]time.Duration{}
	for _, r := range s.references {
		if r.answerCount >= sampleCount/2 {
			samples[r.cell] = append(samples[r.cell], r.minRoundTrip)
		}
	}
	medians := roundTrips{}
	for cell, values := range samples {
		slices.Sort(values)
		medians[cell] = values[(len(values)-1)/2]
	}
	return medians
}
