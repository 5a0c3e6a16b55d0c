package e2e

import (
	"fmt"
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

func TestTaskCannotWriteThePythonPackageOfOtherTasks(t *testing.T) {
	t.Parallel()
	const script = `import os, furrow
furrow.stateless(lambda context, message: context.emit("", str(os.access(furrow.__file__, os.W_OK)))).run()`
	c := startCluster(t, 3)
	c.runCommand(fmt.Sprintf("{name: probe, stages: [{name: only, command: [python3, -c, %q]}]}", script), "pipeline", "submit", "-")
	c.runCommand("line\n", "publish", "probe")
	knownbug.ExpectFailure(t, "SECURITY-8", c.runCommand("", "consume", "probe", "--consumer", "test", "--count", "1") == "False\n")
}
