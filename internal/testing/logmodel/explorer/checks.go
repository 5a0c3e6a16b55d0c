package explorer

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// maxStateCount keeps one search below 4 GiB.
const maxStateCount = 25_000_000

var isDeep = flag.Bool("deep", false, "also check the bounds that take minutes")

// SkipUnlessDeep skips a test unless the flag -deep is set.
func SkipUnlessDeep(t *testing.T) {
	if !*isDeep {
		t.Skip("needs the flag -deep")
	}
}

// RequireInvariants searches all states of model. Each of expectedSteps must be reachable, so that no invariant holds vacuously.
func RequireInvariants[S any](t *testing.T, model Model[S], expectedSteps ...string) {
	result := SearchStates(model, maxStateCount)
	checkResult(t, result, expectedSteps)
	require.True(t, result.IsExhaustive, "the model has more than %d states", maxStateCount)
}

// RequireInvariantsInWalks is RequireInvariants for random walks. The flag -deep multiplies walkCount by 200.
func RequireInvariantsInWalks[S any](t *testing.T, model Model[S], walkCount int, expectedSteps ...string) {
	if *isDeep {
		walkCount *= 200
	}
	t.Logf("%d walks", walkCount)
	checkResult(t, WalkRandomly(model, walkCount), expectedSteps)
}

func checkResult(t *testing.T, result Result, expectedSteps []string) {
	t.Logf("%d states", result.StateCount)
	require.Empty(t, result.Violation, strings.Join(result.Trace, "\n"))
	for _, format := range expectedSteps {
		assert.True(t, result.ReachedSteps[format], "no state enables the step %q", format)
	}
}

// RequireViolation requires that a search finds a violation of the invariant expected in defective. With the flag
// -deep, it also requires that correct, which has the same bounds, has none.
func RequireViolation[S any](t *testing.T, defective, correct Model[S], expected string) {
	result := SearchStates(defective, maxStateCount)
	t.Logf("%s after %d states:\n%s", result.Violation, result.StateCount, strings.Join(result.Trace, "\n"))
	require.Equal(t, expected, result.Violation)
	if *isDeep {
		RequireInvariants(t, correct)
	}
}
