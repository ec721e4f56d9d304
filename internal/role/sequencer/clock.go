package sequencer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/clock"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// dateTimeout is how long a leader whose clock no peer bears out waits for another's.
	dateTimeout  = 2 * time.Second
	dateInterval = 5 * time.Second
	// arbiters is how many hosts are asked, if the directory's time is no node's.
	arbiters = 3
)

// now dates commands, and so events and jumps. No single wall clock can make it leap.
func (s *Service) now() time.Time { return s.clock.Now(time.Now()).UTC() }

func (s *Service) compareClocks() {
	summary, now := s.state.Summary(), time.Now()
	s.clock.Observe(plan.Face{Wall: now.Round(0), Believed: clock.Now()}, s.contacts.Clocks(summary.View, now), time.UnixMicro(summary.NextMicros), now)
}

// checkClock asks the outside for the time, if the nodes cannot settle it. It reports whether the directory was out of reach.
func (o *leadership) checkClock() (unreached bool) {
	if o.compareClocks(); !o.clock.Doubts(time.Now()) {
		return false
	}
	ctx, cancel := context.WithTimeout(o.ctx, dateTimeout)
	defer cancel()
	date, err := o.Directory.Date(ctx)
	if err != nil {
		return !errors.Is(err, outbound.ErrNoDate)
	}
	var hosts []time.Time
	if !o.clock.Shows(date, time.Now()) {
		asked := time.Now()
		hosts = o.datesOfHosts()
		date = date.Add(time.Since(asked))
	}
	o.clock.Consult(date, hosts, time.Now())
	o.compareClocks()
	return false
}

func (o *leadership) datesOfHosts() []time.Time {
	busiest := slices.DeleteFunc(slices.SortedFunc(o.state.Hosts(0), model.BusiestFirst), func(h model.Host) bool { return h.Banned })
	ctx, cancel := context.WithTimeout(o.ctx, dateTimeout)
	defer cancel()
	dates := make([]time.Time, min(len(busiest), arbiters))
	var asking sync.WaitGroup
	for i := range dates {
		asking.Go(func() { dates[i], _ = o.Directory.DateAt(ctx, busiest[i].Name) }) // one that gives none has no voice
	}
	asking.Wait()
	return slices.DeleteFunc(dates, time.Time.IsZero)
}

// proveClock comes before a jump. One by a wrong clock can never be taken back, so a clock that is in doubt waits for the directory.
func (o *leadership) proveClock(jumps bool) {
	began := time.Now()
	waits := func() bool {
		return time.Since(began) < plan.PatienceForTheTime(o.state.Summary(), o.now(), o.FlowInOutage)
	}
	for warned := false; o.checkClock() && jumps && !o.clock.Proved(time.Now()) && waits(); warned = true {
		if !warned {
			o.Log.Warn("this node's clock is behind the seq, or far from the log's last time, so it waits for the directory to tell the time")
		}
		if !wait.Sleep(o.ctx, dateInterval/10) {
			return
		}
	}
	// Clocks that agree still differ, so the last jump may have been made a little ahead of this one.
	soonPasses := func(s *state.Summary) bool {
		return plan.Behind(s, o.now()) && !plan.Behind(s, o.now().Add(2*model.MaxSkew))
	}
	for jumps && soonPasses(o.state.Summary()) && wait.Sleep(o.ctx, control.HeartbeatInterval) {
		o.compareClocks()
	}
}

func (o *leadership) watchClock() error {
	o.checkClock() // health says so if the directory is out of reach
	return nil
}

// awaitClock keeps hosts from being read by an unproved clock while the feed waits for the directory anyway.
func (o *leadership) awaitClock(ctx context.Context) error {
	if o.clock.Proved(time.Now()) || o.FlowInOutage {
		return nil
	}
	if err := o.fence.pass(ctx, time.Now()); err != nil {
		return err
	}
	before := o.now()
	o.checkClock()
	if o.now().Sub(before).Abs() > model.MaxSkew {
		wait.Sleep(ctx, 2*control.HeartbeatInterval) // for the nodes to hear of it
	}
	return nil
}
