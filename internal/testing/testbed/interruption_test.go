package testbed

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/coordinator"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

// progressWatcher calls onMatch for each progress line that contains text.
type progressWatcher struct {
	text    string
	onMatch func()
}

func (w progressWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.onMatch()
	}
	return len(line), nil
}

func TestInterruptedRunKeepsItsReportAndLogs(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const source = `{name: interrupted, warmup: 1s, duration: 1h, nodes: [{class: a, count: 3, disk_limit: 64MiB}],
pipelines: [{name: p, input_rate: 10, stages: [{name: only}]}]}`
	executable, err := os.Executable()
	require.NoError(t, err)
	directory := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result, err := coordinator.Run(ctx, []byte(source), coordinator.Options{
		LoadFactor: 10, Storage: worker.StorageAuto,
		LocalWorker: worker.Config{Executable: executable, Host: netip.MustParseAddr("127.0.0.1"), ParentDirectory: directory},
		Progress:    progressWatcher{"measuring", func() { time.AfterFunc(3*time.Second, cancel) }},
	})
	require.ErrorIs(t, err, context.Canceled)
	require.Contains(t, result.FormatVerdict(), "ERROR")
	require.Empty(t, result.Violations, "messages in flight are not lost")
	require.Greater(t, result.Messages.Scheduled, int64(100), "10 messages a second, times the load factor")
	require.Positive(t, result.DiskWrites.Fsyncs)
	require.Positive(t, result.Radio.ByPurpose["headers"])
	logs, err := filepath.Glob(filepath.Join(directory, "*", "*.log"))
	require.NoError(t, err)
	require.Len(t, logs, 3)
}
