package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForcedRecoveryAndSecondBootstrapAreGuarded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	token := c.createToken("admin")
	c.postJSON(token, "RecoverCluster", "{}", http.StatusForbidden)
	c.requireFailure("authority.pem", "", "cluster", "recover", "--force", "--dir", t.TempDir())
	c.requireFailure("has a quorum", "", "cluster", "recover", "--dir", t.TempDir())
	c.requireFailure("ALREADY_EXISTS", "", "cluster", "bootstrap")

	founder := c.nodes[0]
	c.stopDev()
	require.ErrorIs(t, syscall.Kill(founder.PID, 0), syscall.ESRCH)
	require.NoError(t, os.RemoveAll(founder.DataDirectory))
	c.startProcess("wiped", founder.Argv[1:]...)
	c.waitForAddresses("wiped")
	c.requireFailure("already founded a cluster", "", "cluster", "bootstrap")
	directory := t.TempDir() // As that of an earlier release, it has no record.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "authority.pem"), []byte(c.readFile("authority.pem")), 0o600))
	c.requireFailure("already founded a cluster", "", "cluster", "bootstrap", "--dir", directory)
	c.runCommand("", "cluster", "bootstrap", "--force")
}
