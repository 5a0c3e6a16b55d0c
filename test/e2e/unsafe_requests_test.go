package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Such a request equals the late copy of an earlier deletion.
func testDeletionWithoutScopeIsRefused(t *testing.T, f *clientFixture) {
	driver, err := newJSONDriver(f.cluster, f.config)
	require.NoError(t, err)
	f.runOnFirstNode("", "consume", f.config.Pipeline, "--consumer", "reader")
	_, err = driver.callProcedure("DeleteConsumer", jsonObject{"consumer": "reader"})
	require.ErrorContains(t, err, "scope is required")
	require.Contains(t, f.runOnFirstNode("", "consumer", "list", f.config.Pipeline), "reader")
	_, err = driver.callProcedure("DeleteProducers", jsonObject{"producers": []string{"camera"}})
	require.ErrorContains(t, err, "scope is required")
}
