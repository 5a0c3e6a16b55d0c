package controlstate

import (
	"fmt"
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// A link reveals its capacity only when it is full. So only such nodes report, and those that have carried more than they.
// The operations of this file need protocol version 4, and are no part of a Change.

// LinkReport is what a node has measured of its own link.
type LinkReport struct {
	Node string
	// CapacityKiBPerSecond is the rate of the busier direction at which the link was full, or 0.
	CapacityKiBPerSecond uint32
	// LagFreeKiBPerSecond is a rate that the link has carried without a queue, or 0.
	LagFreeKiBPerSecond uint32
	// IsSlower means that the link was full while most others were not, and one of those carried clearly more.
	IsSlower bool
	// IsBusy means that the link has had a lasting overload, and has been about half full or more since.
	IsBusy                       bool
	IsUplinkFull, IsDownlinkFull bool
}

// IsFull reports whether either direction is full now.
func (r LinkReport) IsFull() bool { return r.IsUplinkFull || r.IsDownlinkFull }

// LinkReport returns the record of the named node, or the zero value.
func (s *State) LinkReport(name string) LinkReport {
	report, _ := s.linkReports.get(name)
	return report
}

// LinkReports returns all records.
func (s *State) LinkReports() []LinkReport { return s.linkReports.listValues() }

// CompareCapacity returns how many times capacityKiBPerSecond the fastest known link carries. The capacities of other links
// prove nothing: when all are full, each rate is also limited by the peers.
func (s *State) CompareCapacity(capacityKiBPerSecond uint32) float64 {
	const lagFreeRateFactor = 1.3 // A link has a queue well before it is full.
	var highestRate uint32
	for _, report := range s.LinkReports() {
		highestRate = max(highestRate, report.LagFreeKiBPerSecond)
	}
	return lagFreeRateFactor * float64(highestRate) / float64(max(1, capacityKiBPerSecond))
}

// SetLinkReport replaces the record of a node, or deletes it if it has no rate. A join and a removal delete it too.
type SetLinkReport struct{ Report LinkReport }

func (o SetLinkReport) String() string             { return fmt.Sprintf("set the link report %+v", o.Report) }
func (o SetLinkReport) addKeys(keys *ConflictKeys) { keys.addWrite(hashNode(o.Report.Node)) }

func (o SetLinkReport) apply(state *State) verdict {
	if _, found := state.Node(o.Report.Node); !found {
		return nodeNotFound
	}
	if o.Report == (LinkReport{Node: o.Report.Node}) {
		state.linkReports.remove(o.Report.Node)
	} else {
		state.linkReports.put(o.Report.Node, o.Report)
	}
	return succeeded
}

func (o SetLinkReport) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetLinkReport{SetLinkReport: o.Report.encode()}}
}

func (r LinkReport) encode() *controlstatepb.LinkReport {
	return &controlstatepb.LinkReport{
		Node: r.Node, CapacityKibPerSecond: r.CapacityKiBPerSecond, LagFreeKibPerSecond: r.LagFreeKiBPerSecond,
		IsSlower: r.IsSlower, IsBusy: r.IsBusy, IsUplinkFull: r.IsUplinkFull, IsDownlinkFull: r.IsDownlinkFull,
	}
}

func decodeLinkReport(encoded *controlstatepb.LinkReport) LinkReport {
	return LinkReport{
		Node: encoded.GetNode(), CapacityKiBPerSecond: encoded.GetCapacityKibPerSecond(), LagFreeKiBPerSecond: encoded.GetLagFreeKibPerSecond(),
		IsSlower: encoded.GetIsSlower(), IsBusy: encoded.GetIsBusy(), IsUplinkFull: encoded.GetIsUplinkFull(), IsDownlinkFull: encoded.GetIsDownlinkFull(),
	}
}

// CellReport says whether a cell has a standing queue, and which of its backhaul links have one.
type CellReport struct {
	Cell   string
	IsFull bool
	// FullLinks names the adjacent cells at their other ends, sorted.
	FullLinks []string
}

// Equal reports whether r and other say the same, whatever their cells.
func (r CellReport) Equal(other CellReport) bool {
	return r.IsFull == other.IsFull && slices.Equal(r.FullLinks, other.FullLinks)
}

// CellReport returns the record of a cell, or the zero value.
func (s *State) CellReport(cell string) CellReport {
	report, _ := s.cellReports.get(cell)
	return report
}

// CellReports returns the records of the cells that are full or have a full link.
func (s *State) CellReports() []CellReport { return s.cellReports.listValues() }

// SetCellReport replaces the record of a cell, or deletes it if nothing is full. The deletion of its survey deletes it too.
type SetCellReport struct{ Report CellReport }

func (o SetCellReport) String() string             { return fmt.Sprintf("set the cell report %+v", o.Report) }
func (o SetCellReport) addKeys(keys *ConflictKeys) { keys.addWrite(hashCell(o.Report.Cell)) }

func (o SetCellReport) apply(state *State) verdict {
	if _, isSurveyed := state.Survey(o.Report.Cell); !isSurveyed || o.Report.Equal(CellReport{}) {
		state.cellReports.remove(o.Report.Cell)
	} else {
		state.cellReports.put(o.Report.Cell, o.Report)
	}
	return succeeded
}

func (o SetCellReport) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetCellReport{SetCellReport: o.Report.encode()}}
}

func (r CellReport) encode() *controlstatepb.CellReport {
	return &controlstatepb.CellReport{Cell: r.Cell, IsFull: r.IsFull, FullLinks: r.FullLinks}
}

func decodeCellReport(encoded *controlstatepb.CellReport) CellReport {
	return CellReport{Cell: encoded.GetCell(), IsFull: encoded.GetIsFull(), FullLinks: encoded.GetFullLinks()}
}
