package steplog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestMessageIDHasOnlyTaggedGenerations(t *testing.T) {
	const prefix = MessageIDPrefix("a.0.0/dead-letters/")
	for epoch, expectedID := range map[uint64]string{
		100:                                      "a.0.0/dead-letters/7",
		controlstate.GetFirstEpoch(4096) + 100:   "a.0.0/dead-letters/7",
		controlstate.GetFirstEpoch(262144):       "a.0.0/dead-letters/7-r262144",
		controlstate.GetFirstEpoch(262145) + 100: "a.0.0/dead-letters/7-r262145",
	} {
		require.Equal(t, expectedID, prefix.FormatID(7, epoch))
		require.Equal(t, expectedID, prefix.FormatID(7, ParseIDEpoch(expectedID)))
		require.GreaterOrEqual(t, controlstate.GenerationOf(ParseIDEpoch(expectedID)), controlstate.GenerationOf(epoch))
	}
}
