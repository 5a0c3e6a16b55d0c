package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExportOutlastsTheSlowTransferOfAPage(t *testing.T) {
	t.Parallel()
	f := startChain(t, 1, "handler: keyed, config: {entry_bytes: 20000}")
	f.publish(60, 4000)
	f.requireResults()
	for _, pageIndex := range []uint64{0, 0, 1} {
		_, err := f.readPage(1, pageIndex)
		require.NoError(t, err)
		f.World.RunFor(70 * time.Second)
	}
}
