package subprocess

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPagesSharedWithForkedWorkersCountOnce(t *testing.T) {
	b := createBackend(t, "python3", "-c", `
import multiprocessing, furrow
model = b"1" * (60 << 20)
pool = multiprocessing.get_context("fork").Pool(4)
furrow.stateless(lambda context, message: None).run()`)
	_, err := b.Start()
	require.NoError(t, err)
	monitor := b.process.memory
	require.Greater(t, sumProcesses(monitor.process.ListPIDs(), readResidentBytes), monitor.limitBytes)
	usedBytes := measureResidentBytes(monitor.process.ListPIDs(), monitor.limitBytes)
	require.Greater(t, usedBytes, uint64(60<<20))
	require.Less(t, usedBytes, monitor.limitBytes)
}

// The kernel's record of the peak makes this independent of the moments at which the monitor samples.
func TestSnapshotAndRestoreOfPythonStateStayWithinTheMemoryLimit(t *testing.T) {
	for _, stateMiB := range []int{85, 170} {
		b := createBackend(t, "python3", "-c", `
import furrow
@furrow.stateful(list)
def store_tiles(context, tiles, message):
    tiles += [bytes([index]) * (1 << 20) for index in range(int(message.key))]
    context.emit("", str(sum(map(len, tiles)) >> 20))
store_tiles.run()`)
		b.stage.MemoryBytes = 256 << 20
		_, err := b.Start()
		require.NoError(t, err)
		_, err = processSteps(b, newStep(strconv.Itoa(stateMiB)))
		require.NoError(t, err)
		file, err := os.Create(t.TempDir() + "/snapshot")
		require.NoError(t, err)
		_, err = b.Snapshot(file)
		require.NoError(t, err)
		size, err := file.Seek(0, io.SeekCurrent)
		require.NoError(t, err)
		require.NoError(t, b.Restore(io.NewSectionReader(file, 0, size), int(size)))
		require.NoError(t, file.Close())
		results, err := processSteps(b, newStep("0"))
		require.NoError(t, err)
		require.Equal(t, strconv.Itoa(stateMiB), string(results[0].Outputs[0].Payload))

		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.process.memory.process.PID))
		require.NoError(t, err)
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		var peakKiB uint64
		_, err = fmt.Sscan(value, &peakKiB)
		require.NoError(t, err)
		require.Less(t, peakKiB<<10, b.stage.MemoryBytes)
		b.Close()
	}
}
