package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const plotCount = 200

// plotPipeline runs testdata/assign_plots.py, and records the plots that its consumer receives.
type plotPipeline struct {
	name, kind, environment string
	// stopReason, if not empty, is the reason with which the task may stop instead of assigning all plots.
	stopReason string
	assigned   []string
}

func (p *plotPipeline) submitAndAddPlots(c *cluster) {
	script, err := filepath.Abs("testdata/assign_plots.py")
	require.NoError(c.t, err)
	c.runCommand(fmt.Sprintf(`{name: %s, stages: [{name: assign, command: [env, %s python3, %q], config: {kind: %q}}]}`,
		p.name, p.environment, script, p.kind), "pipeline", "submit", "-")
	p.publishLines(c, "add "+strings.Join(listPlots(), "\nadd ")+"\n")
}

func listPlots() (plots []string) {
	for number := range plotCount {
		plots = append(plots, strconv.Itoa(number))
	}
	return plots
}

func (p *plotPipeline) publishLines(c *cluster, lines string) {
	c.runCommand(lines, "publish", p.name, "--key-separator", " ")
}

func (p *plotPipeline) assignPlots(c *cluster, count int) {
	p.publishLines(c, strings.Repeat("assign plot\n", count))
	for line := range strings.Lines(c.runCommand("", "consume", p.name, "--consumer", "test", "--count", strconv.Itoa(count))) {
		p.assigned = append(p.assigned, strings.Fields(line)[0])
	}
}

func TestPythonStateIsRecoveredExactlyOrTheTaskStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	pipelines := []*plotPipeline{
		{name: "async", kind: "str", environment: "USE_ASYNC=1,"},
		{name: "hash-seed", kind: "str", environment: "PYTHONHASHSEED=random,", stopReason: "another (state|runtime)"},
		// These states are too large for a checksum.
		{name: "large-str", kind: "str", environment: "IMAGE_BYTES=1100000,"},
		{name: "large-none", kind: "none", environment: "IMAGE_BYTES=1100000,", stopReason: "hashed by address"},
		{name: "large-address", kind: "address", environment: "IMAGE_BYTES=1100000,", stopReason: "hashed by address"},
		{name: "large-custom", kind: "custom", environment: "IMAGE_BYTES=1100000,", stopReason: "another state"},
		{name: "large-local", kind: "local", environment: "IMAGE_BYTES=1100000,", stopReason: "another state"},
	}
	for _, kind := range []string{"str", "bytes", "int", "tuple", "frozenset", "dataclass", "random"} {
		pipelines = append(pipelines, &plotPipeline{name: kind, kind: kind})
	}
	for _, kind := range []string{"none", "address", "urandom"} {
		pipelines = append(pipelines, &plotPipeline{name: kind, kind: kind, stopReason: "another state"})
	}
	epochs := map[string]uint64{}
	for _, pipeline := range pipelines {
		pipeline.submitAndAddPlots(c)
		epochs[pipeline.name] = c.listTasks(pipeline.name)[0].Epoch
		pipeline.assignPlots(c, plotCount-50)
		pipeline.publishLines(c, "ignore "+strings.Repeat("x", 200_000)+"\n") // Causes a checkpoint.
		pipeline.assignPlots(c, 25)
	}

	pipelines = slices.DeleteFunc(pipelines, func(pipeline *plotPipeline) (hasStopped bool) {
		var status taskStatus
		c.waitUntil(pipeline.name+" is replicated", func() bool {
			status = c.listTasks(pipeline.name)[0]
			hasStopped = status.State == "replay_diverged" // Rebalancing may have caused a replay already.
			return hasStopped || status.State == "running" && !status.IsUnderReplicated && len(status.Replicas) == 3
		})
		if hasStopped {
			require.Greater(t, status.Epoch, epochs[pipeline.name], "%s has stopped on its first owner", pipeline.name)
			pipeline.requireOutcome(t, status)
		}
		epochs[pipeline.name] = status.Epoch
		return hasStopped
	})
	killedNode := c.listTasks("str")[0].Node
	for _, pipeline := range pipelines {
		if c.listTasks(pipeline.name)[0].Node != killedNode {
			c.runCommand("", "task", "move", pipeline.name, "assign")
		}
	}
	c.signalNodes(syscall.SIGKILL, killedNode)

	for _, pipeline := range pipelines {
		var status taskStatus
		c.waitUntil(pipeline.name+" has been replayed", func() bool {
			status = c.listTasks(pipeline.name)[0]
			return status.Epoch > epochs[pipeline.name] && status.Node != killedNode && (status.State == "running" || status.State == "replay_diverged")
		})
		if status.State == "running" {
			pipeline.assignPlots(c, 25)
		}
		pipeline.requireOutcome(t, status)
	}
}

func (p *plotPipeline) requireOutcome(t *testing.T, status taskStatus) {
	t.Run(p.name, func(t *testing.T) {
		t.Log(status.State, status.Reason)
		if status.State == "running" {
			require.ElementsMatch(t, listPlots(), p.assigned)
			return
		}
		require.NotEmpty(t, p.stopReason)
		require.Regexp(t, p.stopReason, status.Reason)
	})
}
