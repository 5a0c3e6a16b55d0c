package transport

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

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
		b.updatePeer("a", func(p *peer) {
			require.IsType(t, chaChaSuite.newCipher(make([]byte, chaChaSuite.keyBytes)), p.sendingSession().sealer)
		})
	})
}
