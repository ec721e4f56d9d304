package leading

import (
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// WatchInterval is for what the feed may be waiting on, and TickInterval for the rest.
	WatchInterval = 25 * time.Millisecond
	TickInterval  = time.Second
)

// Task is one look at something. If it fails, the next tries again.
type Task = func() error

// Duty is the tasks of one subject. They run in turn on one goroutine, so each must be quick but for its commit.
type Duty struct {
	Interval func() time.Duration
	Tasks    []Task
	// waits says that its first turn comes a second into the term.
	waits bool
}

// Every returns the duty to do some tasks at an interval.
func Every(interval time.Duration, tasks ...Task) Duty {
	return Duty{Interval: func() time.Duration { return interval }, Tasks: tasks}
}

// Watch returns the duty to do some tasks each WatchInterval, or less often on a lone node.
func (t *Term) Watch(tasks ...Task) Duty {
	return Duty{Interval: func() time.Duration { return t.State.Summary().View.Vigil(WatchInterval) }, Tasks: tasks}
}

// Later leaves a term's first second to the feed, which has hosts to dial and consumers to greet then.
// It is for work that grows with the state, and on which no answer depends.
func (d Duty) Later() Duty {
	d.waits = true
	return d
}

// OneIn does a task at the first turn of every n.
func OneIn(n int, do Task) Task {
	turn := -1
	return func() error {
		if turn++; turn%n != 0 {
			return nil
		}
		return do()
	}
}

// Perform repeats a duty until the term ends.
func (t *Term) Perform(duty Duty) {
	if duty.waits {
		wait.Sleep(t.Ctx, TickInterval)
	}
	for t.Ctx.Err() == nil {
		next := time.After(wait.UntilTick(duty.Interval()))
		for _, do := range duty.Tasks {
			if err := do(); t.Ctx.Err() != nil {
				return
			} else if err != nil && !errors.Is(err, control.ErrNotLeader) {
				t.Log.Warn("a task of the leader failed", "problem", err)
			}
		}
		_, _ = wait.Receive(t.Ctx, next)
	}
}
