package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadConfigIgnoresWhiteSpaceInToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.yaml")
	for _, content := range []string{`token: " a.b "`, "token: |\n  a.b\n", "token: a.\n  b\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		config, err := LoadConfig(path)
		require.NoError(t, err)
		require.Equal(t, "a.b", config.Token, content)
	}
}
