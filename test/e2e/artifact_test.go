package e2e

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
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
	c.requireFailure(`line 3.*TOO_LARGE.*10 GiB.*4.0 GiB.*data/model`, "", "pipeline", "update", pipelinePath)
	c.writeFile("coded.yaml", fmt.Sprintf(artifactPipeline, "./missing"))
	c.requireFailure(`missing of stage run.*no such file`, "", "pipeline", "update", pipelinePath)
	c.writeFile("coded.yaml", fmt.Sprintf(artifactPipeline, "sha256:"+strings.Repeat("0", 64)))
	c.requireFailure(`DATA_UNAVAILABLE.*artifact 0{64}`, "", "pipeline", "update", pipelinePath)
}

const (
	mountedPipeline = `name: mounted
stages:
  - name: run
    command: [python3, main.py]
    artifacts:
      - {path: ./code}
      - {path: ./weights.bin, mount: models/model.onnx}
      - {path: ./native, mount: env, arch: %s}
      - {path: ./foreign, mount: env, arch: s390x}
`
	mountedTask = `import hashlib, os, pathlib
import furrow

@furrow.stateless
def describe(context, message):
    digest = hashlib.sha256(pathlib.Path("models/model.onnx").read_bytes()).hexdigest()
    context.emit(message.key, f"%s {digest} {os.listdir('env')}")

describe.run()
`
)

func writeRandomFile(t testing.TB, path string, sizeBytes int64, seed byte) (digest string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := os.Create(path)
	require.NoError(t, err)
	hash := sha256.New()
	_, err = io.CopyN(io.MultiWriter(file, hash), rand.NewChaCha8([32]byte{seed}), sizeBytes)
	require.NoError(t, errors.Join(err, file.Close()))
	return hex.EncodeToString(hash.Sum(nil))
}

func TestArtifactsAreMountedAndUpdatedSeparately(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	digest := writeRandomFile(t, c.getPath("weights.bin"), 6_000_000, 1)
	for _, path := range []string{"native/library", "foreign/other", "code/main.py"} {
		writeRandomFile(t, c.getPath(path), 10, 2)
	}
	c.writeFile("code/main.py", fmt.Sprintf(mountedTask, "first"))
	pipelinePath := c.writeFile("mounted.yaml", fmt.Sprintf(mountedPipeline, runtime.GOARCH))
	processMessage := func() string {
		c.runCommand("input\n", "publish", "mounted")
		return c.runCommand("", "consume", "mounted", "--consumer", "test", "--count", "1")
	}

	c.runCommand("", "pipeline", "validate", pipelinePath)
	c.runCommand("", "pipeline", "submit", pipelinePath)
	require.Contains(t, processMessage(), "first "+digest+" ['library']")
	c.signalNodes(syscall.SIGKILL, c.waitUntilHealthy("mounted")[0].Node)
	require.Contains(t, processMessage(), "first "+digest+" ['library']")

	c.writeFile("code/main.py", fmt.Sprintf(mountedTask, "second"))
	c.runCommand("", "pipeline", "update", pipelinePath)
	c.waitUntil("the new code runs", func() bool { return strings.Contains(processMessage(), "second "+digest) })
	digest = writeRandomFile(t, c.getPath("weights.bin"), 3_000_000, 3)
	c.runCommand("", "pipeline", "update", pipelinePath)
	c.waitUntil("the new model is used", func() bool { return strings.Contains(processMessage(), "second "+digest) })

	c.runCommand(strings.NewReplacer("mounted", "foreign", "./", c.directory+"/").Replace(fmt.Sprintf(mountedPipeline, "mips")), "pipeline", "submit", "-")
	c.waitUntil("the task says what it lacks", func() bool {
		return strings.Contains(c.runCommand("", "pipeline", "status", "foreign"), "the architecture mips or s390x")
	})
}

