package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/knownbug"
)

func testRepeatedDeletionWithoutScope(t *testing.T, f *clientFixture) {
	driver, err := newJSONDriver(f.cluster, f.config)
	require.NoError(t, err)
	for range 2 { // The second request stands for a copy of the first that was delayed on its way to the node.
		f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "reader")
		_, err = driver.callProcedure("DeleteConsumer", jsonObject{"consumer": "reader"})
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, "LOSS-13", strings.Contains(f.runOnFirstNode("", "consumer", "list", f.config.Pipeline), "reader"))
}
