package sandbox

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestReplacedFileInAReadOnlyDirectoryStaysHidden(t *testing.T) {
	require.Equal(t, "weightsmaize", readFilesAfterReplacement(t, 0o500, false))
}

func TestReplacedFileInTheDataDirectoryStaysHidden(t *testing.T) {
	require.Equal(t, "weightsmaize", readFilesAfterReplacement(t, 0o700, true))
}

func TestReplacedFileInAWritableDirectoryStaysHidden(t *testing.T) {
	knownbug.ExpectFailure(t, "SECURITY-3", readFilesAfterReplacement(t, 0o700, false) == "weightsmaize")
}

// readFilesAfterReplacement returns what a running process can read in a directory of the given mode, which has the WAL if hasWAL is set.
func readFilesAfterReplacement(t *testing.T, mode os.FileMode, hasWAL bool) string {
	if !supportsNamespaces() {
		t.Skip("the kernel does not allow mount namespaces")
	}
	directory, hiddenPaths := createNodeFiles(t)
	if !hasWAL {
		hiddenPaths[1] = t.TempDir() + "/wal"
		require.NoError(t, os.Rename(directory+"/wal", hiddenPaths[1]))
	}
	require.NoError(t, os.WriteFile(directory+"/settings", []byte("maize"), 0o600))
	require.NoError(t, os.Symlink("settings", directory+"/link"))
	require.NoError(t, os.Chmod(directory, mode))
	command := exec.CommandContext(t.Context(), "sh", "-c", `echo; read line; cat ../node.pem $0/node.pem $0/wal/* $0/work/model $0/link; true`, directory)
	command.Dir = directory + "/work"
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, startInNamespace(command, hiddenPaths))
	_, err = bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)

	require.NoError(t, os.Chmod(directory, 0o700))
	require.NoError(t, os.Remove(directory+"/node.pem"))
	require.NoError(t, os.WriteFile(directory+"/node.pem", []byte("private"), 0o600))
	require.NoError(t, stdin.Close())
	output, err := io.ReadAll(stdout)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
	return string(output)
}
