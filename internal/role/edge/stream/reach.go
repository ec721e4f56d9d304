package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/admit"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// Whatever a consumer can lack after a short break is live, and the rest is a replay. A cursor is judged by the first
// message that it lacks, and not by its own age, so a feed that has stood still or has jumped makes no replay of it.

// shortBreak is one after which every plan allows a consumer to resume.
const shortBreak = 10 * time.Second

// liveFrom is the time of the first event that is live for a consumer which connects now.
func (c *Consumer) liveFrom(bounds control.Bounds, now int64) int64 {
	from := min(now-shortBreak.Microseconds(), bounds.NextMicros) // the head may be old, as on a follower that is cut off
	if c.RequireHello || !c.options.Load().WantsAll() || c.Shard.Of > 1 {
		from -= 2 * c.hub.Quiet.Microseconds() // so old can its last progress be
	}
	return from
}

// checkReach says which events are live, and refuses a cursor that needs more of the others than the plan allows.
func (c *Consumer) checkReach(ctx context.Context, bounds control.Bounds) *admit.Refusal {
	beatReply, _ := c.hub.Control.LastReply()
	now := max(bounds.NextMicros, beatReply.Time.UnixMicro())
	c.quota.liveFrom, c.quota.liveSeq = c.liveFrom(bounds, now), math.MaxInt64
	reach, limited := c.pass.Reach()
	refusal := c.pass.CheckHistory()
	if c.Cursor.Kind == admit.FromHead || !limited && refusal == nil {
		return nil
	}
	if refusal == nil {
		refusal = access.Refuse(http.StatusForbidden, access.QuotaExceeded, "the plan lets a replay begin at most %s ago", reach)
	} else {
		reach = 0
	}
	allowed := max(now-reach.Microseconds(), control.LeastTimeCursor)
	trial := c.trial()
	switch first, err := trial.firstLacking(ctx, bounds); {
	case err != nil:
		return cmp.Or(c.pass.Refusal(), admit.Unavailable(errUnreadable))
	case first >= c.quota.liveFrom:
		c.quota.liveSeq = trial.bookmark.Through // so is the message that an inclusive cursor repeats
		return nil
	case first >= allowed-shortBreak.Microseconds():
		return nil
	}
	parameter := map[bool]string{false: "fromTime", true: "cursor"}[c.Form.Records]
	refusal.Message += fmt.Sprintf("; to do without the older events, connect with %s=%d", parameter, allowed)
	return refusal
}

// firstLacking moves to the cursor, and returns the time of the first message beyond it, or a time above all if there is none yet.
// It reads only what the stream would. It leaves the filter out, since the consumer may change that.
func (c *Consumer) firstLacking(ctx context.Context, bounds control.Bounds) (micros int64, _ error) {
	after, _, err := c.locate(ctx, bounds)
	if err != nil {
		return 0, err
	}
	if c.jumpTo(after); c.Cursor.Kind == admit.FromSeq {
		after++
	}
	c.messages.Start.Micros++
	c.messages.Filter = new(filter.Filter)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader := c.hub.Feed.Join(ctx, bounds.Head, c.Selection())
	defer reader.Close()
	for after = max(after, bounds.Trimmed); bounds.PastJumps(after) < min(bounds.Head, reader.Head()); {
		c.batch.Reset(block.Bookmark{Position: block.Position{Through: after}})
		err := c.messages.Fill(&c.batch, reader.Get)
		if lost, ok := errors.AsType[model.LostError](err); ok {
			after = lost.Last
		} else if err = cmp.Or(err, ctx.Err()); err != nil || c.batch.Bytes() > 0 {
			return c.batch.Whole().Resume, err
		} else {
			after = c.batch.End().Through
		}
	}
	return math.MaxInt64, nil
}
