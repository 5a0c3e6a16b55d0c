package subprocess

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/execution/sandbox"
)

func TestInstanceLeavesNoProcessAndNoSharedMemory(t *testing.T) {
	for name, endInstance := range map[string]func(*testing.T, *backend){
		"close": func(_ *testing.T, b *backend) { b.Close() },
		"crash": func(t *testing.T, b *backend) {
			_, err := processSteps(b, newStep("crash"))
			require.ErrorContains(t, err, "task process ended (signal: killed)")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := createBackend(t, "python3", "allocate_resources.py")
			b.config.StartCommand = func(command *exec.Cmd) error {
				_, err := sandbox.StartCommand(command, nil)
				return err
			}
			_, err := b.Start()
			require.NoError(t, err)
			results, err := processSteps(b, executor.Step{})
			require.NoError(t, err)
			output := results[0].Outputs[0]
			segmentPath, pids := "/dev/shm/"+output.Key, strings.Fields(string(output.Payload))
			require.FileExists(t, segmentPath)
			t.Cleanup(func() { _ = os.Remove(segmentPath) })
			require.Len(t, pids, 3)

			endInstance(t, b)
			require.NoFileExists(t, segmentPath)
			for _, text := range pids {
				pid, err := strconv.Atoi(text)
				require.NoError(t, err)
				require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH, "process %d of %v", pid, pids)
			}
		})
	}
}
