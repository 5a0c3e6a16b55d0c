package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/testing/knownbug"
)

func TestPublishTokenCannotUseTheProducerOfAnotherToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.waitUntilHealthy("survey")
	c.postJSON(c.createToken("publish"), "Publish", `{"pipeline": "survey", "producer": "camera", "first_sequence": 1, "messages": [{}]}`, http.StatusOK)
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(t, err)
	config.Token = c.createToken("publish")
	encoded, err := config.Encode()
	require.NoError(t, err)
	_, err = c.tryCommand("line\n", "publish", "survey", "--producer", "camera", "--append", "--config", c.writeFile("other.yaml", string(encoded)))
	knownbug.ExpectFailure(t, "SECURITY-7", err != nil && strings.Contains(c.lastOutput, "PERMISSION_DENIED"))
}
