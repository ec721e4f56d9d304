package sequencer

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/clock"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// dateTimeout is how long a leader whose clock no peer bears out waits for the directory's.
	dateTimeout  = 2 * time.Second
	dateInterval = 5 * time.Second
)

// now dates commands, and so events and jumps. No single wall clock can make it leap.
func (s *Service) now() time.Time { return s.clock.Now(time.Now()).UTC() }

func (s *Service) compareClocks() {
	summary, now := s.state.Summary(), time.Now()
	s.clock.Observe(clock.Now(), s.contacts.Clocks(summary.View, now), time.UnixMicro(summary.NextMicros), now)
}

// checkClock asks the directory for the time, if the nodes cannot settle it.
func (o *leadership) checkClock() error {
	if o.compareClocks(); !o.clock.Doubts(time.Now(), time.Now()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(o.ctx, dateTimeout)
	defer cancel()
	// Health says so if the directory does not answer, and one that tells no time leaves the nodes' clocks to count.
	if date, err := o.Directory.Date(ctx); err == nil {
		o.clock.Consult(date, time.Now(), time.Now())
		o.compareClocks()
	}
	return nil
}

// awaitClock keeps hosts from being read by an unproved clock while the feed waits for the directory anyway.
func (o *leadership) awaitClock(ctx context.Context) error {
	if o.clock.Proved() || o.FlowInOutage {
		return nil
	}
	if err := o.fence.pass(ctx, time.Now()); err != nil {
		return err
	}
	before := o.now()
	_ = o.checkClock() // it never fails
	if !model.ClocksAgree(before, o.now()) {
		wait.Sleep(ctx, 2*control.HeartbeatInterval) // for the nodes to hear of it
	}
	return nil
}
