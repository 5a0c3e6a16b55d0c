package devcluster

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartReportsANodeThatExitsBeforeTheBootstrap(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "agent")
	script := "#!/bin/sh\ncase $3 in */node2) echo address already in use; exit 1;; esac\nexec sleep 600\n"
	require.NoError(t, os.WriteFile(executable, []byte(script), 0o700))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Start(ctx, Config{Directory: t.TempDir(), NodeCount: 3, Executable: executable})
	require.ErrorContains(t, err, "address already in use")
}
