package wait

import (
	"context"
	"time"
)

const (
	// restFactor leaves four fifths of the time to others.
	restFactor = 4
	// A step that took longer than mostRest allows for has waited, and not worked.
	mostRest = 2 * time.Second
)

// Sparing runs steps of bulk work a few at a time, and rests after each in proportion to how long it took.
// So they take a bounded share of whatever they wait for, and slow down when that is busy.
type Sparing struct{ turn chan struct{} }

// NewSparing returns one that is ready for so many steps at once.
func NewSparing(turns int) *Sparing { return &Sparing{turn: make(chan struct{}, turns)} }

// Do runs a step in its turn, unless ctx ends first.
func (s *Sparing) Do(ctx context.Context, step func() error) error {
	if !Send(ctx, s.turn, struct{}{}) {
		return ctx.Err()
	}
	began := time.Now()
	err := step()
	time.AfterFunc(min(restFactor*time.Since(began), mostRest), func() { <-s.turn })
	return err
}
