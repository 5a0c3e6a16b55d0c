package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func testUnknownMessageField(t *testing.T, f *clientFixture) {
	driver, err := newJSONDriver(f.cluster, f.config)
	require.NoError(t, err)
	for service, procedure := range map[string]string{"FurrowService": "Publish", "SpoolService": "Spool"} {
		driver.service = service
		request := jsonObject{"producer": "camera", "firstSequence": 1, "laterField": true, "messages": []jsonObject{{"value": "aGk="}}}
		_, err = driver.callProcedure(procedure, request)
		require.ErrorContains(t, err, `unknown field "value"`, procedure)
		request["messages"] = []jsonObject{{"payload": "aGk="}}
		_, err = driver.callProcedure(procedure, request)
		require.NoError(t, err, procedure)
	}
}
