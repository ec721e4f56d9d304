package worker

import (
	"context"
	"math"
	"time"
)

const clockProbes = 16

// clockTurns lets few clocks be measured at once, since a probe that waits behind others is measured badly.
var clockTurns = make(chan struct{}, 8)

// Time returns the worker's clock, in Unix microseconds.
func (c *Client) Time(ctx context.Context) (int64, error) {
	return call[int64](ctx, c, "clock", nothing(false))
}

// SyncClock sets Clock from the quickest of several round trips. If it fails, it changes nothing.
func (c *Client) SyncClock(ctx context.Context) error {
	// The first call may be slow to find its way, so it takes no turn.
	if _, err := c.Time(ctx); err != nil {
		return err
	}
	clockTurns <- struct{}{}
	defer func() { <-clockTurns }()
	quickest, ahead := time.Duration(math.MaxInt64), int64(0)
	for range clockProbes {
		sent := time.Now()
		theirs, err := c.Time(ctx)
		if err != nil {
			return err
		}
		if trip := time.Since(sent); trip < quickest {
			quickest, ahead = trip, theirs-sent.Add(trip/2).UnixMicro()
		}
	}
	c.Clock, c.ClockError = ahead, quickest/2
	return nil
}

// ResyncClock measures the clock again after a run, and sets Clock to the mean of the two. It returns how far they differed.
func (c *Client) ResyncClock(ctx context.Context) (time.Duration, error) {
	before := c.Clock
	err := c.SyncClock(ctx)
	drift := c.Clock - before
	c.Clock = before + drift/2
	return (time.Duration(drift) * time.Microsecond).Abs(), err
}
