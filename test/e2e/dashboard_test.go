package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/examples/cropsurvey"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/status/overview/overviewtest"
	"furrow.example/furrow/internal/server/dashboard"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/proto/furrow/v1/furrowv1connect"
)

func TestDashboardOfRealCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 9)
	c.runCommand(string(cropsurvey.PipelineFile), "pipeline", "submit", "-")
	c.runCommand("{name: weed-spraying, stages: [{name: spray, handler: identity, constraints: {class: sprayer}}]}", "pipeline", "submit", "-")
	c.submitCountingPipeline("soil-moisture")
	c.publishTilesContinuously("crop-survey", 40*time.Millisecond)
	c.publishTilesContinuously("soil-moisture", 200*time.Millisecond)

	b := startBrowser(t)
	b.runActions(chromedp.Navigate("file://" + c.getPath("dashboard.html")))
	b.waitForText("#summary", "Reachable.*Live nodes9")
	origin := "https://" + c.nodes[0].APIAddress + "/"
	require.Equal(t, origin, evaluateScript[string](b, "location.href"))
	b.selectPipeline("weed-spraying")
	b.waitForText(".reason", "no node that is up has the labels class=sprayer")
	b.selectPipeline("crop-survey")
	b.waitForText(".stage .rate", `^([1-9].*/s in.*\n?){4}$`)

	tasks := c.waitUntilHealthy("crop-survey")
	failedNode := tasks[slices.IndexFunc(tasks, func(task taskStatus) bool { return task.Node != c.nodes[0].Name })].Node
	c.signalNodes(syscall.SIGKILL, failedNode)
	b.waitForText("#timeline li", failedNode+` failed, outage .*\d m?s\d+ tasks? moved to node.*crop-survey/\w+/\d`)
	b.waitForText(".card.down .name", "^"+failedNode+"$")
	c.waitUntilHealthy("crop-survey", failedNode)
	c.runCommand("", "task", "move", "crop-survey", "aggregate")
	b.waitForText("#timeline li", `Planned move from node\d, outage [\d.]+ m?s.*crop-survey/aggregate/0`)
	b.saveScreenshot("dashboard")

	token := evaluateScript[string](b, `sessionStorage.getItem("furrow-token")`)
	require.NotContains(t, c.readFile("dev.log")+c.readFile(c.nodes[0].Name+".log"), token)
	for _, url := range b.listRequestedURLs()[1:] {
		require.True(t, strings.HasPrefix(url, origin) && !strings.Contains(url, token), url)
	}

	c.runCommand("", "token", "revoke", token)
	b.waitForText("#problem", "UNAUTHENTICATED: token .* is revoked")
	b.signIn(c.createToken("publish"))
	b.waitForText("#problem", "PERMISSION_DENIED")
	b.signIn(c.createToken("monitor"))
	b.waitForText("#summary", "Live nodes8")
	c.signalNodes(syscall.SIGKILL, c.nodes[0].Name)
	b.waitForText("#problem", "does not answer")

	otherNode := evaluateScript[string](b, `document.querySelector("#other-nodes a").textContent`)
	require.NotContains(t, evaluateScript[string](b, `document.querySelector("#other-nodes a").href`), "token")
	b.runActions(chromedp.Click(chromedp.CSS("#other-nodes a")))
	b.waitForText("#source", "^as seen by "+otherNode)
}

func TestDashboardShowsWatermarksAndExpiredCounts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.runCommand("{name: totals, stages: [{name: total, handler: identity, window: {size: 1m, allowed_lateness: 0s, idle_timeout: 1s}}]}", "pipeline", "submit", "-")
	c.runCommand("a\n", "publish", "totals", "--event-time", "2020-05-04T11:00:00Z")
	c.runCommand(fmt.Sprintf("{name: commands, stages: [{name: actuate, command: [python3, %q], ttl: 2s}]}", c.writeFile("actuate.py", slowProgram)), "pipeline", "submit", "-")
	c.waitUntilHealthy("commands")
	c.runCommand("slow\nstale\n", "publish", "commands")

	b := startBrowser(t)
	b.runActions(chromedp.Navigate("file://" + c.getPath("dashboard.html")))
	b.waitForText("#summary", "Reachable")
	b.selectPipeline("totals")
	b.waitForText(".reason", `closed up to 2020-05-04T11:0\d:\d\dZ · held by .+, unchanged for`)
	b.selectPipeline("commands")
	b.waitForText(".reason", "^1 input skipped by the ttl$")
}

