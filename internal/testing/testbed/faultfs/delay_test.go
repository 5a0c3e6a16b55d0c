package faultfs

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncDelayBlocksAThreadInTheKernel(t *testing.T) {
	t.Parallel()
	const delay = 500 * time.Millisecond
	disk := newTestDisk(t)
	disk.config.WaitsInKernel = true
	require.NoError(t, disk.SetConditions(Conditions{SyncDelay: delay}))
	opened, result, start := disk.write("file", 0, "data"), make(chan error), time.Now()
	go func() { result <- opened.Sync() }()

	require.Eventually(t, func() bool {
		stacks := make([]byte, 1<<20)
		for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
			if strings.Contains(stack, "[syscall") && strings.Contains(stack, "waitForDevice") {
				return true
			}
		}
		return false
	}, 10*time.Second, time.Millisecond)
	require.NoError(t, <-result)
	require.GreaterOrEqual(t, time.Since(start), delay)
	require.Equal(t, map[string]string{"file": "data"}, disk.readRealFiles())
}
