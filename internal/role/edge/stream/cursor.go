package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/wait"
)

// clockError is how far ahead of ours a consumer's clock may be.
const clockError = time.Hour

// start finds the consumer's position. A client that keeps coming back with a
// cursor that is refused is made to wait, since stock clients retry at once.
func (c *Consumer) start(ctx context.Context, bounds control.Bounds) error {
	err := c.seek(ctx, bounds)
	if refused, ok := errors.AsType[*streamError](err); ok {
		repeats := c.hub.rejections.record(c.describe(), c.Cursor, refused.name, time.Now())
		if repeats == 1 {
			c.hub.rejections.warnings.Do(func() {
				c.hub.Log.Warn("a consumer keeps coming back with a cursor that is refused", "address", c.pass.Address, "client", c.pass.UserAgent, "error", err)
			})
		}
		wait.Sleep(ctx, time.Duration(min(repeats, maxRepeatDelays))*c.hub.RepeatDelay)
	}
	return err
}

// seek moves the consumer to the position that its cursor names.
func (c *Consumer) seek(ctx context.Context, bounds control.Bounds) error {
	after, expired, err := c.locate(ctx, bounds)
	c.startMicros = timeBefore(c.Cursor, bounds)
	jump, stranded := bounds.Stranding(c.Cursor.Value)
	// An inclusive cursor just past the last event before a jump may only ask for the next.
	stranded = stranded && (c.Cursor.Kind == admit.AfterSeq || c.Cursor.Kind == admit.FromSeq && (after > jump.After || after == 0))
	// A seq below the first that this relay ever gave is a predecessor's, and no event of its own was undone.
	if stranded && jump.After == 0 && c.hub.ContinueExpired {
		stranded, expired = false, true
	}
	if stranded && jump.Next <= bounds.Admitted { // warnIfUndone tells it
		stranded, after = false, bounds.Onward(jump)
		expired = after < bounds.Trimmed
	}
	onward, undone := c.undoing(bounds)
	switch {
	case err != nil:
		return err
	case undone && !c.hub.ContinueExpired && !bounds.AdmitsTime(c.Cursor.Value):
		return &streamError{"OutdatedCursor", fmt.Sprintf("this relay has gone back to before the time %d, and lost what it had sent since; go on from the time %d", c.Cursor.Value, onward)}
	case stranded:
		return &streamError{"OutdatedCursor", fmt.Sprintf("cursor %d is from another relay, or from events that this one has lost: its seqs go from %d to %d; go on from cursor %d", c.Cursor.Value, jump.After, jump.Next, bounds.Onward(jump))}
	case after > bounds.Head && c.Form.V2 && model.IsImportedRow(c.Cursor.Value):
		return &streamError{"OutdatedCursor", fmt.Sprintf("cursor %d is that of an imported record, which no stream has: plan a backfill after it, and go on from its sealedTipSeq", c.Cursor.Value)}
	case after > bounds.Head:
		return &streamError{"FutureCursor", fmt.Sprintf("cursor %d is above the newest seq, %d", c.Cursor.Value, bounds.Head)}
	case !expired:
		c.jumpTo(after)
		if c.Cursor.Kind == admit.FromTime && c.Form.Records && c.Cursor.Value <= bounds.NextMicros {
			c.quietFrom.Store(c.Cursor.Value)
		}
		return c.warnIfUndone(bounds)
	case c.Cursor.Kind != admit.FromOldest && !c.hub.ContinueExpired:
		rewound, err := c.rewoundBeforeQuiet(ctx, bounds)
		if err != nil {
			return err
		}
		if !rewound {
			return &streamError{"OutdatedCursor", fmt.Sprintf("the events after cursor %d, up to seq %d, have expired", c.Cursor.Value, bounds.Trimmed)}
		}
	}
	c.jumpTo(bounds.Trimmed)
	if c.informed {
		return nil
	}
	c.informed = true
	return c.notify(event.Info, "OutdatedCursor", "earlier events have expired; starting at the oldest one kept")
}

func pastHead(cursor admit.Cursor, bounds control.Bounds) bool {
	switch cursor.Kind {
	case admit.AfterSeq, admit.FromSeq:
		return cursor.Value > bounds.Head
	case admit.FromTime:
		return cursor.Value > max(bounds.NextMicros, control.EmptyLogTime)
	}
	return false
}

// undoing finds the jump by which the relay has gone back past a time cursor. A notice would not do, since stock clients hide it.
func (c *Consumer) undoing(bounds control.Bounds) (onward int64, undone bool) {
	onward, undone = bounds.Undoing(c.Cursor.Value)
	return onward, undone && c.Cursor.Kind == admit.FromTime
}

