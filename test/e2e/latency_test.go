package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/status/overview/overviewtest"
)

const slowHandler = `import time
import furrow

@furrow.stateless
def handle(context, message):
    time.sleep(0.03)
    context.emit(message.key, message.payload)

handle.run()
`

func TestEachInterfaceShowsWhereLatencyGoes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	c.runCommand(fmt.Sprintf(`{name: survey, stages: [{name: ingest, handler: identity}, {name: detect, inputs: [ingest], command: [python3, slow.py], artifact: %q}]}`,
		c.writeFile("slow.py", slowHandler)), "pipeline", "submit", "-")
	c.runCommand(fmt.Sprintf(`{name: frames, stages: [{name: camera, placement: per_node, command: [python3, slow.py], artifact: %q}]}`, c.getPath("slow.py")),
		"pipeline", "submit", "-")
	tasks := c.waitUntilHealthy("survey")
	// The spool is on a node that the status asks only because it has uploaded.
	drone := c.nodes[1+slices.IndexFunc(c.nodes[1:], func(node devNode) bool { return node.Name != tasks[0].Node && node.Name != tasks[1].Node })]
	spoolLines := func(pipeline string, count int) {
		c.runCommand(strings.Repeat("tile\n", count), "publish", pipeline, "--spool", "--address", drone.APIAddress)
	}
	spoolLines("survey", 5000)
	spoolLines("frames", 5000)
	waitForTop := func(pipeline, pattern string) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			assert.Regexp(collector, pattern, c.runCommand("", "pipeline", "top", pipeline, "--count", "1", "--address", c.nodes[0].APIAddress))
		}, waitTimeout, pollInterval)
	}
	const slowTimes = ` +\d+ +[1-3]?\d\.\d +\S+B +\d+% +[\d.]+s/\S+s +\d\dms/\d+ms +[\d.]+[mµ]s/\S+ +[34]\d\d\d `
	waitForTop("survey", `(?s)^survey at [\d:]+: late, lag \dm.*\ndetect`+slowTimes+`+0 +\dm.*cause: +detect/0`)
	waitForTop("frames", `(?s)\ncamera`+slowTimes+`+[34]\d\d\d .*\ncamera +`+drone.Name+` +inputs +processing +[34]\d\d\d .*cause: +camera on node `+drone.Name)
	require.Equal(t, "late True True\n", c.runPython(`status = client.get_pipeline_status("survey")
detect = status.stages["detect"]
print(status.health, 0.02 < detect.handler.p50_seconds < 0.1, detect.lag_seconds > 60 and detect.backlog_count > 3000)`))

	token, metrics := c.createToken("monitor"), ""
	for _, node := range c.nodes {
		metrics += c.scrapeMetrics(node, token)
	}
	readSeries := func(series string) (value float64) {
		_, text, _ := strings.Cut(metrics, "\n"+series+" ")
		_, err := fmt.Sscan(text, &value)
		require.NoError(t, err, series)
		return value
	}
	const labels = `{partition="0",pipeline="survey",stage="detect"}`
	require.Greater(t, readSeries("furrow_stage_queue_seconds_sum"+labels), 1.0)
	require.Greater(t, readSeries("furrow_stage_backlog_messages"+labels), 3000.0)
	require.Positive(t, readSeries("furrow_stage_commit_seconds_count"+labels))
	require.Zero(t, readSeries(`furrow_stage_handler_seconds_bucket{partition="0",pipeline="survey",stage="detect",le="0.01"}`))
	require.Regexp(t, `furrow_stage_handler_seconds_count{partition="per_node",pipeline="frames",stage="camera"} [1-9]`, metrics)
	require.Greater(t, readSeries(`furrow_stage_spooled_messages{pipeline="frames",stage="camera"}`), 3000.0)

	b := startBrowser(t)
	b.runActions(chromedp.Navigate("file://" + c.getPath("dashboard.html")))
	b.selectPipeline("frames")
	b.waitForText(".stage", `late.*backlog [34]\.?\d*K · lag [\d.]+ (s|min)[34]\.?\d*K spooled on 1 node`)
	b.waitForText(".spools tbody", `camera inputs`+drone.Name+`processing, late[34],\d\d\d`)
	b.waitForText(".latencies tbody", `^camera[\d.]+/s.*%[\d.]+ s / [\d.]+ s\d\d ms / \d+ ms`)
	b.saveScreenshot("latency")

	c.runCommand("", "pipeline", "pause", "survey")
	c.waitUntil("the pipeline is paused", func() bool {
		return strings.Contains(c.runCommand("", "pipeline", "list", "--health", "paused,failed"), "survey")
	})
	require.NotContains(t, c.runCommand("", "pipeline", "list", "--health", "paused"), "frames")
	spoolLines("survey", 7)
	waitForTop("survey", `(?s)^survey at [\d:]+: paused.*\ningest +`+drone.Name+` +inputs +\w+ +7 `)
	c.requireFailure(`health "slow" is unknown; expected one of healthy, paused`, "", "pipeline", "list", "--health", "slow")
	c.requireFailure(`NOT_FOUND`, "", "pipeline", "top", "orchard")
}

