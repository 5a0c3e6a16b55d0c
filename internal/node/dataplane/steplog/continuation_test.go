package steplog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// A promoted standby extends its history again, even if the standby's last attempt has just failed.
func TestContinuousHistoryDoesNotSkipARefusedRecord(t *testing.T) {
	log := &memoryLog{epoch: 1}
	writer := NewWriter(log, 1, newHistory(0), func(Record) {})
	writer.Commit(0)
	writer.Append(&steplogpb.Record{})
	history, err := log.loadHistory()
	require.NoError(t, err)
	history.MakeContinuous()

	writer.Append(&steplogpb.Record{Step: &steplogpb.Step{}, Checkpoint: &steplogpb.Checkpoint{}})
	writer.Append(&steplogpb.Record{})
	for range 2 {
		require.ErrorContains(t, history.addEntry(log.entries[history.LastIndex]), "cannot be replayed")
	}
}
