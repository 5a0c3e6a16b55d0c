package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedLinesOfTheAddressCacheAreIgnored(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "client.yaml"+addressCacheSuffix)
	require.Empty(t, loadAddresses(path))
	content := "\x00\x00\x00\n10.0.0.1:7401\n10.0.\x00\x00:7401\n\xff\xfe\n[fe80::1%eth0]:7401\n[::1\nmast-1.local:7401\n10.0.0.2:\n10.0"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	require.Equal(t, []string{"10.0.0.1:7401", "[fe80::1%eth0]:7401", "mast-1.local:7401"}, loadAddresses(path))
}
