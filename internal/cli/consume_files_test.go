package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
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

func TestLockOfTheOutputDirectoryDoesNotBlockAResult(t *testing.T) {
	directory := t.TempDir()
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, lock.Lock())
	defer lock.Close()
	timeout := time.AfterFunc(10*time.Second, func() { _ = lock.Close() })
	require.NoError(t, writeResultFile(filepath.Join(directory, "result"), nil))
	require.True(t, timeout.Stop())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

type lineChecker struct {
	t         *testing.T
	lineCount int
}

func (c *lineChecker) Write(data []byte) (int, error) {
	assert.True(c.t, bytes.HasSuffix(data, []byte("\n")), "a write of %d bytes ends within a line", len(data))
	c.lineCount += bytes.Count(data, []byte("\n"))
	return len(data), nil
}

// Several commands may append to one file.
func TestEachWriteToAFileHasWholeLines(t *testing.T) {
	checker := &lineChecker{t: t}
	printer := &resultPrinter{invocation: &invocation{Command: NewCommand(nil)}, rawOutput: checker}
	printer.output = bufio.NewWriterSize(outputWriter{printer, t.Context()}, 64<<10)
	for _, payloadBytes := range []int{20_000, 30_000, 30_000, 200_000, 10} {
		require.NoError(t, printer.printResult(client.Result{Payload: make([]byte, payloadBytes)}))
	}
	require.NoError(t, printer.flushOutput())
	require.Equal(t, 5, checker.lineCount)
}

func TestFileNamesOfLocalResultsSortInTheirOrder(t *testing.T) {
	t.Parallel()
	var names []string
	for _, id := range []string{"local/drone/0a/ff/513", "local/drone/0a/ff/1025", "local/drone/0a/11/1281"} {
		names = append(names, formatResultFileName(client.Result{Stage: "detect", ID: id, IsProvisional: true}))
	}
	require.IsIncreasing(t, names)
	require.Equal(t, "detect-local-drone-0a-000000000000513-ff", names[0])
}
