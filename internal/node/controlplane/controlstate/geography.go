package controlstate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
)

// A cell is a group of nodes that are much nearer to each other than to the rest of the fleet. It has the name of the
// zone that most of its nodes are configured with. The nodes measure all of this; see package locality.

const (
	// minCellSeparation keeps the scheduling delays of a host, and the racks of a data center, from counting as distance.
	minCellSeparation = 3 * time.Millisecond
	// minSurveyCount keeps one wrong measurement from changing the placement of the whole fleet.
	minSurveyCount = 2
	// The nearest minAdjacentCount cells count as adjacent, even those behind another, and so do all that are within an eighth of
	// the last one's round trip. They take all tasks of a lost cell, and fewer would be full for seconds.
	minAdjacentCount = 4
	// MaxHopCount is the highest result of CountHops.
	MaxHopCount = 8
)

// Survey is the immutable record of the round trips from one cell.
type Survey struct {
	Cell           string
	LocalRoundTrip time.Duration
	// Distances has the other cells, nearest first.
	Distances []Distance
}

// Distance is the round trip to a cell, without queues.
type Distance struct {
	Cell      string
	RoundTrip time.Duration
}

// IsClearlyFarther reports whether a node at roundTrip is outside the cell of one at localRoundTrip.
func IsClearlyFarther(roundTrip, localRoundTrip time.Duration) bool {
	return roundTrip >= localRoundTrip*3/2+minCellSeparation
}

// ListSeparateCells returns the part of Distances that is outside the cell. The other zones share it.
func (s *Survey) ListSeparateCells() []Distance {
	index := slices.IndexFunc(s.Distances, func(distance Distance) bool { return IsClearlyFarther(distance.RoundTrip, s.LocalRoundTrip) })
	if index < 0 {
		return nil
	}
	return s.Distances[index:]
}

// ListLinkedCells returns the cells that seem to be one backhaul link away: the nearest separate ones, within a quarter.
func (s *Survey) ListLinkedCells() []Distance {
	separate := s.ListSeparateCells()
	if index := slices.IndexFunc(separate, func(distance Distance) bool { return distance.RoundTrip > separate[0].RoundTrip*5/4 }); index >= 0 {
		return separate[:index]
	}
	return separate
}

// CountHops returns 1 for the round trip to an adjacent cell. Beyond those it estimates the backhaul links, each of which adds
// about half of the least round trip to another cell.
func (s *Survey) CountHops(roundTrip time.Duration) int {
	separate := s.ListSeparateCells()
	if len(separate) == 0 || !IsClearlyFarther(roundTrip, s.LocalRoundTrip) {
		return 0
	}
	nearest, adjacentCount := separate[0].RoundTrip, max(len(s.ListLinkedCells()), min(minAdjacentCount, len(separate)))
	if roundTrip <= separate[adjacentCount-1].RoundTrip*9/8 {
		return 1
	}
	return int(min(max(2, (2*roundTrip+nearest/2)/nearest-1), MaxHopCount))
}

// GetCell returns the cell in which the node last found itself, or else its zone.
func (n *Node) GetCell() string { return cmp.Or(n.MeasuredCell, n.Zone) }

// HasGeography reports whether the fleet consists of several cells. It is false on a flat network.
func (s *State) HasGeography() bool { return len(s.surveys.keys) >= minSurveyCount }

// Survey returns the record of a cell. A cell without a clear distance to most others has none.
func (s *State) Survey(cell string) (*Survey, bool) { return s.surveys.get(cell) }

// Surveys returns the records of all cells.
func (s *State) Surveys() []*Survey { return s.surveys.listValues() }

// FindRoundTrip returns the round trip between two cells, or within one.
func (s *State) FindRoundTrip(from, to string) (roundTrip time.Duration, found bool) {
	_, roundTrip, found = s.findDistance(from, to)
	return roundTrip, found
}

// findDistance prefers the survey of from, and returns the one that it has used.
func (s *State) findDistance(from, to string) (survey *Survey, roundTrip time.Duration, found bool) {
	for _, pair := range [...][2]string{{from, to}, {to, from}} {
		if survey, found = s.Survey(pair[0]); !found {
			continue
		}
		if from == to {
			return survey, survey.LocalRoundTrip, true
		}
		for _, distance := range survey.Distances {
			if distance.Cell == pair[1] {
				return survey, distance.RoundTrip, true
			}
		}
	}
	return nil, 0, false
}

// CountHops returns 0 within a cell, 1 between adjacent cells, and more between others. It is symmetric. Without geography or a
// measurement, different names count as adjacent.
func (s *State) CountHops(from, to string) int {
	if from == to {
		return 0
	}
	if survey, roundTrip, found := s.findDistance(from, to); found && s.HasGeography() {
		reverse, reverseRoundTrip, _ := s.findDistance(to, from)
		return min(survey.CountHops(roundTrip), reverse.CountHops(reverseRoundTrip))
	}
	return 1
}

// ShareCell reports whether the loss of one cell can take both nodes. It is false without geography.
func (s *State) ShareCell(first, second *Node) bool {
	return s.HasGeography() && s.CountHops(first.GetCell(), second.GetCell()) == 0
}

// CanFailTogether reports whether two nodes share their configured zone or their measured cell.
func (s *State) CanFailTogether(first, second *Node) bool {
	return first.Zone == second.Zone || s.ShareCell(first, second)
}

// ListCellsByDistance returns origin, followed by the other cells of its survey, nearest first.
func (s *State) ListCellsByDistance(origin string) []string {
	cells := []string{origin}
	if survey, found := s.Survey(origin); found {
		for _, distance := range survey.Distances {
			cells = append(cells, distance.Cell)
		}
	}
	return cells
}

// NodesInCell returns the records whose GetCell is cell, whatever their status.
func (s *State) NodesInCell(cell string) []*Node { return slices.Clip(s.groupNodesByCell()[cell]) }

// ListCells returns the cells that have a node, sorted.
func (s *State) ListCells() []string { return slices.Sorted(maps.Keys(s.groupNodesByCell())) }

func (s *State) groupNodesByCell() map[string][]*Node {
	if s.nodesByCell == nil {
		s.nodesByCell = map[string][]*Node{}
		for _, node := range s.Nodes() {
			s.nodesByCell[node.GetCell()] = append(s.nodesByCell[node.GetCell()], node)
		}
	}
	return s.nodesByCell
}

// FindHome returns Pipeline.Home. It finds nothing without geography, or if that cell has no node any more.
func (s *State) FindHome(id ident.PipelineID) (cell string, found bool) {
	if pipeline, found := s.Pipeline(id); found && s.HasGeography() && pipeline.Home != "" && len(s.NodesInCell(pipeline.Home)) > 0 {
		return pipeline.Home, true
	}
	return "", false
}
