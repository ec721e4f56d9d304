package sequencer

import (
	"context"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// FilesKnown answers control.FilesKnown.
func (u *Upkeep) FilesKnown(context.Context, *control.None) (*control.None, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.plans.settled(u.State.Summary().View) || !u.archiving.Listed() {
		return nil, errors.New("some events cannot be read, and the stores or the archive have yet to say what they hold")
	}
	return &control.None{}, nil
}

// stoppedAt is the loss that keeps the log from being rewritten, if one does. The caller holds mu.
func (u *Upkeep) stoppedAt() model.SeqRange {
	bounds := u.State.Summary().Bounds
	if u.lost.After < max(bounds.Rewritten, bounds.Trimmed) || u.skip.Includes(u.lost) {
		return model.SeqRange{}
	}
	return u.lost
}

// giveUp holds for this leader only, and a store skips only what it finds lost again.
func (u *Upkeep) giveUp(context.Context, *control.None) (*model.SeqRange, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	lost := u.stoppedAt()
	if lost.Last == 0 {
		return nil, fmt.Errorf("%w: no store reports events that are lost from every store; if one that has them is down for good, run cluster drain on it first", control.ErrUnsafe)
	}
	u.skip = lost
	return &lost, nil
}
