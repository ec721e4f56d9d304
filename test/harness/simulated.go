package harness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cli"
	"driftwood.example/driftwood/test/kernel"
)

// Under test/simulate each test runs in a copy of the test program, which these variables tell what to do.
const (
	modeVariable, simulatedMode, realMode = "HARNESS_MODE", "simulated", "real"
	storyVariable                         = "HARNESS_STORY"
	// seedVariable is also for people: it gives the first seed, and each repeat by -count takes the next.
	seedVariable = "SEED"
	// orderVariable gives the same faults another order of goroutines. Without it, the seed decides that too.
	orderVariable = "ORDER"
	// profileVariable names a file. The flag -cpuprofile would profile only the process that starts the others.
	profileVariable = "CPUPROFILE"
)

// world is nil unless this test is simulated.
var world *kernel.Kernel

// Simulated reports whether the test runs on virtual time.
func Simulated() bool { return world != nil }

// Seed is what the simulation's chances are drawn from.
func Seed() uint64 { return cmp.Or(numberIn(seedVariable), 1) }

func orderOf(seed uint64) uint64 { return cmp.Or(numberIn(orderVariable), seed) }

func numberIn(variable string) uint64 {
	number, _ := strconv.ParseUint(os.Getenv(variable), 10, 64)
	return number
}

// NeedsReal makes test/simulate run the whole test with real processes, sockets and time. Call it first, and say why.
func NeedsReal(t *testing.T, why string) {
	if t.Log("with real processes, for", why); Simulated() {
		os.Exit(kernel.CannotSimulate)
	}
}

// NeedsSimulation skips a test that real processes cannot stage.
func NeedsSimulation(t *testing.T) {
	if t.Helper(); !Simulated() {
		t.Skip("only test/simulate can run it")
	}
}

func simulate(m *testing.M) {
	story, err := os.Create(os.Getenv(storyVariable))
	if err != nil {
		panic(err)
	}
	if profile, err := os.Create(os.Getenv(profileVariable)); err == nil {
		_ = pprof.StartCPUProfile(profile) // none is running
	}
	kernel.Run(Seed(), orderOf(Seed()), story, func(k *kernel.Kernel) {
		world = k
		code := m.Run()
		fmt.Printf("course %016x\n", kernel.Course())
		pprof.StopCPUProfile()
		os.Exit(code)
	})
}

// isolate makes each test start a process for itself, which leaves nothing behind and has its own virtual time.
func isolate(m *testing.M) {
	tests := *(*[]testing.InternalTest)(reflect.ValueOf(m).Elem().FieldByName("tests").Addr().UnsafePointer())
	for i := range tests {
		next := Seed()
		tests[i].F = func(t *testing.T) {
			seed := next
			next++
			t.Parallel()
			runIsolated(t, seed)
		}
	}
}

func runIsolated(t *testing.T, seed uint64) {
	story := filepath.Join(t.TempDir(), "story")
	output, err := runCopy(t, append([]string{modeVariable + "=" + simulatedMode, storyVariable + "=" + story, fmt.Sprint(seedVariable, "=", seed)}, kernel.Variables...)...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == kernel.CannotSimulate {
		program, failed := build()
		require.NoError(t, failed)
		output, err = runCopy(t, modeVariable+"="+realMode, "TEST_RELAY_BIN="+program)
	} else if err != nil {
		output += retell(t, story, seed)
	}
	if t.Log(output); err != nil {
		t.Fatal(err)
	} else if strings.Contains(output, "--- SKIP: "+t.Name()+" ") {
		t.SkipNow()
	}
}

func runCopy(t *testing.T, env ...string) (string, error) {
	_, subtests, _ := strings.Cut(flag.Lookup("test.run").Value.String(), "/")
	args := []string{"-test.v", "-test.run=^" + t.Name() + "$/" + subtests}
	files := t.TempDir()
	if env[0] == modeVariable+"="+simulatedMode {
		args, files = append(args, "-test.parallel=1"), cmp.Or(roomInMemory(t), files)
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.gocoverdir" || f.Name == "test.short" {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	ctx := t.Context()
	if deadline, ok := t.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-5*time.Second))
		defer cancel()
	}
	cmd := exec.CommandContext(ctx, os.Args[0], args...)
	cmd.Env, cmd.SysProcAttr = append(append(os.Environ(), "TMPDIR="+files), env...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := cmd.CombinedOutput()
	return string(output), errors.Join(err, ctx.Err())
}

// roomInMemory returns a folder there, or "" if memory is small. A simulation syncs nothing, but its gigabytes
// would hold up the syncs of any real process on the same disk.
func roomInMemory(t *testing.T) string {
	const ample = 32 << 30
	var usage syscall.Statfs_t
	if syscall.Statfs(memoryFolder, &usage) != nil || usage.Bavail*uint64(usage.Bsize) < ample {
		return ""
	}
	return newMemory(t)
}

// simulatedEnv keeps a node from tuning the runtime, which it shares with the others.
var simulatedEnv = []string{"GOMAXPROCS=1", "GOMEMLIMIT=off", "GOGC=100"}

func startSimulated(machine *kernel.Machine, env, args []string, output io.Writer) *kernel.Process {
	return machine.Start(append(environment(env), simulatedEnv...), output, func(ctx context.Context) { cli.Run(ctx, cli.VersionOf(""), args, nil) })
}

func runSimulated(t *testing.T, env, args []string) (string, error) {
	t.Helper()
	if !strings.Contains(strings.Join(args, " "), "cluster status") {
		Tell("driftwood %s", strings.Join(args, " "))
	}
	var output bytes.Buffer
	process := startSimulated(world.NewMachine("a command"), env, args, &output)
	select {
	case <-process.Ended():
	case <-time.After(Patience):
		process.Kill()
		require.FailNow(t, "a command did not end", "driftwood %v:\n%s", args, &output)
	}
	if code := process.ExitCode(); code != 0 {
		return output.String(), fmt.Errorf("exit status %d: %s", code, &output)
	}
	return output.String(), nil
}

// simulatedChild is what launch.Child is for a real process.
type simulatedChild struct{ *kernel.Process }

func (c simulatedChild) Terminate() error {
	c.Interrupt()
	select {
	case <-c.Ended():
		return nil
	case <-time.After(30 * time.Second):
		c.Kill()
		return errors.New("it was still running 30s after SIGTERM")
	}
}