// publishTilesContinuously publishes one generated image per interval until the test ends.
func (c *cluster) publishTilesContinuously(pipeline string, interval time.Duration) {
	ctx := c.t.Context()
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(c.t, err)
	connection, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	producer, err := connection.NewProducer(ctx, client.ProducerConfig{Pipeline: pipeline})
	require.NoError(c.t, err)
	var messages []client.Message
	for _, tile := range cropsurvey.GenerateField(4, 6) {
		payload, err := tile.Load()
		require.NoError(c.t, err)
		messages = append(messages, client.Message{Key: tile.Name, Payload: payload})
	}
	go func() {
		ticks := time.Tick(interval)
		for index := 0; ctx.Err() == nil && producer.Publish(ctx, messages[index%len(messages)], nil) == nil; index++ {
			<-ticks
		}
	}()
}

// serveFleet serves the dashboard of a simulated fleet, in which 5 s pass at each poll.
func serveFleet(t *testing.T, fleet *overviewtest.Fleet) (url string) {
	var mutex sync.Mutex
	mux := http.NewServeMux()
	dashboard.RegisterRoutes(mux)
	const procedure = furrowv1connect.FurrowServiceGetOverviewProcedure
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(_ context.Context, request *furrowv1.GetOverviewRequest) (*furrowv1.Overview, error) {
			mutex.Lock()
			defer mutex.Unlock()
			return fleet.GetOverview(5*time.Second, request), nil
		}))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/#token=unchecked"
}

func TestDashboardOf600Nodes(t *testing.T) {
	t.Parallel()
	fleet := overviewtest.NewFleet(600, 1000)
	fleet.Failures[ident.NewTaskID(412, 1, 0)] = "message 1.0.5817 failed 3 attempts: ValueError: tile has no EXIF position"
	fleet.Backlogs[ident.NewTaskID(412, 2, 0)] = 7 * overviewtest.MessageRate
	fleet.Backlogs[ident.NewTaskID(987, 4, 0)] = 100 * 60 * overviewtest.MessageRate
	for index := range 50 {
		if index%3 == 0 {
			fleet.FailNode(overviewtest.FormatNodeName(20 + 11*index + index/3))
		}
		fleet.GetOverview(5*time.Second, nil)
	}
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, fleet)))
	b.waitForText("#summary dd", "583\n17 down\n1,000\n1 failed · 1 late · .*healthy\n5,000")
	b.waitForText(".health", "^detect/0: .*no EXIF position.*furrow pipeline resume field-0412")
	b.waitForText(".node.down", "(?m)^rover20 down$")
	b.waitForText(".stage", "soil.*backlog 70 · lag 7 s")
	require.Equal(t, []int{600, 17, 15}, []int{b.countElements(".node"), b.countElements(".node.down"), b.countElements(".node.voter")})
	responseBytes := evaluateScript[int](b, `performance.getEntriesByType("resource").find((e) => e.name.endsWith("GetOverview")).encodedBodySize`)
	t.Logf("an overview takes %d bytes", responseBytes)
	require.Less(t, responseBytes, 16<<10)
	b.saveScreenshot("dashboard-600")

	b.runActions(chromedp.SendKeys(chromedp.CSS("#filter"), "0987"))
	b.waitForText("nav a .name", "^field-0987$")
	b.selectPipeline("field-0987")
	require.Equal(t, []int{5, 5}, []int{b.countElements(".stage"), b.countElements(".edge")})

	const phoneWidth = 390
	b.runActions(chromedp.EmulateViewport(phoneWidth, 800), chromedp.Reload())
	b.waitForText("#pipeline-detail h2", "^field-0987late.*lag 100 min")
	require.LessOrEqual(t, evaluateScript[int](b, "document.documentElement.scrollWidth"), phoneWidth)
	const listClippedElements = `[...document.querySelectorAll(".health, .stage.warning, td, .node, #timeline li")]
		.filter((e) => e.getBoundingClientRect().left < 0 || e.getBoundingClientRect().right > innerWidth).map((e) => e.textContent)`
	require.Empty(t, evaluateScript[[]string](b, listClippedElements))
	b.waitForText("tbody:first-of-type", "^yield_map/0late")
	b.saveScreenshot("dashboard-phone")
}

func TestDashboardShowsMarkupAsText(t *testing.T) {
	t.Parallel()
	const markup = `"><em id="markup">&amp;</em>`
	fleet := overviewtest.NewFleet(9, 1)
	fleet.Failures[ident.NewTaskID(1, 0, 0)] = markup
	fleet.Authority.Apply(controlstate.Join{
		Node: controlstate.Node{Member: ident.Member{Name: markup}, Zone: markup, Labels: map[string]string{markup: markup}},
	})
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, fleet)))
	for _, selector := range []string{".reason", "#nodes h3", ".card .name", "#timeline li"} {
		b.waitForText(selector, regexp.QuoteMeta(markup))
	}
	evaluateScript[string](b, fmt.Sprintf(`location.hash = "pipeline=" + encodeURIComponent(%q)`, markup))
	b.waitForText("#pipeline-detail", regexp.QuoteMeta(markup)+" does not exist")
	require.Zero(t, b.countElements("#markup"))
}
