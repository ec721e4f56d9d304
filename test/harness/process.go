package harness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/test/kernel"
)

const (
	// These ports lie below the system's and the simulator's, so one stays free while its node is down. Browsers refuse 10080.
	firstPort, portCount = 10100, 9900
	shownLogBytes        = 6000
)

var (
	portOffset = rand.Int64N(portCount)
	portsTaken atomic.Int64
)

// FreeAddress returns a loopback address that nothing listens on, and that no other test is given.
func FreeAddress(t *testing.T) string {
	t.Helper()
	if Simulated() {
		return fmt.Sprint("127.0.0.1:", firstPort+portsTaken.Add(1))
	}
	for range portCount {
		address := fmt.Sprint("127.0.0.1:", firstPort+(portOffset+portsTaken.Add(1))%portCount)
		// The same port of UDP keeps it from other packages' tests, until the program that is to listen has started.
		claim, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { claim.Close() })
		if listener, err := net.Listen("tcp", address); err == nil {
			require.NoError(t, listener.Close())
			return address
		}
	}
	t.Fatal("no port is free")
	return ""
}

// Process is a program that is killed when its test ends. If the test fails, the end of its output is shown.
type Process struct {
	child
	logPath  string
	expected atomic.Bool // its end is
	ended    atomic.Pointer[error]
}

type child interface {
	Pause() (resume func())
	Kill()
	Terminate() error
}

// Kill ends the process at once.
func (p *Process) Kill() {
	p.expected.Store(true)
	p.child.Kill()
}

// Terminate asks the process to end, and kills it if it does not.
func (p *Process) Terminate() error {
	p.expected.Store(true)
	return p.child.Terminate()
}

// Pid is only for a test that NeedsReal.
func (p *Process) Pid() int { return p.child.(*launch.Child).Pid() }

// StartProcess starts cmd. The test fails if it ends by itself, unless AwaitEnd is called.
func StartProcess(t *testing.T, name string, cmd *exec.Cmd) *Process {
	t.Helper()
	if Simulated() {
		NeedsReal(t, name)
	}
	p := &Process{logPath: filepath.Join(t.TempDir(), "output")}
	var err error
	p.child, err = launch.StartChild(name, cmd, p.logPath, func(err error) { p.ended.Store(&err) })
	require.NoError(t, err)
	p.endWith(t, name)
	return p
}

func startOnMachine(t *testing.T, machine *kernel.Machine, env, args []string) *Process {
	p := &Process{logPath: filepath.Join(t.TempDir(), "output")}
	log, err := os.Create(p.logPath)
	require.NoError(t, err)
	process := startSimulated(machine, env, args, io.MultiWriter(log, storyLog{machine}))
	p.child = simulatedChild{process}
	go func() {
		defer log.Close()
		if code := process.ExitCode(); !p.expected.Load() {
			output := p.Output()
			p.ended.Store(new(fmt.Errorf("%s ended unexpectedly (exit status %d):\n%s", machine.Name, code, output[max(0, len(output)-shownLogBytes):])))
		}
	}()
	p.endWith(t, machine.Name)
	return p
}

func (p *Process) endWith(t *testing.T, name string) {
	t.Cleanup(func() {
		p.Kill()
		if ended := p.ended.Load(); ended != nil {
			t.Error(*ended)
		} else if output := p.Output(); t.Failed() && !Simulated() {
			t.Logf("output of %s:\n%s", name, output[max(0, len(output)-shownLogBytes):])
		}
	})
}

// Output returns all that the process has printed.
func (p *Process) Output() string {
	text, _ := os.ReadFile(p.logPath) // the caller finds what it looks for missing
	return string(text)
}

// AwaitOutput waits until the process has printed a text.
func (p *Process) AwaitOutput(t *testing.T, text string) {
	t.Helper()
	Await(t, func() error {
		ended := p.ended.Load()
		if strings.Contains(p.Output(), text) {
			return nil
		}
		require.Nil(t, ended, "the process ended without printing %q", text)
		return fmt.Errorf("the process has not printed %q", text)
	})
}

// AwaitEnd waits until the process ends by itself.
func (p *Process) AwaitEnd(t *testing.T) {
	t.Helper()
	Await(t, func() error {
		if p.ended.Swap(nil) == nil {
			return errors.New("the process is still running")
		}
		return nil
	})
}

// StartProgram starts the relay with only the given variables and arguments.
func StartProgram(t *testing.T, env []string, args ...string) *Process {
	t.Helper()
	return StartProcess(t, "driftwood", command(context.Background(), t, "", env, args))
}
