package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestClientLearnsTheAddressesThatItsBackupStreamReceives(t *testing.T) {
	backup := &streamAttempt{exchange: &exchange{endpoint: &endpoint{address: "standby:1"}}}
	supervisor := &streamSupervisor{client: &Client{endpoints: newEndpointSet([]string{"standby:1"})}, backup: backup}
	route := &furrowv1.Route{PreferredAddress: "owner:1", FallbackAddress: "standby:1", SpareAddress: "spare:1"}
	require.NoError(t, supervisor.handleEvent(streamEvent{attempt: backup, route: route}))
	require.Equal(t, []string{"standby:1", "owner:1", "spare:1"}, supervisor.client.endpoints.listAddresses())
}
