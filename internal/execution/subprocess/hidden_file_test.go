package subprocess

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
)

func TestReplacementOfTheHiddenFileEndsTheProcessWithoutAnAttempt(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		b := createBackend(t, taskCommands["go"]...)
		b.config.HiddenFile = t.TempDir() + "/node.pem"
		require.NoError(t, os.WriteFile(b.config.HiddenFile, nil, 0o600))
		_, err := b.Start()
		require.NoError(t, err)
		_, err = processSteps(b, newStep("a"))
		require.NoError(t, err)

		require.NoError(t, os.Remove(b.config.HiddenFile))
		require.NoError(t, os.WriteFile(b.config.HiddenFile, nil, 0o600))
		if isIdle {
			<-b.process.exited
		}
		results, err := processSteps(b, newStep("b"))
		require.ErrorIs(t, err, executor.ErrEndedWhileIdle)
		require.Empty(t, results)
	}
}
