package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type pipelineHealth struct {
	Name   string
	Health struct{ State, Cause, Remedy string }
}

// The states that take time to arise are tested on the simulator, in internal/node/status/health.
func TestHealth(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runSubtests(map[string]func(*testing.T, *cluster){
		"interfaces agree": testInterfacesAgreeOnHealth,
		"resume":           testResumeRestartsAFailedTask,
		"consumers":        testConsumerList,
	})

	hasSurvivingTask := slices.ContainsFunc(c.listTasks("counted"), func(task taskStatus) bool { return task.Node == "node1" })
	killTime := time.Now()
	c.signalNodes(syscall.SIGKILL, "node2", "node3")
	require.Regexp(t, `Nodes: +1 live of 3\n +silent: node2,node3\n`, c.runCommand("", "cluster", "status"))
	const unknownRow = `(?m)^counted +1 +no +3 +3 +unknown +- +normal$`
	if hasSurvivingTask {
		// That task is stalled after the timeout of its followers. Until then, the only valid health is unknown.
		const stallTimeout = 10 * time.Second
		stalledRow, deadline := regexp.MustCompile(`(?m)^counted +1 +no +3 +3 +stalled +(\d+s) +normal$`), time.Now().Add(stallTimeout)
		c.waitUntil("the pipeline is stalled", func() bool {
			isOverdue := time.Now().After(deadline) // The duration of a slow command does not count.
			output := c.runCommand("", "pipeline", "list")
			if match := stalledRow.FindStringSubmatch(output); match != nil {
				// The pipeline has no backlog, so its lag is the duration of the stall.
				lag, err := time.ParseDuration(match[1])
				require.NoError(t, err)
				require.LessOrEqual(t, lag, time.Since(killTime).Round(time.Second))
				return true
			}
			require.Regexp(t, unknownRow, output)
			require.False(t, isOverdue, "the pipeline is not stalled after %v:\n%s", stallTimeout, output)
			return false
		})
	} else {
		require.Regexp(t, unknownRow, c.runCommand("", "pipeline", "list"))
	}
	c.waitUntil("the remedy names the quorum", func() bool {
		return strings.Contains(c.runCommand("", "pipeline", "status", "counted"), "remedy:  the quorum is missing")
	})
	require.Regexp(t, `unreachable +- +- +- +- +owner "node\d" did not answer`, c.runCommand("", "pipeline", "status", "counted"))
	require.Contains(t, c.runCommand("", "pipeline", "status", "counted", "--json"), `"backlog_count": null`)
	c.requireFailure("the list lacks the cursors of the tasks", "", "consumer", "list", "counted")

	c.signalNodes(syscall.SIGKILL, "node1")
	c.relaunchNode("node1") // Without a quorum it cannot become a member again.
	c.waitUntil("node1 answers", func() bool { _, err := c.tryCommand("", "cluster", "status"); return err == nil })
	require.Regexp(t, `(?m)^node1 +up .*\nnode2 +silent .*\nnode3 +silent `, c.runCommand("", "node", "list"))
	require.NotContains(t, c.scrapeMetrics(c.nodes[0], c.createToken("monitor")), "furrow_cluster_nodes")
	c.nodes = c.nodes[:1]
	c.requireAlerts(`group by (alertname) (ALERTS{alertstate="firing", alertname="FurrowNoQuorum"})`, `alertname="FurrowNoQuorum"`)
}

// findWorstMetric returns the label "health" that `topk(1, furrow_pipeline_health{pipeline=...})` selects.
func findWorstMetric(metrics, pipeline string) string {
	matches := regexp.MustCompile(`furrow_pipeline_health\{health="(\w+)",pipeline="`+pipeline+`"\} (\d)`).FindAllStringSubmatch(metrics, -1)
	return slices.MaxFunc(append(matches, []string{"", "no series", ""}), func(a, b []string) int { return strings.Compare(a[2], b[2]) })[1]
}

