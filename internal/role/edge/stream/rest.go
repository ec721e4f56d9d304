package stream

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/work"
)

// A consumer whose writes are small leaves those at the head to the matcher's couriers.
type writeSize = int32

const (
	noWrite writeSize = iota
	small
	large
	writeSizes
)

func (c *Consumer) writeSize() writeSize {
	switch {
	case c.heft > 16<<10:
		return large
	case c.heft > 0:
		return small
	}
	return noWrite
}

// errParks ends a consumer's goroutine, and not its stream.
var errParks = errors.New("the couriers serve the consumer")

// rest waits at the head for the next large write, or leaves small ones to the couriers.
func (c *Consumer) rest(ctx context.Context) error {
	if err := c.reportHalt(true); err != nil {
		return err
	}
	c.timing.AtHead()
	if c.writeSize() != large {
		c.batch.Shrink()
		return errParks
	}
	c.seat.Sleep(c.reader, c.messages.Filter, c.bookmark.Through, nil)
	return c.rise(ctx)
}

// rise follows a sleep.
func (c *Consumer) rise(ctx context.Context) error {
	if finish := c.unfinished; finish != nil {
		c.unfinished = nil
		return finish(ctx)
	}
	c.skipSlept()
	time.Sleep(c.pause() - time.Since(c.wroteAtHead))
	return nil
}

func (c *Consumer) skipSlept() {
	if passed := c.seat.Passed(); passed.Through > c.bookmark.Through {
		c.micros = max(c.micros, passed.Micros)
		c.logTime.Store(max(c.logTime.Load(), int64(passed.Time)))
		c.moveTo(block.Bookmark{Position: block.Position{Through: passed.Through}})
	}
}

// deliver is a match.Delivery: as much of a step as needs no waiting.
func (c *Consumer) deliver(until model.Seq, lastPick *render.LastPick, turn *work.Slot) (_ model.Seq, sleepsOn bool) {
	c.skipSlept()
	c.fitBatch()
	c.batch.Reset(c.bookmark)
	err := c.messages.FillUntil(&c.batch, func(want render.Want) (b *block.Block, err error) {
		want.InTurn = true
		if b, err = c.reader.Get(want); b == nil && err == nil { // it may be on its way from another edge
			want.InTurn = false
			turn.Aside(func() { b, err = c.reader.Get(want) })
		}
		return b, err
	}, until, lastPick)
	whole := c.batch.End().Through >= until
	if err != nil || !whole && !c.batch.Full || c.bookmark.Through < c.hub.Trimmed.Load() || !c.claimSocket() {
		c.batch.Reset(c.bookmark)
		return 0, false
	}
	if c.unfinished = c.writeInTurn(); c.unfinished != nil {
		return 0, false
	}
	if whole {
		c.timing.AtHead()
	}
	c.busy.Store(c.writeSize())
	return c.bookmark.Through, c.writeSize() != large
}

// reached returns the last seq that has been sent or passed over, and its log time. Any goroutine may call it.
func (c *Consumer) reached() (model.Seq, time.Duration) {
	passed := c.seat.Passed()
	return max(c.position.Load(), passed.Through), max(time.Duration(c.logTime.Load()), passed.Time)
}
