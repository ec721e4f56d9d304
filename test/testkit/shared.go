// Package testkit holds what the tests of several packages have in common.
package testkit

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// Root returns the repository's top folder.
func Root() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..")
}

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
