package runner_test

import (
	"testing"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestFatalMessageEndsAtMostOneNode(t *testing.T) {
	t.Parallel()
	f := startFatalHandler(t, 3)
	f.publish(3, 0)
	f.waitForResultCount(2)
	knownbug.ExpectFailure(t, "HANG-3", f.nodeCrashCount <= 1)
}
