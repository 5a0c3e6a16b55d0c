package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func TestImportedStateHasTheLimitsOfKeyedState(t *testing.T) {
	checkEntry := func(keyBytes, nameBytes, valueBytes int) error {
		entry := &furrowv1.StateEntry{Key: make([]byte, keyBytes), Name: make([]byte, nameBytes), Value: make([]byte, valueBytes)}
		return checkStatePage(&furrowv1.StatePage{Entries: []*furrowv1.StateEntry{entry}}, 0, 1)
	}
	require.NoError(t, checkEntry(task.MaxKeyBytes, task.MaxKeyBytes, task.MaxEntryBytes))
	require.ErrorContains(t, checkEntry(task.MaxKeyBytes+1, 1, 1), "exceeds the limit of 4096 bytes")
	require.ErrorContains(t, checkEntry(1, task.MaxKeyBytes+1, 1), "exceeds the limit of 4096 bytes")

	err := checkEntry(1, 1, task.MaxEntryBytes+1)
	require.Equal(t, errcode.TooLarge, errcode.Of(err))
	require.ErrorContains(t, err, "has 1048577 bytes, limit 1048576")
}
