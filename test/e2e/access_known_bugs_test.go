package e2e

import (
	"strings"
	"testing"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestDefaultPublishTokenCannotUseTheProducerOfAnotherToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.runCommand("line\n", "publish", "survey", "--producer", "camera")
	_, err := c.tryCommand("line\n", "publish", "survey", "--producer", "camera", "--append", "--config", c.writeConfig(c.createToken("publish")))
	knownbug.ExpectFailure(t, "SECURITY-7", err != nil && strings.Contains(c.lastOutput, "PERMISSION_DENIED"))
}
