package steplog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// A promoted standby extends its history again, even if the standby's last attempt has just failed.
func TestContinuousHistoryDoesNotSkipARefusedRecord(t *testing.T) {
	log := &memoryLog{epoch: 1}
	appender := newTestAppender(log, newHistory(0), func(Record) {})
	appender.Commit(0)
	appender.Append(&steplogpb.Record{})
	history, err := log.loadHistory()
	require.NoError(t, err)
	history.MakeContinuous()

	appender.Append(&steplogpb.Record{Step: &steplogpb.Step{}, Checkpoint: &steplogpb.Checkpoint{}})
	appender.Append(&steplogpb.Record{})
	for range 2 {
		require.ErrorContains(t, history.addEntry(log.entries[history.LastIndex]), "cannot be replayed")
	}
}
