package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/status/overview/overviewtest"
)

func TestDashboardShowsCommandsUnchanged(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, overviewtest.NewFleet(9, 1))))
	for index, command := range []string{"furrow pipeline resume survey", "furrow consumer delete survey 'a`b  c'\\''d'"} {
		evaluateScript[int](b, fmt.Sprintf(`import("/static/pipelines.js").then(({ renderPipelineDetail }) => {
			const health = { state: "late", cause: "cause", remedy: %q };
			const container = document.body.appendChild(Object.assign(document.createElement("div"), { id: "sample%d" }));
			container.append(...renderPipelineDetail({ health, stages: [{ name: "a", parallelism: 1, activity: {}, health }], tasks: [] }));
		}), 0`, "`"+command+"`", index))
		selector := fmt.Sprintf("#sample%d .remedy", index)
		b.waitForText(selector, "survey")
		require.Equal(t, command, evaluateScript[string](b, fmt.Sprintf("document.querySelector(%q).innerText", selector)))
	}
}

func TestDashboardSaysThatAFilterMatchesNothing(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, overviewtest.NewFleet(9, 104))))
	b.selectPipeline("field-0002")
	b.runActions(chromedp.SendKeys(chromedp.CSS("#filter"), "orchard"))
	evaluateScript[string](b, `location.hash = ""`)
	b.waitForText("#pipeline-detail", "^No pipeline")
	require.Equal(t, "No pipeline matches the filter.", evaluateScript[string](b, `document.querySelector("#pipeline-detail").textContent`))
}

func TestDashboardShowsTheDurationOfAQuorumLoss(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.runActions(chromedp.Navigate(serveFleet(t, overviewtest.NewFleet(9, 1))))
	evaluateScript[int](b, `import("/static/timeline.js").then(({ renderTimeline }) => {
		const quorumLoss = { durationMs: "42000" };
		const failure = { kind: "restarted", node: "n4", movedTaskCount: 1, newOwners: ["n2"], outageMs: "879", isOutagePartial: true, quorumLoss };
		const container = document.body.appendChild(Object.assign(document.createElement("div"), { id: "sample" }));
		container.append(...renderTimeline({ events: [failure, { kind: "detached", node: "n1", quorumLoss }] }).flat());
	}), 0`)
	b.waitForText("#sample ol", "(?s)n4 restarted, noticed only after 42 s without a quorum.*n1 had no quorum for 42 s")
}
