package e2e

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandsPreserveTheOperatorsFiles(t *testing.T) {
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
	c := startCluster(t, 3)
	c.requireFailure("authority.pem holds cluster credentials",
		"{name: leak, stages: [{name: run, command: [python3, main.py], artifact: .}]}", "pipeline", "submit", "-")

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