func testInterfacesAgreeOnHealth(t *testing.T, c *cluster) {
	const pipelineFile = "{name: %s, stages: [{name: only, handler: identity, %s}]}"
	c.runCommand(fmt.Sprintf(pipelineFile, "idle", ""), "pipeline", "submit", "-")
	c.runCommand(fmt.Sprintf(pipelineFile, "held", ""), "pipeline", "submit", "-")
	c.runCommand("", "pipeline", "pause", "held")
	c.runCommand(fmt.Sprintf(pipelineFile, "pinned", "constraints: {class: sprayer}"), "pipeline", "submit", "-")
	c.failWithPayload("broken", "tile")
	c.runCommand(fmt.Sprintf("{name: lossy, stages: [{name: only, command: [python3, broken.py], artifact: %q, max_attempts: 1, on_failure: dead_letter}]}",
		c.getPath("broken.py")), "pipeline", "submit", "-")
	c.runCommand("tile\n", "publish", "lossy")
	c.waitUntilHealthy("lossy")

	token, metrics := c.createToken("read"), ""
	for _, node := range c.nodes {
		metrics += c.scrapeMetrics(node, token)
	}
	listed := queryJSON[struct{ Pipelines []pipelineHealth }](c, "pipeline", "list").Pipelines
	var overview struct{ Pipelines []pipelineHealth }
	require.NoError(t, json.Unmarshal([]byte(c.postJSON(token, "GetOverview", "{}", http.StatusOK)), &overview))
	listText, statusText := c.runCommand("", "pipeline", "list"), c.runCommand("", "cluster", "status")
	require.Contains(t, statusText, "(1 failed, 1 stalled, 1 dead_lettering)")
	c.requireAlerts(`group by (alertname, pipeline) (ALERTS{alertstate="firing", pipeline=~"idle|held|pinned|broken|lossy"})`,
		`alertname="FurrowPipelineStopped", pipeline="pinned"`, `alertname="FurrowPipelineStopped", pipeline="broken"`,
		`alertname="FurrowPipelineDeadLettering", pipeline="lossy"`)
	for name, state := range map[string]string{"idle": "healthy", "held": "paused", "pinned": "stalled", "broken": "failed", "lossy": "dead_lettering"} {
		expected := queryJSON[pipelineHealth](c, "pipeline", "status", name)
		require.Equal(t, state, expected.Health.State, name)
		require.Contains(t, listed, expected)
		require.Contains(t, overview.Pipelines, expected)
		require.Equal(t, state, findWorstMetric(metrics, name))
		require.Regexp(t, `(?m)^`+name+` .* `+state+` `, listText)
		explanation := fmt.Sprintf("  cause:   %s\n  remedy:  %s\n", strings.ReplaceAll(expected.Health.Cause, "\n", `\n`), expected.Health.Remedy)
		for _, text := range []string{listText, statusText} {
			require.Equal(t, state != "healthy" && state != "paused", strings.Contains(text, explanation), "%s in %s", name, text)
		}
	}
}

func testConsumerList(t *testing.T, c *cluster) {
	c.submitCountingPipeline("counted")
	c.runCommand("a\nb\nc\n", "publish", "counted")
	c.waitUntil("the results wait for a consumer", func() bool {
		output, _ := c.tryCommand("", "consumer", "list", "counted")
		return regexp.MustCompile(`(?m)^\(none\) +results +3 `).MatchString(output)
	})
	c.runCommand("", "consume", "counted", "--consumer", "reprot", "--count", "2")
	require.NotContains(t, c.lastOutput, "missed")
	require.Regexp(t, `"missedCount": ?"2"`, c.postJSON(c.createToken("admin"), "Fetch", `{"pipeline": "counted", "consumer": "report", "waitMs": 5000}`, http.StatusOK))
	c.runCommand("", "consume", "counted", "--consumer", "report")
	require.Contains(t, c.lastOutput, `warning: consumer "report" missed the first 2 messages of output/0`)
	c.runCommand("", "consume", "counted", "--consumer", "report")
	require.Empty(t, c.lastOutput)
	require.Regexp(t, `^NAME +READS +UNACKNOWLEDGED +LAG +MISSED\nreport +results +0 +0s +2\nreprot +results +1 +\w+ +0\n$`,
		c.runCommand("", "consumer", "list", "counted"))
	c.runCommand("", "consumer", "delete", "counted", "reprot")
	require.NotContains(t, c.runCommand("", "consumer", "list", "counted"), "reprot")
}

func testResumeRestartsAFailedTask(t *testing.T, c *cluster) {
	c.submitHandler("sink", fmt.Sprintf("context.emit(message.key, open(%q, 'rb').read())", c.getPath("database")))
	c.startProcess("sink", "publish", "sink", "--file", c.writeFile("row", "row"), "--timeout", waitTimeout.String())
	c.waitUntil("the task has failed", func() bool { return c.listTasks("sink")[0].State == "failed" })
	c.writeFile("database", "available")
	require.Equal(t, "Restarted the failed tasks of pipeline sink: only/0.\n", c.runCommand("", "pipeline", "resume", "sink"))
	require.Equal(t, "available\n", c.runCommand("", "consume", "sink", "--consumer", "test", "--count", "1"))
	require.Equal(t, "Pipeline sink is not paused, and no task reports a failure.\n", c.runCommand("", "pipeline", "resume", "sink"))
}
