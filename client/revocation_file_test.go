package client

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/pki"
)

func TestRevocationIsStoredAfterADamagedLine(t *testing.T) {
	t.Parallel()
	authority, err := pki.GenerateAuthority()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "client.yaml"+revokedNodesSuffix)
	require.NoError(t, os.WriteFile(path, make([]byte, 16), 0o600))
	require.True(t, loadRevocationList(path, authority.Trust()).addNames([]string{"n1"}))
	require.True(t, loadRevocationList(path, authority.Trust()).contains("n1"))
}
