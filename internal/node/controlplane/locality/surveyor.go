package locality

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/base/rendezvous"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

const (
	// maxCellCount bounds the scans and the records, which grow with its square. A fleet with more zones counts as flat.
	maxCellCount = 64
	// The interval between surveys grows by surveyBackoffFactor, and starts again when a cell appears.
	minSurveyInterval   = 4 * time.Second
	maxSurveyInterval   = 5 * time.Minute
	surveyBackoffFactor = 4
	// A round trip is the least of the scans within scanLifetime, so that an overload does not look like distance.
	scanLifetime = 15 * time.Minute
)

// surveyor keeps the survey of this node's cell, if this node ranks first in it.
type surveyor struct {
	context
	scans                []timedScan
	cellCount            int
	interval, surveyTime time.Duration
}

type timedScan struct {
	time     time.Duration
	measured roundTrips
}

// isDue reports whether this node should scan all cells now.
func (s *surveyor) isDue(own *controlstate.Node) bool {
	if !s.isResponsible(own) {
		s.scans, s.cellCount = nil, 0
		return false
	}
	cellCount, now := len(s.state.ListCells()), s.env.Clock.Now()
	if cellCount > s.cellCount {
		s.interval, s.surveyTime = 0, now
	}
	s.cellCount = cellCount
	if cellCount < 2 || cellCount > maxCellCount || now < s.surveyTime || !s.env.Budget.AdmitOptional(platform.WorkScan) {
		return false
	}
	s.interval = min(max(surveyBackoffFactor*s.interval, s.scaleInterval(minSurveyInterval)), maxSurveyInterval)
	s.surveyTime = now + s.interval
	return len(s.state.Surveys()) > 0 || !s.isEvidentlyFlat(own.GetCell())
}

// isEvidentlyFlat reports whether the usual traffic shows about the same round trip to the own cell and to others. A scan would add nothing then.
func (s *surveyor) isEvidentlyFlat(ownCell string) bool {
	var local, remote []time.Duration
	for _, cell := range s.state.ListCells() {
		for _, name := range s.listReferences(cell) {
			switch roundTrip := s.env.Network.RoundTripTime(name); {
			case !s.env.Network.HasSession(name):
			case cell == ownCell:
				local = append(local, roundTrip)
			default:
				remote = append(remote, roundTrip)
			}
		}
	}
	all := slices.Concat(local, remote)
	return len(local) > 0 && len(remote) > 0 && !controlstate.IsClearlyFarther(slices.Max(all), slices.Min(all))
}

// isResponsible is false in a cell of one node, which has no round trip of its own.
func (s *surveyor) isResponsible(own *controlstate.Node) bool {
	key, hasPeer := rendezvous.NewKey("surveyor", own.GetCell()), false
	for _, node := range s.state.NodesInCell(own.GetCell()) {
		if node != own && node.Status == controlstate.NodeUp {
			if hasPeer = true; key.Score(node.Member.Name) < key.Score(own.Member.Name) {
				return false
			}
		}
	}
	return hasPeer && own.Status == controlstate.NodeUp
}

func (s *surveyor) recordScan(cell string, measured roundTrips) {
	now := s.env.Clock.Now()
	recorded, isRecorded := s.state.Survey(cell)
	if isRecorded && len(s.scans) == 0 {
		s.scans = append(s.scans, timedScan{now, listRoundTrips(recorded)})
	}
	s.scans = append(slices.DeleteFunc(s.scans, func(old timedScan) bool { return now-old.time > scanLifetime }), timedScan{now, measured})
	least := roundTrips{}
	for _, kept := range s.scans {
		for name, roundTrip := range kept.measured {
			least[name] = min(roundTrip, cmp.Or(least[name], roundTrip))
		}
	}
	if _, isMeasured := least[cell]; !isMeasured {
		return
	}
	var operations []controlstate.Operation
	if survey := buildSurvey(cell, least); isRecorded && !isSimilar(recorded, &survey) || !isRecorded && len(survey.Distances) > 0 {
		operations = append(operations, controlstate.SetSurvey{Survey: survey})
	}
	for _, other := range s.state.Surveys() {
		if len(s.state.NodesInCell(other.Cell)) == 0 {
			operations = append(operations, controlstate.SetSurvey{Survey: controlstate.Survey{Cell: other.Cell}})
		}
	}
	s.propose(operations...)
}

func listRoundTrips(survey *controlstate.Survey) roundTrips {
	listed := roundTrips{survey.Cell: survey.LocalRoundTrip}
	for _, distance := range survey.Distances {
		listed[distance.Cell] = distance.RoundTrip
	}
	return listed
}

// buildSurvey returns one without distances unless most other cells are clearly farther than cell itself. On a flat
// network, a few zones with slow links make no geography.
func buildSurvey(cell string, measured roundTrips) controlstate.Survey {
	others := maps.Clone(measured)
	delete(others, cell)
	survey := controlstate.Survey{Cell: cell, LocalRoundTrip: measured[cell], Distances: others.sortByDistance()}
	if 2*len(survey.ListSeparateCells()) <= len(survey.Distances) {
		survey.Distances = nil
	}
	return survey
}

// isSimilar reports whether two surveys have the same cells at the same hop counts, and round trips within a quarter.
func isSimilar(recorded, measured *controlstate.Survey) bool {
	return maps.EqualFunc(listRoundTrips(recorded), listRoundTrips(measured), func(before, after time.Duration) bool {
		return recorded.CountHops(before) == measured.CountHops(after) && 4*(before-after).Abs() <= before
	})
}
