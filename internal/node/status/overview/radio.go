package overview

import (
	"slices"

	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// DescribeRadio returns the cells and links that the control state lists as full. It leaves out the reports of absent nodes.
func DescribeRadio(state *controlstate.State) *furrowv1.RadioStatus {
	radio := &furrowv1.RadioStatus{}
	if state.HasGeography() {
		radio.CellCount = uint32(len(state.ListCells()))
	}
	isUp := func(node *controlstate.Node) bool { return node.Status == controlstate.NodeUp }
	for _, report := range state.CellReports() {
		if !slices.ContainsFunc(state.NodesInCell(report.Cell), isUp) {
			continue
		}
		if report.IsFull {
			radio.FullCells = append(radio.FullCells, spec.SanitizeText(report.Cell))
		}
		for _, other := range report.FullLinks {
			if report.Cell < other || !slices.Contains(state.CellReport(other).FullLinks, report.Cell) {
				link := &furrowv1.BackhaulLink{FirstCell: spec.SanitizeText(min(report.Cell, other)), SecondCell: spec.SanitizeText(max(report.Cell, other))}
				radio.FullBackhaulLinks = append(radio.FullBackhaulLinks, link)
			}
		}
	}
	for _, report := range state.LinkReports() {
		if report.IsFull() && !state.IsDown(report.Node) {
			link := &furrowv1.NodeLink{Node: report.Node, Direction: "downlink", BytesPerSecond: uint64(report.CapacityKiBPerSecond) << 10}
			if report.IsUplinkFull {
				link.Direction = "uplink"
			}
			radio.FullNodeLinks = append(radio.FullNodeLinks, link)
		}
	}
	return radio
}
