package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedMessagesShareEntries(t *testing.T) {
	const repeatedCount = repeatedGroupSize + 1
	var set unacknowledgedSet
	var callbacks []func(error)
	for index := range uint64(repeatedCount + 3) {
		callbacks = append(callbacks, set.addMessage(index, index < repeatedCount, func(error) {}))
	}
	require.Len(t, set.counts, 2+3)
	for index, done := range callbacks {
		if index != repeatedCount+1 {
			done(nil)
		}
	}
	require.EqualValues(t, repeatedCount+1, set.findLowestIndex(repeatedCount+3))
}