func TestDashboardFiltersByHealthAndReachesAllPipelines(t *testing.T) {
	t.Parallel()
	fleet := overviewtest.NewFleet(40, 120)
	fleet.Failures[ident.NewTaskID(7, 1, 0)], fleet.Failures[ident.NewTaskID(111, 1, 0)] = "no EXIF position", "no EXIF position"
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, fleet)))
	names := map[string]bool{}
	for _, page := range []string{"1–50", "51–100", "101–120"} {
		b.waitForText("#pages .note", "^"+page+" of 120$")
		for _, name := range evaluateScript[[]string](b, `[...document.querySelectorAll("nav a")].map((link) => link.title)`) {
			names[name] = true
		}
		evaluateScript[int](b, `document.querySelector("#pages button:last-child").click(), 0`)
	}
	require.Len(t, names, 120)
	b.saveScreenshot("pages")

	b.waitForText("#health-filter", `failed \(2\).*healthy \(118\)`)
	selectHealth := func(state string) {
		evaluateScript[bool](b, fmt.Sprintf(`Object.assign(document.querySelector("#health-filter"), { value: %q }).dispatchEvent(new Event("change"))`, state))
	}
	selectHealth("healthy")
	b.waitForText("#pages .note", "^1–50 of 118$")
	selectHealth("failed")
	b.waitForText("nav a .name", "^field-0007\nfield-0111$")
	b.waitForText("#pages", "^$")
}

func TestDashboardExpandsAFailoverAndChartsAQuorumLoss(t *testing.T) {
	t.Parallel()
	fleet := overviewtest.NewFleet(9, 36)
	failed, state := overviewtest.FormatNodeName(3), fleet.Authority.State()
	tasks := slices.Clone(state.TasksOwnedBy(failed))
	require.Len(t, tasks, 20)
	fleet.FailNode(failed)
	var expected []string
	for _, task := range tasks {
		pipeline, _ := state.Pipeline(task.ID.Pipeline())
		moved, _ := state.Task(task.ID)
		expected = append(expected, fmt.Sprintf(`%s/%s/0%s\d+ ms`, pipeline.Spec.Name, pipeline.Spec.Stages[task.ID.StageIndex()].Name, moved.Owner.Name))
	}
	slices.Sort(expected)
	fleet.GetOverview(15*time.Second, nil)
	fleet.IsDetached = true
	fleet.GetOverview(20*time.Second, nil)

	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, fleet)))
	b.waitForText("#timeline li", "had no quorum for at least")
	require.Greater(t, evaluateScript[float64](b, `document.querySelector("#timeline .quorum-loss").getBoundingClientRect().width`), 50.0)
	b.runActions(chromedp.Click(chromedp.CSS("#timeline button")))
	b.waitForText("#timeline tbody", "^"+strings.Join(expected, "\n")+"$")
	b.saveScreenshot("failover")
	b.runActions(chromedp.Click(chromedp.CSS("#timeline button")))
	b.waitForText("#timeline tbody", "^$")
}
