package launch

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// termGrace is how long a process has to end after SIGTERM.
	termGrace = 30 * time.Second
	logTail   = 2000
)

// Child is a process that does not outlive this one.
type Child struct {
	process  *os.Process
	exited   chan struct{}
	expected atomic.Bool
}

// StartChild starts cmd, appending its output to the file at logPath. If it ends without Kill or Terminate, died is told why.
func StartChild(name string, cmd *exec.Cmd, logPath string, died func(error)) (*Child, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	c := &Child{process: cmd.Process, exited: make(chan struct{})}
	go func() {
		defer close(c.exited)
		_ = cmd.Wait()
		if !c.expected.Load() {
			text, _ := os.ReadFile(logPath) // the message is useful without it too
			died(fmt.Errorf("%s ended unexpectedly (%v); the end of %s:\n%s", name, cmd.ProcessState, logPath, text[max(0, len(text)-logTail):]))
		}
	}()
	return c, nil
}

// signal fails only for a process that has ended, and StartChild reports those.
func (c *Child) signal(s syscall.Signal) { _ = c.process.Signal(s) }

// Pause freezes the process until resume is called.
func (c *Child) Pause() (resume func()) {
	c.signal(syscall.SIGSTOP)
	return func() { c.signal(syscall.SIGCONT) }
}

// Kill ends the process at once, and waits until it is gone.
func (c *Child) Kill() {
	c.expected.Store(true)
	c.signal(syscall.SIGKILL)
	<-c.exited
}

// Terminate asks the process to end, and kills it if it does not.
func (c *Child) Terminate() error {
	c.expected.Store(true)
	c.signal(syscall.SIGTERM)
	c.signal(syscall.SIGCONT)
	select {
	case <-c.exited:
		return nil
	case <-time.After(termGrace):
		c.Kill()
		return errors.New("it was still running " + termGrace.String() + " after SIGTERM")
	}
}

// Pid is the process's id.
func (c *Child) Pid() int { return c.process.Pid }
