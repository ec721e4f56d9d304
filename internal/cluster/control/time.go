package control

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// CheckTime has the leader hold its time against the outside's. Only Time and TimeProved are set in the reply.
var CheckTime = rpc.Method[None, HeartbeatReply]{Name: "sequencer.CheckTime"}

// checkLasts bounds the calls that a host with future revs can cause.
const checkLasts = time.Second

// toldTime is the last that a leader gave.
type toldTime struct {
	model.Reading
	proved  bool
	asked   time.Time // no answer to an earlier call replaces it
	checked time.Time
}

func (t *toldTime) take(reply *HeartbeatReply, asked time.Time) {
	if !reply.Time.IsZero() && !asked.Before(t.asked) {
		t.Reading, t.proved, t.asked = model.Read(reply.Time, time.Now()), reply.TimeProved, asked
	}
}

func (c *Client) toldTime() toldTime {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.told
}

// Now is the cluster's time, which this node's clock may be far from.
func (c *Client) Now() time.Time {
	if told := c.toldTime(); !told.IsZero() {
		return told.On(time.Now())
	}
	return time.Now()
}

// ProvedTime is zero unless the last leader had proved its time.
func (c *Client) ProvedTime() model.Reading {
	if told := c.toldTime(); told.proved {
		return told.Reading
	}
	return model.Reading{}
}

// ClockIsWrong reports whether this node's wall clock is far from the proved time.
func (c *Client) ClockIsWrong() bool {
	proved, now := c.ProvedTime(), time.Now()
	return !proved.IsZero() && !model.ClocksAgree(now, proved.On(now))
}

// CheckTimeFor has the time proved anew if it is unknown, or has not passed t. It comes before something is refused
// as from the future, which would lose it: the clocks of machines that were paused are all wrong, with no sign.
func (c *Client) CheckTimeFor(ctx context.Context, t time.Time) (passed bool) {
	told, now := c.toldTime(), time.Now()
	if !told.IsZero() && told.On(now).After(t) {
		return true
	}
	if now.Sub(told.checked) >= checkLasts {
		c.checkTime(ctx)
	}
	return c.Now().After(t)
}

func (c *Client) checkTime(ctx context.Context) {
	if reply, err := Call(ctx, c, CheckTime, &None{}); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.told.checked = time.Now()
		c.told.take(reply, c.told.checked)
	}
}
