package transport

import (
	"crypto/cipher"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20poly1305"

	"furrow.example/furrow/internal/platform"
)

func TestProcessorWithoutAESUsesChaCha20(t *testing.T) {
	const setting = "cpu.aes=off"
	if os.Getenv("GODEBUG") != setting { // The runtime reads it only at its start.
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), "GODEBUG="+setting)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		a.deliverMessage(t, b, platform.ClassData, 4096)
		b.deliverMessage(t, a, platform.ClassData, 4096)
		var sealer cipher.AEAD
		b.updatePeer("a", func(p *peer) {
			sealer = p.sendingSession().sealer
		})
		expected, err := chacha20poly1305.New(make([]byte, chacha20poly1305.KeySize))
		require.NoError(t, err)
		require.IsType(t, expected, sealer)
	})
}
