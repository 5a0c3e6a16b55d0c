package controlstate

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// The operations of this file need protocol version 4.

// SetSurvey replaces the record of a cell, in whole microseconds. A Survey without Distances deletes it.
type SetSurvey struct{ Survey Survey }

func (o SetSurvey) String() string             { return fmt.Sprintf("set the survey of cell %q", o.Survey.Cell) }
func (o SetSurvey) addKeys(keys *ConflictKeys) { keys.addWrite(hashCell(o.Survey.Cell)) }

func (o SetSurvey) apply(state *State) verdict {
	if len(o.Survey.Distances) == 0 {
		state.surveys.remove(o.Survey.Cell)
		state.cellReports.remove(o.Survey.Cell)
	} else {
		state.surveys.put(o.Survey.Cell, decodeSurvey(o.Survey.encode()))
	}
	for _, node := range state.NodesInCell(o.Survey.Cell) { // Their distances are part of what listeners derive from the membership.
		state.change.Nodes = append(state.change.Nodes, node.Member.Name)
	}
	return succeeded
}

func (o SetSurvey) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetSurvey{SetSurvey: o.Survey.encode()}}
}

func (s *Survey) encode() *controlstatepb.CellSurvey {
	encoded := &controlstatepb.CellSurvey{Cell: s.Cell, LocalRoundTripUs: uint32(s.LocalRoundTrip.Microseconds())}
	for _, distance := range s.Distances {
		encoded.Distances = append(encoded.Distances,
			&controlstatepb.CellSurvey_Distance{Cell: distance.Cell, RoundTripUs: uint32(distance.RoundTrip.Microseconds())})
	}
	return encoded
}

func decodeSurvey(encoded *controlstatepb.CellSurvey) *Survey {
	survey := &Survey{Cell: encoded.GetCell(), LocalRoundTrip: time.Duration(encoded.GetLocalRoundTripUs()) * time.Microsecond}
	for _, distance := range encoded.GetDistances() {
		survey.Distances = append(survey.Distances, Distance{distance.GetCell(), time.Duration(distance.GetRoundTripUs()) * time.Microsecond})
	}
	return survey
}

// SetCell records the cell in which a member that is not Down has found itself.
type SetCell struct {
	Member ident.Member
	Cell   string
}

func (o SetCell) String() string {
	return fmt.Sprintf("set the cell of node %s to %q", o.Member, o.Cell)
}
func (o SetCell) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Member.Name)) }

func (o SetCell) apply(state *State) verdict {
	node, result := state.matchLiveNode(o.Member)
	if result == succeeded && node.GetCell() != o.Cell {
		updated := *node
		if updated.MeasuredCell = o.Cell; o.Cell == node.Zone {
			updated.MeasuredCell = ""
		}
		state.storeNode(updated)
	}
	return result
}

func (o SetCell) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetCell{Member: encodeRequiredMember(o.Member), Cell: o.Cell}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetCell{SetCell: encoded}}
}

// SetHome sets Pipeline.Home.
type SetHome struct {
	ID   ident.PipelineID
	Cell string
}

func (o SetHome) String() string {
	return fmt.Sprintf("set the home of pipeline %x to %q", o.ID, o.Cell)
}
func (o SetHome) addKeys(keys *ConflictKeys) { keys.addWrite(hashPipeline(o.ID)) }

func (o SetHome) apply(state *State) verdict {
	pipeline, found := state.Pipeline(o.ID)
	if !found {
		return pipelineNotFound
	}
	if updated := *pipeline; updated.Home != o.Cell {
		updated.Home = o.Cell
		state.storePipeline(updated)
	}
	return succeeded
}

func (o SetHome) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetHome{Pipeline: uint64(o.ID), Cell: o.Cell}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetHome{SetHome: encoded}}
}

func (s *State) encodeGeography(snapshot *controlstatepb.Snapshot) {
	for _, survey := range s.Surveys() {
		snapshot.Surveys = append(snapshot.Surveys, survey.encode())
	}
	for _, report := range s.LinkReports() {
		snapshot.LinkReports = append(snapshot.LinkReports, report.encode())
	}
	for _, report := range s.CellReports() {
		snapshot.CellReports = append(snapshot.CellReports, report.encode())
	}
}

func (s *State) decodeGeography(snapshot *controlstatepb.Snapshot) {
	for _, encoded := range snapshot.GetSurveys() {
		s.surveys.put(encoded.GetCell(), decodeSurvey(encoded))
	}
	for _, encoded := range snapshot.GetLinkReports() {
		s.linkReports.put(encoded.GetNode(), decodeLinkReport(encoded))
	}
	for _, encoded := range snapshot.GetCellReports() {
		s.cellReports.put(encoded.GetCell(), decodeCellReport(encoded))
	}
}
