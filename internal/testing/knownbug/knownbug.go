// Package knownbug marks the tests of open bugs as expected failures.
package knownbug

import "testing"

// ExpectFailure ends a test that shows the open bug bugID of docs/known-issues.md. It skips the test while the bug
// exists, and fails it once isPromiseKept holds, so that the fix turns it into an ordinary test.
func ExpectFailure(t testing.TB, bugID string, isPromiseKept bool) {
	t.Helper()
	if isPromiseKept {
		t.Fatalf("%s no longer shows; assert its promise, and remove it from the known issues", bugID)
	}
	t.Skipf("expected failure: %s", bugID)
}
