package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// screenshotVariable names a directory in which the tests save what the browser shows.
const screenshotVariable = "FURROW_SCREENSHOT_DIR"

// browser is one tab of a headless Chromium. An uncaught exception or a policy violation fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context

	mutex         sync.Mutex
	requestedURLs []string
	problems      []string
}

func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	require.NoError(t, err, "`make test-e2e` installs %s and adds it to PATH", name)
	return path
}

func startBrowser(t *testing.T) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findProgram(t, "chromium")),
		chromedp.WSURLReadTimeout(waitTimeout),
		chromedp.IgnoreCertErrors, chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := &browser{t: t, ctx: ctx}
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		require.Empty(t, b.problems)
	})
	require.NoError(t, chromedp.Listen(ctx, b.recordEvent))
	b.runActions(chromedp.EmulateViewport(1440, 900))
	return b
}

func (b *browser) recordEvent(event any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch event := event.(type) {
	case *network.EventRequestWillBeSent:
		b.requestedURLs = append(b.requestedURLs, event.Request.URL)
	case *runtime.EventExceptionThrown:
		b.problems = append(b.problems, event.ExceptionDetails.Exception.Description)
	case *log.EventEntryAdded:
		if event.Entry.Source == "security" {
			b.problems = append(b.problems, event.Entry.Text)
		}
	}
}

func (b *browser) listRequestedURLs() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.requestedURLs)
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, waitTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, actions...))
}

func evaluateScript[T any](b *browser, script string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	require.NoError(b.t, err)
	return value
}

func (b *browser) countElements(selector string) int {
	return evaluateScript[int](b, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

// waitForText waits until the text of the visible elements that match selector, one element a line, matches pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.textContent).join("\n")`, selector)
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script)) // It fails during a navigation.
		if err == nil && regexp.MustCompile(pattern).MatchString(text) {
			return
		}
		require.True(b.t, time.Now().Before(deadline), "text of %s is %q (error %v), expected %s", selector, text, err, pattern)
	}
}

func (b *browser) signIn(token string) {
	b.runActions(chromedp.SendKeys(chromedp.CSS("#token"), token), chromedp.Click(chromedp.CSS("#sign-in button")))
}

func (b *browser) selectPipeline(name string) {
	b.runActions(chromedp.Click(chromedp.CSS(fmt.Sprintf("nav a[title=%q]", name))))
	b.waitForText("#pipeline-detail h2", "^"+name)
}

func (b *browser) saveScreenshot(name string) {
	if directory := os.Getenv(screenshotVariable); directory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644))
	}
}
