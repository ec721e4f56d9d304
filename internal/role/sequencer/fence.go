package sequencer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// outageAfter is how long batches wait for a directory that does not answer.
	outageAfter = time.Second
	// A round trip this quick ends an outage. A silence this long makes the leader
	// ask whether another voter would do better.
	promptTrip = outageAfter / 2
	// So many slower ones in a row end it too.
	steadyTrips = 3
	// lastChance lets a leader that has only stalled read the answer in its socket.
	lastChance = outageAfter / 8
	idleTrip   = time.Second
	askAgain   = 5 * time.Second
)

// fence holds each batch until a round trip to the directory's change feed has
// begun after its arrival, and ended. Any change that was published before the
// batch arrived is then ahead of it in the log.
type fence struct {
	o      *office
	feed   *directory.Feed
	wanted chan struct{}

	mu         sync.Mutex
	covered    time.Time // when the last completed round trip began
	outage     bool
	catchingUp bool
	timely     int // round trips in a row that took less than outageAfter
	changed    chan struct{}
}

func newFence(o *office, feed *directory.Feed) *fence {
	return &fence{o: o, feed: feed, wanted: make(chan struct{}, 1), changed: make(chan struct{})}
}

// pass returns when something that arrived at a moment may be proposed.
func (f *fence) pass(ctx context.Context, arrived time.Time) error {
	for {
		f.mu.Lock()
		open := f.covered.Add(f.o.DirectoryLag).After(arrived) || (f.outage && !f.o.HoldInOutage)
		changed := f.changed
		f.mu.Unlock()
		if open {
			f.o.metrics.fenceWait.Observe(time.Since(arrived).Seconds())
			return nil
		}
		wait.Signal(f.wanted)
		if _, err := wait.Receive(ctx, changed); err != nil {
			return err
		}
	}
}

func (f *fence) run() {
	pause := idleTrip
	if lag := f.o.DirectoryLag; lag > 0 {
		pause = min(pause, lag/2) // so that batches seldom have to wait
	}
	for f.o.ctx.Err() == nil {
		if f.roundTrip(); f.inOutage() {
			continue // batches are not fenced until one has ended it
		}
		select {
		case <-f.wanted:
		case <-time.After(pause):
		case <-f.o.ctx.Done():
		}
	}
}

func (f *fence) roundTrip() {
	began := time.Now()
	ctx, done := context.WithCancel(f.o.ctx)
	defer done()
	defer time.AfterFunc(promptTrip, func() { f.handOverIfAlone(ctx) }).Stop()
	defer time.AfterFunc(promptTrip, func() { f.watchSlowTrip(ctx) }).Stop()
	if f.feed.Sync(ctx) != nil {
		return
	}
	done()
	f.update(func() {
		f.covered, f.catchingUp = began, false
		took := time.Since(began)
		if f.timely++; took > outageAfter {
			f.timely = 0
		}
		if f.outage && (took < promptTrip || f.timely >= steadyTrips) {
			f.outage = false
			f.o.Log.Info("the directory answers again")
		}
	})
}

// watchSlowTrip declares an outage unless the trip ends first. Reading a backlog
// of changes is no outage: a restarted relay learns of every move before it relays.
func (f *fence) watchSlowTrip(trip context.Context) {
	for waitAwake(trip, outageAfter-promptTrip); trip.Err() == nil; waitAwake(trip, lastChance) {
		backlog := f.o.identities.inBacklog()
		f.update(func() {
			if trip.Err() != nil {
				return
			}
			// A feed that has flowed through an outage is not stopped by its end.
			f.catchingUp = backlog && (!f.outage || f.covered.IsZero())
			if !f.catchingUp && !f.outage {
				f.o.Log.Warn("the directory does not answer", "problem", f.cause(), "feed_held", f.o.HoldInOutage)
			}
			f.outage = !f.catchingUp
		})
	}
}

// waitAwake starts over after a pause of this process, which says nothing of the directory.
func waitAwake(trip context.Context, while time.Duration) {
	for left := while; left > 0 && trip.Err() == nil; left -= lastChance {
		began := time.Now()
		if wait.Sleep(trip, lastChance); time.Since(began) > promptTrip {
			left = outageAfter
		}
	}
}

func (f *fence) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *fence) inOutage() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.outage
}

// problem says why changes are not being followed, and whether the feed waits for that.
func (f *fence) problem() (problem string, held bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.catchingUp:
		return "a backlog of the directory's changes is being read", true
	case f.outage:
		return f.cause(), f.o.HoldInOutage
	}
	return "", false
}

func (f *fence) cause() string { return cmp.Or(f.feed.Problem(), "the directory answers too slowly") }

// probeDirectory succeeds if a voter can make a prompt round trip to the change feed.
var probeDirectory = rpc.Method[control.None, control.None]{Name: "sequencer.ProbeDirectory"}

func (s *Service) probeDirectory(ctx context.Context, _ *control.None) (*control.None, error) {
	ctx, cancel := context.WithTimeout(ctx, promptTrip)
	defer cancel()
	feed := s.Directory.Follow(ctx, s.state.Summary().DirectoryCursor, func(directory.Update) {})
	return &control.None{}, feed.Sync(ctx)
}

// handOverIfAlone gives up the lead if, while the trip lasts, another voter
// reaches the directory and this one hears nothing from it. A directory that is
// merely slow or busy would be so for the next leader too.
func (f *fence) handOverIfAlone(trip context.Context) {
	for trip.Err() == nil {
		pause := lastChance
		if f.cutOff() {
			pause = askAgain
			for _, voter := range f.o.raft.Status().Voters {
				if voter.ID != f.o.Self.ID {
					go f.handOverIfReachedBy(trip, voter.Addr)
				}
			}
		}
		wait.Sleep(trip, pause)
	}
}

func (f *fence) cutOff() bool {
	return time.Since(f.feed.Heard()) >= promptTrip && !f.o.identities.inBacklog()
}

func (f *fence) handOverIfReachedBy(trip context.Context, voter string) {
	_, err := probeDirectory.Call(trip, f.o.Net, voter, &control.None{})
	if err == nil && wait.Sleep(trip, lastChance) && f.cutOff() {
		f.o.Log.Warn("handing over: another voter reaches the directory", "voter", voter)
		_ = f.o.term.HandOver(trip) // if it fails, the next probe asks again
	}
}
