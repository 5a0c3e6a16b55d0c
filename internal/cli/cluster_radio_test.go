package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/overview"
)

func TestClusterStatusNamesWhatIsFull(t *testing.T) {
	state := controlstate.NewState()
	formatRadio := func() string {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetOut(&output)
		printRadioStatus(command, overview.DescribeRadio(state))
		return output.String()
	}
	require.Empty(t, formatRadio())
	for _, zone := range []string{"east", "north", "south"} {
		state.Apply(controlstate.Join{Node: controlstate.Node{Member: ident.Member{Name: zone + "-mast"}, Zone: zone}},
			controlstate.SetSurvey{Survey: controlstate.Survey{Cell: zone, Distances: []controlstate.Distance{{Cell: "other", RoundTrip: time.Second}}}})
	}
	state.Apply(
		controlstate.SetCellReport{Report: controlstate.CellReport{Cell: "east", IsFull: true}},
		controlstate.SetCellReport{Report: controlstate.CellReport{Cell: "north", FullLinks: []string{"south"}}},
		controlstate.SetCellReport{Report: controlstate.CellReport{Cell: "south", FullLinks: []string{"north"}}},
		controlstate.SetLinkReport{Report: controlstate.LinkReport{Node: "east-mast", LagFreeKiBPerSecond: 900}},
		controlstate.SetLinkReport{Report: controlstate.LinkReport{Node: "north-mast", CapacityKiBPerSecond: 512, IsDownlinkFull: true}},
	)
	require.Equal(t, `Radio:        a mesh of 3 cells
              full: cell "east"
              full: the backhaul between cells "north" and "south"
              full: the downlink of north-mast, at 512 KiB/s
`, formatRadio())
}
