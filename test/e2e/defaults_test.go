package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
)

func TestCommandsPreserveTheOperatorsFiles(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.runCommand("", "init")
	c.runCommand("", "node", "enroll", "node1")
	c.requireFailure("ALREADY_EXISTS.*authority.pem", "", "dev", "--dir", ".")

	require.NoError(t, os.Mkdir(c.getPath("artifacts"), 0o700))
	path := c.writeFile("artifacts/model", "weights")
	c.requireFailure(`contains "artifacts"`, "",
		"agent", "--data-dir", ".", "--credentials", "node1.pem", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
	require.FileExists(t, path)
}

func TestDefaultsLoseNoResultAndLeakNoKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.requireFailure("authority.pem holds cluster credentials",
		"{name: leak, stages: [{name: run, command: [python3, main.py], artifact: .}]}", "pipeline", "submit", "-")
	c.writeConfig(c.createToken("admin"))
	c.requireFailure("other.yaml holds cluster credentials",
		"{name: leak, stages: [{name: run, command: [python3, main.py], artifact: other.yaml}]}", "pipeline", "submit", "-")

	for _, name := range []string{"north", "south"} {
		c.submitCountingPipeline(name)
		c.runCommand(name+"\n", "publish", name)
	}
	c.runCommand("", "consume", "north", "--consumer", "test", "--count", "1", "--output-dir", "results")
	c.requireFailure("ALREADY_EXISTS", "", "consume", "south", "--consumer", "test", "--count", "1", "--output-dir", "results")
	require.Equal(t, "1 north", c.readFile("results/output-0-000000000001"))

	token := c.createToken("monitor")
	for _, procedure := range []string{"Fetch", "Acknowledge", "DeleteConsumer"} {
		c.postJSON(token, procedure, `{"pipeline": "south", "consumer": "test"}`, http.StatusForbidden)
	}
	require.Equal(t, "1 south\n", c.runCommand("", "consume", "south", "--consumer", "test", "--count", "1"))
}

func TestReadTokenUsesOnlyItsOwnCursors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.requireDelivery("survey", 1, 1)
	c.runCommand("line-2\n", "publish", "survey")

	requireRefusal := func(token string) {
		for procedure, fields := range map[string]string{
			"Fetch": "", "DeleteConsumer": "", "Acknowledge": `, "cursors": [{"stage": "output", "sequence": 2}]`,
		} {
			c.postJSON(token, procedure, `{"pipeline": "survey", "consumer": "test"`+fields+"}", http.StatusForbidden)
		}
		c.requireFailure("PERMISSION_DENIED.*--consumer", "", "consume", "survey", "--consumer", "test", "--config", c.writeConfig(token))
	}
	requireRefusal(c.createToken("read"))
	requireRefusal(c.createToken("read", "--consumer", "tablet.1"))

	// A replacement token continues at the same cursor.
	for _, expected := range []string{"2 line-2\n", "3 line-3\n"} {
		config := c.writeConfig(c.createToken("read", "--consumer", "other", "--consumer", "tablet.1"))
		require.Equal(t, expected, c.runCommand("", "consume", "survey", "--consumer", "tablet.1", "--count", "1", "--config", config))
		c.runCommand("line-3\n", "publish", "survey", "--producer", "once")
	}
	c.requireResults("survey", 2, 3)
}

func TestTaskCannotReadItsNodesCredentialsOrWAL(t *testing.T) {
	t.Parallel()
	if exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "true").Run() != nil {
		t.Skip("hiding files in the temporary directory needs user namespaces")
	}
	const script = `
import furrow, glob, os, tempfile
@furrow.stateless
def measure_files(context, message):
    node = message.payload.decode()
    with tempfile.TemporaryFile():
        context.emit("", str(sum(len(open(path, "rb").read(1)) for path in [node + ".pem", *glob.glob(node + "/wal/*")])))
measure_files.run()
`
	c := startCluster(t, 3)
	c.startAgent("drone", "--join", c.listMembers()[0].Address, "--label", "class=drone")
	c.runCommand(fmt.Sprintf("{name: files, stages: [{name: measure, command: [python3, -c, %q], constraints: {class: drone}}]}", script),
		"pipeline", "submit", "-")
	c.waitUntilHealthy("files")
	c.runCommand(c.getPath("drone")+"\n", "publish", "files")
	require.Equal(t, "0\n", c.runCommand("", "consume", "files", "--consumer", "test", "--count", "1"))
}

