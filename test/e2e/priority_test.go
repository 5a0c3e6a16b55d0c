package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/overview/overviewtest"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const priorityClientProgram = `
from furrow.client import Client
with Client.from_config() as client, client.open_producer("survey") as producer:
    producer.publish("python")
`

func TestPriorityPassesEachInterface(t *testing.T) {
	t.Parallel()
	const fileFormat = "{name: survey, priority: %s, stages: [{name: first, handler: identity}, {name: last, inputs: [first], handler: identity}]}"
	c := startCluster(t, 4)
	c.requireFailure(`line 1: priority is "high"; expected realtime, normal or bulk`, fmt.Sprintf(fileFormat, "high"), "pipeline", "validate", "-")
	for _, step := range [][2]string{{"submit", "bulk"}, {"update", "realtime"}} {
		c.runCommand(fmt.Sprintf(fileFormat, step[1]), "pipeline", step[0], "-")
		c.runCommand("command", "publish", "survey")
		python := exec.CommandContext(t.Context(), "python3", "-c", priorityClientProgram)
		python.Env = c.newCommand(t.Context()).Env
		python.Env = append(python.Env, "PYTHONPATH=../../sdk/python")
		output, err := python.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, "command\npython\n", c.runCommand("", "consume", "survey", "--consumer", "test", "--count", "2"))
		require.Regexp(t, "survey .* "+step[1], c.runCommand("", "pipeline", "list"))
		require.Contains(t, c.runCommand("", "pipeline", "status", "survey"), "Priority: "+step[1]+".")
	}
}

func TestDashboardShowsThePriority(t *testing.T) {
	t.Parallel()
	fleet := overviewtest.NewFleet(9, 1)
	fleet.Authority.Apply(controlstate.CreatePipeline{ID: 99, Spec: &furrowv1.PipelineSpec{
		Name: "images", Priority: furrowv1.Priority_PRIORITY_BULK, Stages: []*furrowv1.StageSpec{{Name: "copy", Handler: "identity", Parallelism: 1}},
	}})
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, fleet)))
	b.selectPipeline("images")
	b.waitForText("#pipeline-detail h2", "bulk priority")
}
