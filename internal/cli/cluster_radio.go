package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// printRadioStatus prints nothing for a flat network with spare capacity.
func printRadioStatus(command *cobra.Command, radio *furrowv1.RadioStatus) {
	var lines []string
	for _, cell := range radio.GetFullCells() {
		lines = append(lines, fmt.Sprintf("full: cell %q", cell))
	}
	for _, link := range radio.GetFullBackhaulLinks() {
		lines = append(lines, fmt.Sprintf("full: the backhaul between cells %q and %q", link.GetFirstCell(), link.GetSecondCell()))
	}
	for _, link := range radio.GetFullNodeLinks() {
		lines = append(lines, fmt.Sprintf("full: the %s of %s, at %s/s", link.GetDirection(), link.GetNode(), humanize.IBytes(link.GetBytesPerSecond())))
	}
	if count := radio.GetCellCount(); count > 0 {
		lines = append([]string{fmt.Sprintf("a mesh of %d cells", count)}, lines...)
	}
	if len(lines) > 0 {
		command.Printf("Radio:        %s\n", strings.Join(lines, "\n              "))
	}
}
