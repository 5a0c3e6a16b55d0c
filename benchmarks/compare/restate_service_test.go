//go:build linux

package main

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExecutionLogStartsAnInstanceAtEachChangeOfNode(t *testing.T) {
	executions, err := createExecutionLog(filepath.Join(t.TempDir(), "executions"))
	require.NoError(t, err)
	defer executions.file.Close()
	writer, err := os.OpenFile(executions.file.Name(), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer writer.Close()

	require.NoError(t, binary.Write(writer, binary.BigEndian, []execution{{0, 1}, {1, 1}}))
	require.Equal(t, instanceID{name: "1", nodeIndex: 1}, executions.findInstance(0))
	require.NoError(t, binary.Write(writer, binary.BigEndian, []execution{{1, 3}, {2, 1}}))
	require.Equal(t, instanceID{name: "2", nodeIndex: 3}, executions.findInstance(1))
	require.Equal(t, instanceID{name: "3", nodeIndex: 1}, executions.findInstance(2))
}
