package sequencer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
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
	dateTimeout = 2 * time.Second
	// dateInterval is how often the outside is asked while there is doubt, and dateRetry how often while something waits for that.
	dateInterval, dateRetry = 5 * time.Second, 500 * time.Millisecond
	// datePatience is how long events wait for a proof, if nothing is known against the clock.
	datePatience = dateTimeout + 2*dateRetry
	datePoll     = 5 * time.Millisecond
	// arbiters is how many hosts are asked, if the directory's time is disputed or not to be had.
	arbiters = 3
)

// timekeeping is a leader's search for the right time.
type timekeeping struct {
	plan.Clock
	wanted   atomic.Bool // something waits for a proof
	asked    atomic.Bool // the outside has had its first chance
	dateless atomic.Bool // the directory answers with no time, so no wait would end
	excused  atomic.Bool // datePatience has run out since the last proof
}

// now dates commands, and so events and jumps. No wall clock can make it leap.
func (o *leadership) now() time.Time { return o.clock.Now(time.Now()).UTC() }

func (o *leadership) compareClocks() error {
	summary, now := o.state.Summary(), time.Now()
	log := summary.Clocks
	log.Micros = cmp.Or(log.Micros, summary.NextMicros)
	o.clock.Observe(plan.Face{Node: o.Self.ID, Wall: now.Round(0), Believed: clock.Now()}, o.contacts.Clocks(summary.View, now), log, now)
	return nil
}

// keepClock starts the tasks that look after the time.
func (o *leadership) keepClock(tasks *sync.WaitGroup, vouched bool) {
	if _ = o.compareClocks(); vouched && o.state.Summary().Clocks.Micros != 0 {
		o.clock.Inherit(time.Now())
	}
	tasks.Go(func() { o.every(watchInterval, o.compareClocks) })
	tasks.Go(func() { o.every(lookupCheckInterval, o.compareDates) })
	var began time.Time
	tasks.Go(func() {
		o.every(watchInterval, func() error {
			if since := time.Since(began); o.clock.Doubts(time.Now()) && (since >= dateInterval || since >= dateRetry && o.clock.wanted.Swap(false)) {
				began = time.Now()
				o.askTheTime()
			}
			return nil
		})
	})
}

// askTheTime asks the directory, and hosts too if that is silent or disputed. Health says so if it is out of reach.
func (o *leadership) askTheTime() {
	defer o.clock.asked.Store(true)
	ctx, cancel := context.WithTimeout(o.ctx, dateTimeout)
	defer cancel()
	var date, answered time.Time
	done := make(chan struct{})
	go func() {
		defer close(done)
		var err error
		if date, err = o.Directory.Date(ctx); err == nil || errors.Is(err, outbound.ErrNoDate) {
			answered = time.Now()
			o.clock.dateless.Store(err != nil)
		}
	}()
	silent := true
	select {
	case <-done:
		silent = date.IsZero()
	case <-time.After(dateRetry):
	}
	if silent && !o.clock.Proved(time.Now()) {
		o.consult(time.Time{}, o.datesOfHosts(ctx))
	}
	if <-done; date.IsZero() {
		return
	}
	var hosts []time.Time
	if o.clock.Disputes(date.Add(time.Since(answered)), time.Now()) {
		ctx, cancel := context.WithTimeout(o.ctx, dateTimeout)
		defer cancel()
		hosts = o.datesOfHosts(ctx)
	}
	o.consult(date.Add(time.Since(answered)), hosts)
}

// consult logs what it finds at once, so that no next leader goes by a clock which was overruled.
func (o *leadership) consult(directory time.Time, hosts []time.Time) {
	before := o.now()
	o.clock.Consult(directory, hosts, time.Now())
	if record := o.clockRecord(); record != nil && !model.ClocksAgree(before, o.now()) {
		o.propose(&state.Command{Clocks: record})
	}
}

func (o *leadership) clockRecord() *model.ClockRecord {
	if view := o.state.Summary().View; view.Reached(model.Version5) {
		return o.clock.Record(view, time.Now())
	}
	return nil
}