func TestBadArtifactsFailWithTheirLine(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	writeRandomFile(t, c.getPath("code/models/model.onnx"), 10, 1)
	writeRandomFile(t, c.getPath("code/main.py"), 10, 1)
	writeRandomFile(t, c.getPath("main.py"), 10, 1)
	writeRandomFile(t, c.getPath("huge/part"), 0, 1)
	require.NoError(t, os.Truncate(c.getPath("huge/part"), 4<<30+1))
	require.NoError(t, os.Mkdir(c.getPath("linked"), 0o700))
	require.NoError(t, os.Symlink(c.getPath("main.py"), c.getPath("linked/main.py")))
	for element, expected := range map[string]string{
		"{path: ./missing}": `missing of stage run.*no such file`,
		"{path: ./huge}":    `TOO_LARGE.*4294967297 bytes.*limit is 4294967296`,
		"{path: ./linked}":  `symbolic link.*outside the artifact`,
		"{path: ./main.py}": `"main.py" of artifact ./main.py collides with that of ./code in line 6`,
		"{path: ./main.py, mount: models/model.onnx}": `"models/model.onnx".*collides`,
		"{path: ./main.py, mount: models}":            `"models".*collides`,
		"{path: ./code, mount: main.py/code}":         `"main.py".*collides`,
	} {
		path := c.writeFile("bad.yaml", "name: bad\nstages:\n  - name: run\n    command: [./run]\n    artifacts:\n      - {path: ./code}\n      - "+element)
		c.requireFailure("line 7: .*"+expected, "", "pipeline", "validate", path)
	}
}

func TestStageThatFitsNoNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startDev("--nodes", "3", "--", "--disk-limit", "64MiB")
	for _, name := range []string{"first", "second"} { // Zeros take their space only when they are unpacked.
		require.NoError(t, os.Truncate(c.writeFile(name, name), 40<<20))
	}
	const pipeline = "name: large\nstages:\n  - {name: run, command: [./run], artifacts: [%s]}\n"
	path := c.writeFile("large.yaml", fmt.Sprintf(pipeline, "{path: ./first}, {path: ./second}"))
	c.requireFailure(`TOO_LARGE.*stage "run": its artifacts need 80 MiB.*disk-limit.*64 MiB`, "", "pipeline", "submit", path)

	writeRandomFile(t, c.getPath("first"), 30<<20, 1)
	c.requireFailure(`line 3: artifact .*first.*TOO_LARGE.*needs 83 MiB.*64 MiB`, "", "pipeline", "submit", path)
}

func TestUploadResumesAfterTheLossOfItsNode(t *testing.T) {
	t.Parallel()
	const sizeBytes = 40_000_000
	c := startCluster(t, 5)
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(t, err)
	uploadFile := func(sizeBytes int64, onProgress func(client.UploadProgress)) {
		connection, err := client.New(config)
		require.NoError(t, err)
		defer connection.Close()
		writeRandomFile(t, c.getPath("model"), sizeBytes, 1)
		artifact, err := client.OpenArtifact(c.getPath("model"))
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		require.NoError(t, connection.UploadChunks(ctx, artifact, client.UploadOptions{Pipeline: "survey", OnProgress: onProgress}))
	}
	countCopies := func(node devNode) int { return strings.Count(c.readFile(node.Name+".log"), "artifact stored") }
	uploadFile(10, nil)
	holder := c.nodes[slices.IndexFunc(c.nodes, func(node devNode) bool { return countCopies(node) > 0 })]

	config.Addresses = []string{holder.APIAddress}
	killHolder, last := sync.OnceValue(func() error { return syscall.Kill(holder.PID, syscall.SIGKILL) }), client.UploadProgress{}
	uploadFile(sizeBytes, func(progress client.UploadProgress) {
		if last = progress; progress.SentBytes > sizeBytes*3/4 {
			assert.NoError(t, killHolder())
		}
	})
	require.True(t, last.IsStored)
	require.Less(t, last.SentBytes, int64(sizeBytes*3/2))
	require.Equal(t, 1, countCopies(holder))
}
