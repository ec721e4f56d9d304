package testkit

import "testing"

// OpenBug marks a test as expected to fail. broken is what the test's last check
// gave: an error while the bug shows. Once it is nil the test fails, so that a
// fixed bug cannot stay listed. Failures of the steps before it count as usual.
func OpenBug(tb testing.TB, id string, broken error) {
	tb.Helper()
	if broken == nil {
		tb.Fatalf("%s no longer shows: make this a plain test, and take it out of the README's known issues", id)
	}
	tb.Logf("expected failure, %s: %v", id, broken)
}
