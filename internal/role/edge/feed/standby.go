package feed

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/tree"
	"driftwood.example/driftwood/internal/system/wait"
)

// Head asks an edge for the newest seq in its ring, once that is above After or
// headWait has passed. Unlike Relay, it never makes that edge fetch anything.
var Head = rpc.Method[Request, model.Seq]{Name: "edge.Head", Lane: rpc.Live}

const (
	headWait = time.Second
	// standbyPause is the wait for a standby that could not help.
	standbyPause = 250 * time.Millisecond
)

var errNotFollowing = errors.New("this edge is not following those events")

// ServeHead answers Head.
func (f *Feed) ServeHead(ctx context.Context, request *Request) (*model.Seq, error) {
	f.mu.Lock()
	r := f.run
	f.mu.Unlock()
	if demand, read := f.demand(); r == nil || !read || !demand.Includes(request.Cover) {
		return nil, errNotFollowing
	}
	if _, later := r.ring.Scan(request.After, func(*block.Block) bool { return false }); later != nil {
		waiting, cancel := context.WithTimeout(ctx, headWait)
		defer cancel()
		_, _ = wait.Receive(waiting, later) // an unchanged answer says that it timed out
	}
	return new(r.ring.Span().Last), nil
}

// standby is a second edge that can supply the feed at once.
type standby struct {
	addr  tree.Source
	cover model.Cover
}

// watchStandby fills the ring from the standby too, whenever the source falls behind it.
// A stall of one link then costs some 20 ms, and not the time that it takes to give a source up.
func (r *run) watchStandby(ctx context.Context) {
	var hedge tree.Hedge
	var head model.Seq
	var stop func() // nil unless it hedges
	for ctx.Err() == nil {
		s, _ := r.progress()
		late := r.fallsBehind(ctx, s, &head)
		on := hedge.Observe(time.Now(), late)
		if late && !on {
			r.outrun.Store(true)
		}
		switch {
		case on && stop == nil:
			stop = r.hedge(ctx, s)
		case !on && stop != nil:
			stop()
			stop = nil
		}
	}
	if stop != nil {
		stop()
	}
}

// fallsBehind waits for the standby to pass head, and reports whether the source then takes long to follow.
func (r *run) fallsBehind(ctx context.Context, s standby, head *model.Seq) bool {
	if s.addr != tree.Stores {
		call, cancel := context.WithTimeout(ctx, headWait+tree.Silence)
		defer cancel()
		if answer, err := Head.Call(call, r.Net, string(s.addr), &Request{After: *head, Cover: s.cover}); err == nil {
			*head = *answer
			wait.Sleep(ctx, tree.HedgeAfter)
			current, sent := r.progress()
			return sent < *head && current.addr == s.addr && s.cover.Includes(current.cover)
		}
	}
	wait.Sleep(ctx, standbyPause)
	return false
}

// hedge follows the standby until stop, which returns once it no longer writes to the ring.
func (r *run) hedge(ctx context.Context, s standby) (stop func()) {
	r.Hedges.Inc()
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		// If it fails, the source is still being followed.
		_ = followParent(ctx, r.Net, string(s.addr), Request{After: r.ring.Span().Last, Cover: s.cover}, func(update *assemble.Update) error {
			return r.append(update.Blocks)
		})
	}()
	return func() { cancel(); <-ended }
}
