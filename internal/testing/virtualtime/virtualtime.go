// Package virtualtime runs tests of concurrent code on the virtual clock of testing/synctest.
package virtualtime

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test on one thread. Its callers must not be parallel tests.
//
// In Go 1.26 all timers of a bubble share one context of the race detector, which crashes if two threads fire channel
// timers at the same moment.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}
