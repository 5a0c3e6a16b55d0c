package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireAlerts evaluates the shipped rules with Prometheus, as if every node had reported its current metrics for ten
// minutes. expected has the labels of each result of query.
func (c *cluster) requireAlerts(query string, expected ...string) {
	c.t.Helper()
	type object = map[string]any
	var series, samples []object
	token := c.createToken("monitor")
	for _, node := range c.nodes {
		for _, match := range regexp.MustCompile(`(?m)^(furrow_\w+)\{?(.*?)\}? (\S+)$`).FindAllStringSubmatch(c.scrapeMetrics(node, token), -1) {
			series = append(series, object{"series": fmt.Sprintf("%s{instance=%q,%s}", match[1], node.Name, match[2]), "values": match[3] + "+0x10"})
		}
	}
	for _, labels := range expected {
		samples = append(samples, object{"labels": "{" + labels + "}", "value": 1})
	}
	rulesPath, err := filepath.Abs(filepath.Join(repositoryRoot, "deploy/prometheus/alerts.yaml"))
	require.NoError(c.t, err)
	definition, err := json.Marshal(object{"rule_files": []string{rulesPath}, "tests": []object{{
		"interval": "1m", "input_series": series,
		"promql_expr_test": []object{{"expr": query, "eval_time": "10m", "exp_samples": samples}},
	}}})
	require.NoError(c.t, err)
	runProgram(c.t, c.directory, "promtool", "test", "rules", c.writeFile("rules-test.json", string(definition)))
}

func TestForgottenConsumerIsNamedAndAlertsWhenPublishingBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startDev("--nodes", "3", "--", "--disk-limit", "64MiB")
	c.runCommand("{name: survey, stages: [{name: only, handler: identity}]}", "pipeline", "submit", "-")
	c.runCommand("", "consume", "survey", "--consumer", "reprot")
	const query = `group by (alertname) (ALERTS{alertstate="firing", alertname=~"FurrowDiskFilling|FurrowPipelineStopped"})`
	c.requireAlerts(query)

	command := c.newCommand(c.newBoundedContext(), "publish", "survey")
	command.Stdin = strings.NewReader(strings.Repeat(strings.Repeat("x", 500_000)+"\n", 128))
	c.startCommand("publish", command)
	c.waitUntil("the consumer is named", func() bool {
		return regexp.MustCompile(`survey is blocked.*\n.*consumer "reprot".*\n.*furrow consumer delete survey reprot`).MatchString(c.runCommand("", "cluster", "status"))
	})
	c.requireAlerts(query, `alertname="FurrowDiskFilling"`, `alertname="FurrowPipelineStopped"`)

	c.runCommand("", "consumer", "delete", "survey", "reprot")
	consume := c.newCommand(t.Context(), "consume", "survey", "--consumer", "report", "--follow")
	consume.Stdout = io.Discard
	c.startCommand("consume", consume)
	require.NoError(t, command.Wait())
}