// timeBefore is a time at which, or at which plus one, a consumer can resume in place of a cursor, and skip nothing unnoticed.
func timeBefore(cursor admit.Cursor, bounds control.Bounds) int64 {
	var micros int64
	last := max(bounds.NextMicros, control.EmptyLogTime) - model.OpSpacing
	switch cursor.Kind {
	case admit.FromTime:
		micros = min(cursor.Value-1, last)
	case admit.FromOldest:
		micros = bounds.TrimmedMicros - 1
	case admit.FromHead:
		micros = last
	}
	return max(micros, control.LeastTimeCursor)
}

// warnIfUndone tells a consumer if the relay cannot know whether its cursor came from events that a jump has undone.
func (c *Consumer) warnIfUndone(bounds control.Bounds) error {
	var mayBeUndone bool
	at := c.Cursor.Value
	switch c.Cursor.Kind {
	case admit.FromTime:
		_, undone := c.undoing(bounds)
		mayBeUndone = undone || slices.ContainsFunc(bounds.Jumps, func(j model.Jump) bool { return j.StrandsTime(at) })
	case admit.AfterSeq, admit.FromSeq:
		_, mayBeUndone = bounds.Stranding(at)
	default:
		return nil
	}
	if !mayBeUndone && (len(bounds.Jumps) < model.MaxJumps || c.position.Load() >= bounds.Unrecorded) {
		return c.warnOfRestore(bounds)
	}
	return c.notify(event.Info, "OutdatedCursor", fmt.Sprintf("at cursor %d this relay may have been down, or had events that it has lost; going on with the next that it has", at))
}

// warnOfRestore warns an app that may be going on from a backfill: see model.Keeping.Restored. Its replay is whole, so it is not refused.
func (c *Consumer) warnOfRestore(bounds control.Bounds) error {
	if !c.Form.V2 || c.Cursor.Kind != admit.FromTime || !bounds.GoesBackAfter(c.Cursor.Value) {
		return nil
	}
	return c.notify(event.Info, "Restored", fmt.Sprintf("this relay has gone back to a backup since cursor %d: if that continues a backfill, your copy may lack records, so begin it again", c.Cursor.Value))
}

// locate returns the seq after which the cursor starts, and whether any event since has expired.
func (c *Consumer) locate(ctx context.Context, bounds control.Bounds) (after model.Seq, expired bool, err error) {
	switch c.Cursor.Kind {
	case admit.FromHead:
		after = bounds.Head
	case admit.FromOldest:
	case admit.AfterSeq:
		if after = c.Cursor.Value; after >= bounds.Trimmed-bounds.Unshown {
			after = max(after, bounds.Trimmed)
		}
	case admit.FromSeq:
		after = c.Cursor.Value - 1
	case admit.FromTime:
		after, expired, err = c.hub.Cache.Seek(ctx, bounds, c.Cursor.Value)
		if err != nil {
			return 0, false, unreadable(ctx, err)
		}
		if c.Form.Records && !c.Form.V2 && namesSeq(c.Cursor.Value, after, bounds, time.Now()) {
			c.Cursor.Kind = admit.FromSeq
			return c.locate(ctx, bounds)
		}
		c.messages.Start = render.Start{Micros: c.Cursor.Value, Head: bounds.Head}
		if c.Form.Records {
			c.told = c.Cursor.Value
		}
		if expired {
			return c.passQuiet(ctx, bounds)
		}
	}
	return after, expired || after < bounds.Trimmed, nil
}

// namesSeq reports whether a cursor that is large enough for a time must be read as a seq,
// since as a time it would start after that seq. Seqs get so large by --first-seq, or an earlier release's restore.
func namesSeq(value int64, afterTime model.Seq, bounds control.Bounds, now time.Time) bool {
	_, stranded := bounds.Stranding(value)
	kept := value > max(bounds.Trimmed, bounds.Unrecorded) && !stranded
	return value <= afterTime && (kept || value > now.Add(clockError).UnixMicro())
}

// overtaken deals with trimming that has reached the consumer. If it has not
// moved yet, it is treated as if it had connected a moment later.
func (c *Consumer) overtaken(ctx context.Context) error {
	if c.logTime.Load() > 0 || c.events.Load() > 0 || c.Cursor.Kind == admit.FromHead {
		return tooSlow("the events after seq %d expired before they were read", c.position.Load())
	}
	bounds, err := control.Call(ctx, c.hub.Control, control.ConfirmBounds, &control.None{})
	if err != nil {
		return unreadable(ctx, err)
	}
	return c.seek(ctx, *bounds)
}

// passLost takes a consumer past events that no store has, if it would also go on from an expired cursor.
func (c *Consumer) passLost(lost model.LostError) error {
	if c.Cursor.Kind != admit.FromOldest && !c.hub.ContinueExpired {
		next := lost.Last
		if c.Form.Records {
			next++ // its seqs are inclusive
		}
		return &streamError{"OutdatedCursor", fmt.Sprintf("%v; go on from cursor %d", lost, next)}
	}
	c.jumpTo(lost.Last)
	return c.notify(event.Info, "OutdatedCursor", fmt.Sprintf("%v; going on after them", lost))
}
