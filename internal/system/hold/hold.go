// Package hold is how a node that cannot prove a step safe says what it waits for, and how an operator ends that wait.
package hold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/system/wait"
)

// interval is the pause between two looks.
const interval = 100 * time.Millisecond

// These waits are for machines that a restore may have lost.
const LostNodes, LostStores = "lost-nodes", "lost-stores"

// Wait is what keeps a node from its next step. The zero value is nothing.
type Wait struct {
	// Name is how an operator names it, so as to end no other. Each that has a SkipIf has one.
	Name string
	// For says what is awaited, and how to bring it about.
	For string
	// SkipIf is what an operator must know to be so, to end the wait. Without it nobody can.
	SkipIf string
}

func (w Wait) Error() string {
	if w.SkipIf == "" {
		return w.For
	}
	return w.For + "; or, if " + w.SkipIf + ", run driftwood cluster skip-recovery " + w.Name + " --yes on this node"
}

// Board shows a node's present wait. It is safe for concurrent use, by one caller of Until at a time.
type Board struct {
	Log *slog.Logger

	mu             sync.Mutex
	shown, skipped Wait
}

// Until repeats look until that gives no wait, or one of the kind that an operator has ended since the call.
func (b *Board) Until(ctx context.Context, look func(context.Context) Wait) (skipped bool, err error) {
	defer b.show(Wait{})
	for {
		w := look(ctx)
		if ctx.Err() != nil || w == (Wait{}) {
			return false, ctx.Err()
		}
		if b.show(w) {
			return true, nil
		}
		wait.Sleep(ctx, interval)
	}
}

// show forgets a skip once the wait is of another kind, since the operator did not know of that.
func (b *Board) show(w Wait) (skipped bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w.SkipIf != b.skipped.SkipIf {
		b.skipped = Wait{}
	}
	if w != b.shown && w.For != "" {
		b.Log.Warn(w.Error())
	}
	b.shown = w
	return b.skipped.SkipIf != ""
}

// Shown returns the present wait, or nil.
func (b *Board) Shown() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shown == (Wait{}) {
		return nil
	}
	return b.shown
}

// ErrNoWait is Skip's answer while nothing is shown.
var ErrNoWait = errors.New("this node waits for nothing that can be skipped")

// Refuses says why an operator cannot end the wait by a name, or by none if that is "".
func (w Wait) Refuses(name string) error {
	switch {
	case w == Wait{}:
		return ErrNoWait
	case w.SkipIf == "":
		return w
	case name != "" && name != w.Name:
		return fmt.Errorf("this node's wait is not %.40q, but this: %w", name, w)
	}
	return nil
}

// Skip ends the wait that is shown, and no other, unless that Refuses the name.
func (b *Board) Skip(name string) (ended Wait, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.shown.Refuses(name); err != nil {
		return Wait{}, err
	}
	b.skipped = b.shown
	b.Log.Warn("an operator has ended a wait", "name", b.shown.Name, "for", b.shown.For)
	return b.shown, nil
}
