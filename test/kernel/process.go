package kernel

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// Machine has a clock, a disk and links to other machines. It outlasts its processes.
type Machine struct {
	Name string
	// Memory, if set, is a folder that passes for a tmpfs. It never fills, and a power cut empties it.
	Memory string

	k          *Kernel
	clockError atomic.Int64

	// The kernel's lock guards these.
	off      bool
	disk     Disk
	diskFree time.Time // when the syncs that are served in turn end
}

// NewMachine returns a sound one.
func (k *Kernel) NewMachine(name string) *Machine { return &Machine{Name: name, k: k} }

// SetClock makes the machine's wall clock wrong by so much. Its monotonic clock runs on.
func (m *Machine) SetClock(wrongBy time.Duration) {
	m.k.Tell("the clock of %s is wrong by %v", m.Name, wrongBy)
	m.clockError.Store(int64(wrongBy))
}

// Process is the goroutines that descend from one call of Start.
type Process struct {
	machine   *Machine
	first     bool // it is the test itself, with the real variables, output and exit
	env       []string
	output    io.Writer
	interrupt context.CancelFunc
	stopped   atomic.Pointer[chan struct{}]
	unsynced  *unsynced
	ended     chan struct{}
	code      int
}

// Killed is the exit code of a process that was.
const Killed = -1

// Start turns the machine on, and runs a program. Its context ends at Interrupt.
func (m *Machine) Start(env []string, output io.Writer, main func(context.Context)) *Process {
	defer enter(enter(nil))
	ctx, interrupt := context.WithCancel(context.Background())
	p := &Process{machine: m, env: append([]string{}, env...), output: output, interrupt: interrupt, unsynced: newUnsynced(), ended: make(chan struct{})}
	m.k.mu.Lock()
	defer m.k.mu.Unlock()
	m.off = false
	m.k.retryHeld()
	go func() {
		enter(p)
		main(ctx)
		p.Exit(0)
	}()
	return p
}

// Ended is closed once the process has.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// ExitCode waits for the end.
func (p *Process) ExitCode() int {
	<-p.ended
	return p.code
}

// Interrupt is SIGTERM and SIGCONT.
func (p *Process) Interrupt() {
	p.machine.k.Tell("%s is asked to stop", p.machine.Name)
	p.resume()
	p.interrupt()
}

// Pause is SIGSTOP. The machine still takes connections and bytes for the process.
func (p *Process) Pause() (resume func()) {
	p.machine.k.Tell("%s is paused", p.machine.Name)
	p.machine.k.whenStill(p.stop)
	return func() {
		p.machine.k.Tell("%s goes on", p.machine.Name)
		p.resume()
	}
}

func (p *Process) stop() { p.stopped.CompareAndSwap(nil, new(make(chan struct{}))) }

func (p *Process) resume() {
	p.machine.k.whenStill(func() {
		if stopped := p.stopped.Load(); stopped != nil && !p.hasEnded() {
			p.stopped.Store(nil)
			close(*stopped)
		}
	})
}

// Kill is SIGKILL: peers hear of it at once, and all that the process wrote reaches the disk.
func (p *Process) Kill() { p.end(Killed, "is killed", false) }

// CutPower loses some or all of what the process has not synced. The machine is silent until the next Start.
func (p *Process) CutPower() { p.end(Killed, "loses its power", true) }

// end leaves the goroutines waiting for ever, so that nothing deferred is run. Their memory is never freed.
func (p *Process) end(code int, story string, power bool) {
	k := p.machine.k
	k.whenStill(func() {
		if p.hasEnded() {
			return
		}
		if story != "" {
			k.Tell("%s %s", p.machine.Name, story)
		}
		p.stop()
		k.mu.Lock()
		defer k.mu.Unlock()
		p.machine.off = p.machine.off || power
		for fd, d := range k.files {
			if d.process == p {
				k.close(fd, d)
			}
		}
		if power {
			p.unsynced.lose(k.random)
			p.machine.loseMemory()
		}
		p.unsynced.release()
		p.code = code
		close(p.ended)
	})
}

func (p *Process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// Exit is os.Exit, for the overlay.
func (p *Process) Exit(code int) {
	if !p.first {
		p.end(code, "", false)
		select {}
	}
}

// AwaitTurn is for the overlay, which calls it after every wait.
func (p *Process) AwaitTurn() {
	if stopped := p.stopped.Load(); stopped != nil {
		<-*stopped
	}
}

// ClockError is for the overlay.
func (p *Process) ClockError() int64 { return p.machine.clockError.Load() }

// Environ is for the overlay.
func (p *Process) Environ() []string { return slices.Clip(p.env) }
