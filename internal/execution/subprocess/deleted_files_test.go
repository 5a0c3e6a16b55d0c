package subprocess

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
)

func TestDeletionOfTheWorkingDirectoryEndsTheProcessWithoutAnAttempt(t *testing.T) {
	t.Parallel()
	b := createBackend(t, taskCommands["go"]...)
	b.stage.Artifact = t.TempDir()
	_, err := b.Start()
	require.NoError(t, err)
	require.NoError(t, os.Remove(b.stage.Artifact))
	results, err := processSteps(b, newStep("a"))
	require.ErrorIs(t, err, executor.ErrEndedWhileIdle)
	require.Empty(t, results)
}

func TestPythonPackageIsInstalledAgainAfterADeletion(t *testing.T) {
	t.Parallel()
	installer := &pythonInstaller{directory: filepath.Join(t.TempDir(), PythonDirectoryName)}
	for range 2 {
		directory, err := installer.installPackage()
		require.NoError(t, err)
		require.NoError(t, os.Remove(filepath.Join(directory, "furrow", "__init__.py")))
	}
}
