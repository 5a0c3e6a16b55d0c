package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"
)

func TestOperations(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startDev("--nodes", "4", "--", "--log-format", "json")
	c.runSubtests(map[string]func(*testing.T, *cluster){
		"curl":        testCurl,
		"grpcurl":     testGRPCurl,
		"logs":        testJSONLogs,
		"metrics":     testMetrics,
		"photographs": testPhotographs,
	})
}

func testJSONLogs(t *testing.T, c *cluster) {
	var events []string
	for line := range strings.Lines(c.readFile(c.nodes[1].Name + ".log")) {
		var record struct{ Msg string }
		require.NoError(t, json.Unmarshal([]byte(line), &record), line)
		events = append(events, record.Msg)
	}
	require.Subset(t, events, []string{"node started", "joined cluster"})
}

// scrapeMetrics returns the body of the response, also of an error.
func (c *cluster) scrapeMetrics(node devNode, token string) string {
	return runProgram(c.t, c.directory, "curl", "-sS", "--noproxy", "*", "--cacert", "ca.pem",
		"-H", "Authorization: Bearer "+token, "https://"+node.APIAddress+"/metrics")
}

func (c *cluster) sumMetric(token, series string) (sum float64) {
	for _, node := range c.nodes {
		var value float64
		_, text, _ := strings.Cut(c.scrapeMetrics(node, token), "\n"+series+" ")
		_, err := fmt.Sscan(text, &value)
		require.NoError(c.t, err, series)
		sum += value
	}
	return sum
}

// countNodeSeries returns the number of series of each node, without those that have a pipeline label.
func (c *cluster) countNodeSeries(token string) map[string]int {
	counts := map[string]int{}
	for _, node := range c.nodes {
		var metrics string
		c.waitUntil(node.Name+" has a quorum, and so the series of the cluster", func() bool {
			metrics = c.scrapeMetrics(node, token)
			return strings.Contains(metrics, "\nfurrow_quorum_reachable 1\n")
		})
		for line := range strings.Lines(metrics) {
			if !strings.HasPrefix(line, "#") && !strings.Contains(line, `pipeline="`) {
				counts[node.Name]++
			}
		}
	}
	return counts
}

func testMetrics(t *testing.T, c *cluster) {
	require.Contains(t, c.scrapeMetrics(c.nodes[0], ""), "UNAUTHENTICATED")
	token := c.createToken("monitor")
	initialSeriesCounts := c.countNodeSeries(token)
	c.submitCountingPipeline("measured")
	c.requireDelivery("measured", 1, 1)
	metrics := c.scrapeMetrics(*c.findNode(c.listTasks("measured")[0].Node), token)
	problems, err := promlint.New(strings.NewReader(metrics)).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
	require.Equal(t, 2+50, strings.Count(metrics, `pipeline="measured"`), "a pipeline adds two series to a node, and its one task there adds 50")
	c.runCommand("{name: windowed, stages: [{name: ingest, handler: identity, ttl: 1h}, {name: total, inputs: [ingest], handler: identity, window: {size: 1m}}]}",
		"pipeline", "submit", "-") // Only such stages have some of the documented metrics.
	for _, task := range c.waitUntilHealthy("windowed") {
		metrics += c.scrapeMetrics(*c.findNode(task.Node), token)
	}
	c.runCommand("", "pipeline", "delete", "windowed", "--yes")
	for _, path := range []string{"../../deploy/prometheus/alerts.yaml", "../../docs/deployment.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`furrow_[a-z_]+`).FindAllString(string(content), -1) {
			require.Contains(t, metrics, "# TYPE "+name+" ", path)
		}
	}

	inputCount := c.sumMetric(token, "furrow_input_messages_total")
	c.requireDelivery("measured", 2, 11)
	require.EqualValues(t, 3*10, c.sumMetric(token, "furrow_input_messages_total")-inputCount)
	require.GreaterOrEqual(t, c.sumMetric(token, `furrow_tasks{state="running"}`), 3.0)
	require.Equal(t, initialSeriesCounts, c.countNodeSeries(token), "a pipeline adds no series without a pipeline label")
}

func TestRevokedTokenStopsWorkingOnEveryNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.submitCountingPipeline("survey")
	revoked, other := c.createToken("admin"), c.createToken("read")
	config, id := c.writeConfig(revoked), strings.Split(revoked, ".")[2]
	c.startProcess("follower", "consume", "survey", "--consumer", "follower", "--follow", "--config", config)
	c.runCommand("a\n", "publish", "survey", "--config", config)
	c.waitUntil("the stream is open", func() bool { return strings.Contains(c.readFile("follower.log"), "1 a") })

	c.requireFailure("cannot revoke itself", "", "token", "revoke", id, "--config", config)
	c.requireFailure("INVALID_ARGUMENT: token id of 11 bytes", "", "token", "revoke", id[1:])
	c.runCommand("", "token", "revoke", id)
	expected := "UNAUTHENTICATED: token " + id + " is revoked"
	c.waitUntil("the stream has ended", func() bool { return strings.Contains(c.readFile("follower.log"), expected) })
	acceptsToken := func(node devNode) bool { return !strings.Contains(c.scrapeMetrics(node, revoked), expected) }
	c.waitUntil("no node accepts the token", func() bool { return !slices.ContainsFunc(c.nodes, acceptsToken) })

	c.stopDev()
	c.startDev("--nodes", "4")
	require.False(t, slices.ContainsFunc(c.nodes, acceptsToken), "restarted and new nodes know the revocation")
	c.requireFailure(expected, "", "pipeline", "list", "--config", config)
	c.postJSON(other, "ListPipelines", "{}", http.StatusOK)
}