func TestWipedNodeRefusesABootstrapFromARevokedToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	revoked := c.createToken("admin")
	c.runCommand("", "token", "revoke", revoked)
	c.stopDev()
	require.NoError(t, os.RemoveAll(c.nodes[0].DataDirectory))
	argv := c.nodes[0].Argv
	c.startProcess("wiped", argv[1:slices.Index(argv, "--join")]...)
	c.waitForAddresses("wiped")

	c.postJSON(revoked, "Bootstrap", "{}", http.StatusForbidden)
	c.requireFailure("INVALID_ARGUMENT", "", "token", "create", "--role", "founder")
	c.requireFailure("authority.pem", "", "cluster", "bootstrap", "--dir", t.TempDir())
	require.False(t, c.getClusterStatus().IsMember)
}

func TestClientsSendNothingToARevokedNode(t *testing.T) {
	t.Parallel()
	const script = `
import sys, furrow.client
furrow.client.Client.from_config(sys.argv[1], timeout_seconds=1).create_consumer("absent", "test").fetch()
`
	c := startCluster(t, 3)
	c.runCommand("", "node", "enroll", "stolen")
	c.runCommand("", "node", "revoke", "stolen", "--address", c.nodes[0].APIAddress)
	// This node does not know that it is revoked.
	c.startProcess("stolen", "agent", "--data-dir", "stolen", "--credentials", "stolen.pem", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0")
	_, stolenAddress := c.waitForAddresses("stolen")
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(t, err)

	for language, newCommand := range map[string]func(configPath string) *exec.Cmd{
		"go": func(configPath string) *exec.Cmd {
			return c.newCommand(t.Context(), "pipeline", "status", "absent", "--config", configPath, "--timeout", "1s")
		},
		"python": func(configPath string) *exec.Cmd {
			command := exec.CommandContext(t.Context(), "python3", "-c", script, configPath)
			command.Dir = "../../sdk/python"
			return command
		},
	} {
		waitForError := func(address, expected string) {
			config.Addresses, config.DisableDiscovery = []string{address}, true
			encoded, err := config.Encode()
			require.NoError(t, err)
			c.waitUntil(language+" client reports "+expected, func() bool {
				output, _ := newCommand(c.writeFile(language+".yaml", string(encoded))).CombinedOutput()
				c.lastOutput = string(output)
				return strings.Contains(c.lastOutput, expected)
			})
		}
		waitForError(c.nodes[0].APIAddress, "NOT_FOUND")
		waitForError(stolenAddress, `node "stolen" is revoked`)
	}
	require.Equal(t, c.readFile("go.yaml.revoked"), c.readFile("python.yaml.revoked"))
}

func TestLargestPipelineFileSurvivesARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	prefix, suffix := strings.TrimSuffix(fmt.Sprintf(countingPipeline, "large"), "}\n")+", config: {table: ", "}}\n"
	definition := prefix + strings.Repeat("x", 1<<20-len(prefix+suffix)) + suffix
	c.requireFailure("TOO_LARGE", definition+"\n", "pipeline", "submit", "-")
	c.runCommand(definition, "pipeline", "submit", "-")
	c.stopDev()
	c.startDev()
	c.requireDelivery("large", 1, 3)
}

func TestConsumeKeepsTheResultsThatAFailedReaderLeftInItsPipe(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells the writer of a pipe how much is unread")
	}
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	c.runCommand("line-1\n", "publish", "survey")
	command := c.newCommand(t.Context(), "consume", "survey", "--consumer", "test", "--follow")
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = pipe.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
	require.NoError(t, command.Process.Signal(os.Interrupt))
	_ = command.Wait()
	require.Equal(t, "1 line-1\n", c.runCommand("", "consume", "survey", "--consumer", "test"))
}
