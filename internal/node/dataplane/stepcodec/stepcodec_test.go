package stepcodec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// A replay of a stored step must give the message the id that an earlier release gave it.
func TestIDOfAPublishedMessageKeepsItsFormat(t *testing.T) {
	t.Parallel()
	for expected, producer := range map[string]*steplogpb.Producer{
		"t/published/camera/12/00000a0b":   {Name: "camera", Sequence: 12, Hash: 0xa0b_ffff_ffff},
		"t/published/a/b/1/fedcba98-70000": {Name: "a/b", Sequence: 1, Hash: 0xfedc_ba98_0000_0000, Incarnation: 70_000},
	} {
		require.Equal(t, expected, NewPublishedMessage("t", &steplogpb.Published{Producer: producer}).ID)
	}
}
