package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	artifactPipeline = "name: coded\nstages:\n  - {name: run, command: [python3, main.py], artifact: %q}\n"
	artifactTask     = `import pathlib
import furrow

@furrow.stateless
def describe(context, message):
    context.emit(message.key, f"%s {len(pathlib.Path('data/model').read_bytes())}")

describe.run()
`
	curlUploadScript = `printf '{"archive": "%s"}' "$(tar -czC code . | base64 | tr -d '\n')" |
curl -sS --noproxy '*' --cacert ca.pem -H "Authorization: Bearer $1" --json @- "https://$2/furrow.v1.ArtifactService/UploadArtifact"`
)

func TestArtifactSurvivesFailoverAndUpdate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 6)
	model := make([]byte, 20_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(model)
	require.NoError(t, os.MkdirAll(c.getPath("code/data"), 0o700))
	c.writeFile("code/data/model", string(model))
	c.writeFile("code/main.py", fmt.Sprintf(artifactTask, "first"))
	pipelinePath := c.writeFile("coded.yaml", fmt.Sprintf(artifactPipeline, "./code"))
	processMessage := func() string {
		c.runCommand("input\n", "publish", "coded")
		return c.runCommand("", "consume", "coded", "--consumer", "test", "--count", "1")
	}

	c.runCommand("", "pipeline", "submit", pipelinePath)
	require.Contains(t, processMessage(), "first 20000000")

	owner := c.waitUntilHealthy("coded")[0].Node
	c.signalNodes(syscall.SIGKILL, owner)
	require.Contains(t, processMessage(), "first 20000000")

	c.writeFile("code/main.py", fmt.Sprintf(artifactTask, "second"))
	c.runCommand("", "pipeline", "update", pipelinePath)
	c.waitUntil("the new code runs", func() bool { return strings.Contains(processMessage(), "second 20000000") })

	c.writeFile("code/main.py", fmt.Sprintf(artifactTask, "third"))
	c.writeFile("code/data/model", "small")
	survivor := c.nodes[slices.IndexFunc(c.nodes, func(node devNode) bool { return node.Name != owner })]
	var uploaded struct{ Hash string }
	response := runProgram(t, c.directory, "sh", "-c", curlUploadScript, "sh", c.createToken("admin"), survivor.APIAddress)
	require.NoError(t, json.Unmarshal([]byte(response), &uploaded))
	c.runCommand(fmt.Sprintf(artifactPipeline, "sha256:"+uploaded.Hash), "pipeline", "update", "-")
	c.waitUntil("the code from curl runs", func() bool { return strings.Contains(processMessage(), "third 5") })
	response = runProgram(t, c.directory, "sh", "-c", curlUploadScript, "sh", c.createToken("read"), survivor.APIAddress)
	require.Contains(t, response, "PERMISSION_DENIED")

	require.NoError(t, os.Truncate(c.getPath("code/data/model"), 10<<30))
	c.requireFailure(`TOO_LARGE.*256 MiB.*data/model`, "", "pipeline", "update", pipelinePath)
	c.writeFile("coded.yaml", fmt.Sprintf(artifactPipeline, "./missing"))
	c.requireFailure(`missing of stage run.*no such file`, "", "pipeline", "update", pipelinePath)
	c.writeFile("coded.yaml", fmt.Sprintf(artifactPipeline, "sha256:"+strings.Repeat("0", 64)))
	c.requireFailure(`DATA_UNAVAILABLE.*artifact 0{64}`, "", "pipeline", "update", pipelinePath)
}
