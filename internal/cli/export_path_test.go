package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportFollowsLinksToAMissingFile(t *testing.T) {
	directory := t.TempDir()
	relativeLink, absoluteLink := filepath.Join(directory, "relative"), filepath.Join(directory, "absolute")
	require.NoError(t, os.Symlink("new.state", relativeLink))
	require.NoError(t, os.Symlink(relativeLink, absoluteLink))
	resolved, err := resolveExportPath(absoluteLink)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "new.state"), resolved)

	require.NoError(t, os.Symlink("absolute", resolved))
	_, err = resolveExportPath(absoluteLink)
	require.Error(t, err, "the links form a cycle")
}
