package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/tree"
)

// watchInterval is also the pause after a source has failed.
const watchInterval = 25 * time.Millisecond

var errRerouted = errors.New("another source was chosen")

// run is the feed from one start to the next stop.
type run struct {
	Config
	ring   *block.Ring
	stop   context.CancelFunc
	demand func() (model.Cover, bool)

	// Only follow's goroutine uses these.
	route tree.Route
	view  *model.View
	// lag is the ring's. The source is judged by its own, which a hedge does not hide.
	lag, sourceLag pace.Lag
	cover          model.Cover // what is asked of the source
	needed         time.Time   // when the readers last needed all of cover

	outrun atomic.Bool // the source is late, and no hedge is left

	mu      sync.Mutex
	state   Status
	heard   time.Time
	reached model.Seq
	sent    model.Seq // how far the source has come
	standby standby
}

func (r *run) status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	status := r.state
	status.Running, status.Span = true, r.ring.Span()
	return status
}

// follow fills the ring from one source after another, until ctx ends.
func (r *run) follow(ctx context.Context) {
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	warnings := rate.Sometimes{Interval: 5 * time.Second}
	for ctx.Err() == nil {
		r.watch()
		source := r.route.Source()
		err := r.followOne(ctx, source, ticker.C)
		if errors.Is(err, errRerouted) || ctx.Err() != nil {
			r.Log.Debug("the live feed left its source", "parent", source, "next", r.route.Source())
			continue
		}
		warnings.Do(func() { r.Log.Warn("the live feed was interrupted", "parent", source, "error", err) })
		r.route.Fail(time.Now())
		<-ticker.C
	}
}

// followOne returns once the source has failed or been replaced, and has
// stopped writing to the ring.
func (r *run) followOne(ctx context.Context, source tree.Source, ticks <-chan time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	request := Request{After: r.ring.Span().Last, Cover: r.cover}
	r.mu.Lock()
	r.sent = request.After
	r.mu.Unlock()
	go func() {
		if source == tree.Stores {
			ended <- r.Assembler.Follow(ctx, request.After, request.Cover, r.apply)
		} else {
			ended <- followParent(ctx, r.Net, string(source), request, r.apply)
		}
	}()
	for {
		select {
		case err := <-ended:
			return err
		case <-ticks:
			if r.watch() {
				cancel()
				return errors.Join(errRerouted, <-ended)
			}
		}
	}
}

// watch measures the lag, and reports whether the source should change.
func (r *run) watch() (rerouted bool) {
	now := time.Now()
	refitted := r.refit(now)
	if view := r.Assembler.Control.View(); refitted || view != r.view {
		r.view, rerouted = view, r.route.Move(tree.PlaceOf(r.Self, view, r.cover.Share()), now) || refitted
	}
	pulse, _ := r.Assembler.Control.Pulse()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.Behind, r.state.Stuck = r.lag.Observe(now, pulse.Bounds.Head, max(r.reached, r.ring.Span().Last))
	behind, _ := r.sourceLag.Observe(now, pulse.Bounds.Head, max(r.reached, r.sent))
	rerouted = r.route.Observe(now, r.heard, behind) || rerouted
	rerouted = r.outrun.Swap(false) && r.route.Promote(now) || rerouted
	r.state.Source, r.standby = r.route.Source(), standby{r.route.Standby(), r.cover}
	return rerouted
}

// refit widens the cover at once and narrows it after a while, and reports
// whether it changed.
func (r *run) refit(now time.Time) bool {
	demand, read := r.demand()
	enough, spare := r.cover.Includes(demand), !demand.Includes(r.cover)
	if !read || (enough && spare && now.Sub(r.needed) < r.Linger) {
		return false
	}
	r.cover, r.needed = demand, now
	return !enough || spare
}

// apply takes an update from the source.
func (r *run) apply(update *assemble.Update) error {
	if err := r.append(update.Blocks); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard, r.reached = time.Now(), max(r.reached, update.Reached)
	if n := len(update.Blocks); n > 0 {
		r.sent = update.Blocks[n-1].Last
	}
	return nil
}

func (r *run) append(blocks []*block.Block) error {
	for _, b := range blocks {
		if !r.ring.Append(b) {
			return fmt.Errorf("a block of seqs %d to %d does not continue from %d", b.After+1, b.Last, r.ring.Span().Last)
		}
	}
	return nil
}

func (r *run) progress() (_ standby, sent model.Seq) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.standby, r.sent
}

func (r *run) reachedHead() model.Seq {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reached
}
