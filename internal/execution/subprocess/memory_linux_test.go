package subprocess

import (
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
