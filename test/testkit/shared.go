// Package testkit holds what the tests of several packages have in common.
package testkit

import (
	"os"
	"path/filepath"
	"testing"
)

// Root returns the repository's top folder.
func Root() string { return root }

// A test starts in its package's folder. Source paths would not do, since -trimpath drops them.
var root = func() string {
	dir, _ := os.Getwd()
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "test", "testkit")); err == nil {
			break
		}
	}
	return dir
}()

// Shared returns a path under the public test sets, which live beside the
// repository. Without them the test is skipped, except in CI, where it fails.
func Shared(tb testing.TB, elem ...string) string {
	tb.Helper()
	path := filepath.Join(append([]string{Root(), "..", "shared", "testdata"}, elem...)...)
	if _, err := os.Stat(path); err != nil {
		if os.Getenv("CI") != "" {
			tb.Fatalf("public test set missing: %v", err)
		}
		tb.Skipf("skipped: public test set missing: %v", err)
	}
	return path
}
