// Package harness runs the driftwood program for black-box tests, gives it hosts
// and a directory on loopback, and reads its feed. Under test/simulate the same tests run on virtual
// time, where machines and links can fail too. It knows the relay only by its
// command line and its HTTP API, and decodes frames with indigo.
package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/test/kernel"
	"driftwood.example/driftwood/test/testkit"
)

// Patience bounds every wait. It is generous, as the machine may be small and busy.
const Patience = 90 * time.Second

var buildFolder string

// Main runs a package's tests, and then deletes the program that they built. Under test/simulate it simulates them.
func Main(m *testing.M) {
	switch mode := os.Getenv(modeVariable); {
	case mode == simulatedMode:
		simulate(m)
	case mode == "" && kernel.Available():
		isolate(m)
	}
	var err error
	if buildFolder, err = os.MkdirTemp("", "driftwood-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildFolder)
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	if given := os.Getenv("TEST_RELAY_BIN"); given != "" {
		return exec.LookPath(given)
	}
	// go test reuses a result until a folder that the test has listed changes.
	for _, source := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(testkit.Root(), source), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	path := filepath.Join(buildFolder, "driftwood")
	cmd := exec.Command("go", "build", "-o", path, "./cmd/driftwood")
	cmd.Dir = testkit.Root()
	if kernel.Available() {
		cmd.Env = append(os.Environ(), "GOFLAGS=") // without the overlay
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
})

// environment has no settings from the caller's.
func environment(env []string) []string {
	return append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "DRIFTWOOD_") }), env...)
}

func command(ctx context.Context, t *testing.T, program string, env, args []string) *exec.Cmd {
	t.Helper()
	if Simulated() {
		NeedsReal(t, "another program")
	}
	path, err := build()
	require.NoError(t, err)
	cmd := exec.CommandContext(ctx, cmp.Or(program, path), args...)
	cmd.Env = environment(env)
	return cmd
}

// Run runs the program to its end, and returns all that it printed. If it fails, the error holds that too.
func Run(t *testing.T, env []string, args ...string) (string, error) {
	t.Helper()
	return RunProgram(t, "", env, args...)
}

// RunProgram is Run for the build at a path, or with "" for this one.
func RunProgram(t *testing.T, program string, env []string, args ...string) (string, error) {
	t.Helper()
	if Simulated() && program == "" {
		return runSimulated(t, env, args)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	output, err := command(ctx, t, program, env, args).CombinedOutput()
	require.NoError(t, ctx.Err(), "driftwood %v did not end:\n%s", args, output)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		require.NotContains(t, string(output), "goroutine ", "driftwood %v crashed", args)
		return string(output), fmt.Errorf("%w: %s", exit, output)
	}
	require.NoError(t, err)
	return string(output), nil
}

// Await polls until try succeeds, and fails the test with its last error if it never does.
func Await(t *testing.T, try func() error) {
	t.Helper()
	require.NoError(t, pace.Retry(t.Context(), Patience, try))
}
