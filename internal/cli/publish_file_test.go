package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadOfAChangedFileNamesTheFileAndTheCause(t *testing.T) {
	for name, changeFile := range map[string]func(path string) error{
		"rewritten": func(path string) error { return os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)) },
		"truncated": func(path string) error { return os.Truncate(path, 2) },
	} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
		info, err := os.Stat(path)
		require.NoError(t, err)
		file, buffer := reopenedFile{path, info}, make([]byte, 4)
		_, err = file.ReadAt(buffer, 3)
		require.NoError(t, err)
		require.Equal(t, "tent", string(buffer))

		require.NoError(t, changeFile(path))
		_, err = file.ReadAt(buffer, 3)
		require.ErrorContains(t, err, "file "+path+" has changed while it was being published")
	}
}