func (o *leadership) arbiters() []model.Host {
	busiest := slices.DeleteFunc(slices.SortedFunc(o.state.Hosts(0), model.BusiestFirst), func(h model.Host) bool { return h.Banned })
	return busiest[:min(len(busiest), arbiters)]
}

func (o *leadership) datesOfHosts(ctx context.Context) []time.Time {
	hosts := o.arbiters()
	dates := make([]time.Time, len(hosts))
	var asking sync.WaitGroup
	for i := range dates {
		asking.Go(func() { dates[i], _ = o.DateOfHost(ctx, hosts[i].Name) }) // one that gives none has no voice
	}
	asking.Wait()
	return dates
}

// timeSettled reports whether there is nothing more to learn of the time.
func (o *leadership) timeSettled() bool {
	if o.clock.Proved(time.Now()) && (!o.clock.Tied() || len(o.arbiters()) == 0) {
		o.clock.excused.Store(false)
		return true
	}
	// Where a time has been proved before, the outside can do so again.
	return o.clock.dateless.Load() && o.clock.asked.Load() && (o.state.Summary().Clocks.Micros == 0 || !o.clock.Discredited())
}

// mayDate reports whether an event may be given the present time.
func (o *leadership) mayDate() bool {
	return o.timeSettled() || o.clock.excused.Load() && !o.clock.Discredited()
}

// awaitTime has the outside asked often, until a condition holds.
func (o *leadership) awaitTime(ctx context.Context, ready func(waited time.Duration) bool) error {
	for began := time.Now(); !ready(time.Since(began)); {
		if o.clock.wanted.Store(true); !wait.Sleep(ctx, datePoll) {
			return ctx.Err()
		}
	}
	return nil
}

// awaitClock comes before an event is dated for one who has just heard from the outside.
func (o *leadership) awaitClock(ctx context.Context) error {
	return o.awaitTime(ctx, func(waited time.Duration) bool {
		if waited > datePatience && !o.clock.Discredited() {
			o.clock.excused.Store(true)
		}
		return o.mayDate()
	})
}

// awaitCredit takes its place for an operator, whose takedown must not wait for an outage to end. After one try, only a clock that is known to be bad holds that.
func (o *leadership) awaitCredit(ctx context.Context) error {
	return o.awaitTime(ctx, func(time.Duration) bool { return o.timeSettled() || o.clock.asked.Load() && !o.clock.Discredited() })
}

func (o *leadership) clockHolds() bool { return o.clock.Discredited() && !o.timeSettled() }

// proveClock comes before a jump. One by a wrong clock can never be taken back, so a clock that is in doubt waits for the outside.
func (o *leadership) proveClock() error {
	defer o.awaitsTime.Store(false)
	warn := sync.OnceFunc(func() {
		o.awaitsTime.Store(true)
		o.Log.Warn("this node's clock is known to be wrong, behind the seq, or far from the log's last time, so it waits for the directory or hosts to tell the time")
	})
	err := o.awaitTime(o.ctx, func(waited time.Duration) bool {
		if settled := o.timeSettled(); settled || !o.clock.asked.Load() {
			return settled
		}
		if waited >= plan.PatienceForTheTime(o.state.Summary(), o.now(), o.clock.Discredited(), o.FlowInOutage || o.clock.MostAgree()) {
			return true
		}
		warn()
		return false
	})
	// Clocks that agree still differ, so the last jump may have been made a little ahead of this one.
	for s := o.state.Summary(); err == nil && plan.Behind(s, o.now()) && !plan.Behind(s, o.now().Add(2*model.MaxSkew)); err = o.ctx.Err() {
		wait.Sleep(o.ctx, control.HeartbeatInterval)
	}
	return err
}

// awaitClockForHosts keeps hosts from being read, and their revs judged, by an unproved clock.
func (o *leadership) awaitClockForHosts(ctx context.Context) error {
	if o.mayDate() {
		return nil
	}
	before := o.now()
	if !o.FlowInOutage {
		if err := o.fence.pass(ctx, time.Now()); err != nil {
			return err
		}
	}
	err := o.awaitClock(ctx)
	if !model.ClocksAgree(before, o.now()) {
		wait.Sleep(ctx, 2*control.HeartbeatInterval) // for the nodes to hear of it
	}
	return err
}
