package executor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Such a timer would expire under another name, and could cancel another timer of its batch unnoticed.
func TestTimerNameWithAPrefixOfTheRuntimeIsRefused(t *testing.T) {
	t.Parallel()
	for _, name := range []string{`furrow.key:""a`, "furrow.duplicate:1:a"} {
		require.ErrorContains(t, checkResult(Step{}, Result{Timers: []TimerChange{{Name: name}}}), "reserved", name)
	}
	require.NoError(t, checkResult(Step{}, Result{Timers: []TimerChange{{Name: "furrow.flush"}}}))
}
