package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
)

func TestOneOfConcurrentWritersGetsAResultFile(t *testing.T) {
	directory := t.TempDir()
	for round := range 20 {
		path := filepath.Join(directory, fmt.Sprint(round))
		var writeErrors [8]error
		var writers sync.WaitGroup
		for index := range writeErrors {
			writers.Go(func() { writeErrors[index] = writeResultFile(path, []byte{byte(index)}) })
		}
		writers.Wait()
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for index, err := range writeErrors {
			if index == int(content[0]) {
				require.NoError(t, err)
			} else {
				require.Equal(t, errcode.AlreadyExists, errcode.Of(err))
			}
		}
	}
}

func TestUnreadableResultFileIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "result")
	require.NoError(t, os.Symlink(path, path)) // Unlike a mode, a loop makes it unreadable for root too.
	require.ErrorContains(t, writeResultFile(path, []byte("payload")), "symbolic links")
}

func TestRedirectedOutputIsSyncedBesideAnOutputDirectory(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a regular file whose fsync fails")
	}
	output, err := os.Open("/proc/self/status")
	require.NoError(t, err)
	defer output.Close()
	printer := &resultPrinter{outputDirectory: t.TempDir(), rawOutput: output}
	require.ErrorContains(t, printer.syncOutput(), "sync /proc/self/status")
}
