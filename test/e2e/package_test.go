package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const repositoryRoot = "../.."

// packageMutex serializes buildPackage, because the release hooks write to the repository.
var packageMutex sync.Mutex

// buildPackage writes a Debian package to outputDirectory, from the definition that `make release` uses. It does
// GoReleaser's part itself, for one architecture: it runs the hooks, and adds the name, the version and the binary.
func buildPackage(t *testing.T, outputDirectory string) (path string) {
	packageMutex.Lock()
	defer packageMutex.Unlock()
	source, err := os.ReadFile(filepath.Join(repositoryRoot, ".goreleaser.yaml"))
	require.NoError(t, err)
	var release struct {
		Before struct{ Hooks []string }
		Nfpms  []map[string]any
	}
	require.NoError(t, yaml.Unmarshal(source, &release))
	for _, hook := range release.Before.Hooks {
		runProgram(t, repositoryRoot, "sh", "-c", hook)
	}

	definition := release.Nfpms[0]
	delete(definition, "formats")
	delete(definition, "file_name_template")
	definition["name"], definition["version"], definition["arch"] = "furrow", "0.0.1", runtime.GOARCH
	definition["contents"] = append(definition["contents"].([]any), map[string]string{"src": furrowPath, "dst": "/usr/bin/furrow"})
	encoded, err := yaml.Marshal(definition)
	require.NoError(t, err)
	definitionPath := filepath.Join(t.TempDir(), "nfpm.yaml")
	require.NoError(t, os.WriteFile(definitionPath, encoded, 0o600))

	path = filepath.Join(outputDirectory, "furrow_0.0.1_"+runtime.GOARCH+".deb")
	runProgram(t, repositoryRoot, "nfpm", "package", "--config", definitionPath, "--target", path)
	return path
}

// TestPackagedServiceCommandRunsNode runs the unit's command without systemd, so it does not test the sandbox.
func TestPackagedServiceCommandRunsNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	path := buildPackage(t, c.directory)
	runProgram(t, c.directory, "dpkg-deb", "--raw-extract", path, "root")
	require.Equal(t, "/etc/furrow/agent.yaml\n", c.readFile("root/DEBIAN/conffiles"))
	runProgram(t, c.directory, "bash", "-ec", "source root/usr/share/bash-completion/completions/furrow; complete -p furrow")

	execStart := regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(c.readFile("root/lib/systemd/system/furrow.service"))[1]
	argv := strings.Fields(strings.ReplaceAll(" "+execStart, " /", " root/"))
	c.runCommand("", "init", "--address", "127.0.0.1:0")
	c.runCommand("", "node", "enroll", "mast1")
	command := c.newCommand(t.Context(), argv[1:]...)
	command.Path = c.getPath(argv[0])
	command.Env = append(command.Env, "FURROW_DATA_DIR=data", "FURROW_CREDENTIALS=mast1.pem", "FURROW_LISTEN=127.0.0.1:0", "FURROW_API=127.0.0.1:0")
	c.startCommand("mast1", command)
	_, apiAddress := c.waitForAddresses("mast1")
	c.runCommand("", "cluster", "bootstrap", "--address", apiAddress)
}
