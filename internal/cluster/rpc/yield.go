package rpc

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/rpc/spare"
	"driftwood.example/driftwood/internal/system/congestion"
	"driftwood.example/driftwood/internal/system/wait"
)

// wakeBytes are too few to fill a link, and spare a node that only sends requests most of the steps.
const wakeBytes = 64 << 10

// measureAfter is how long the distance to a peer is taken as known.
const measureAfter = 5 * time.Second

// peers has the nodes to which there is a connection, by address. The zero value is ready.
type peers struct {
	mu     sync.Mutex
	byAddr map[string]*peer
	feed   atomic.Int64 // all bytes that have not yielded
}

// peer holds the connections that yield to its budget. The kernel times their round trips, which no pause of
// either process lengthens, and spaces their packets.
type peer struct {
	addr string
	feed *atomic.Int64 // that of the peers
	stop context.CancelFunc
	wake chan struct{}
	// These are the bytes since the last step: those that yield, and all the others either way.
	sent, others atomic.Int64

	// These belong to the goroutine that takes the steps.
	shortest time.Duration
	measured time.Time
	fed      int64 // the feed at the last step

	mu      sync.Mutex  // taken after that of the peers
	sockets []limitable // of all its connections
	paths   []*path
}

// limitable is a congestion.Socket.
type limitable interface {
	Sending() congestion.Sending
	Limit(rate uint32)
	Acknowledge()
}

type path struct {
	socket limitable
	weight int
	// These belong to the goroutine that takes the steps.
	arrived uint64
	rate    uint32
}

func (all *peers) join(addr string, socket limitable) *peer {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byAddr[addr]
	if p == nil {
		ctx, stop := context.WithCancel(context.Background())
		p = &peer{addr: addr, feed: &all.feed, fed: all.feed.Load(), stop: stop, wake: make(chan struct{}, 1)}
		if all.byAddr == nil {
			all.byAddr = map[string]*peer{}
		}
		all.byAddr[addr] = p
		go p.pace(ctx)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets = append(slices.Clip(p.sockets), socket)
	return p
}

func (all *peers) leave(p *peer, socket limitable) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paths = slices.DeleteFunc(slices.Clone(p.paths), func(other *path) bool { return other.socket == socket })
	if p.sockets = slices.DeleteFunc(slices.Clone(p.sockets), func(other limitable) bool { return other == socket }); len(p.sockets) == 0 {
		p.stop()
		delete(all.byAddr, p.addr)
	}
}

func (p *peer) add(socket limitable, weight int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paths = append(slices.Clip(p.paths), &path{socket: socket, weight: weight, rate: spare.Unlimited})
}

func (p *peer) passing(bytes int) {
	p.others.Add(int64(bytes))
	p.feed.Add(int64(bytes))
}

func (p *peer) sending(bytes int) {
	if p.sent.Add(int64(bytes)) >= wakeBytes {
		wait.Signal(p.wake)
	}
}

// pace takes steps for as long as bytes that yield are on their way.
func (p *peer) pace(ctx context.Context) {
	var budget spare.Budget
	for last, busy := time.Now(), false; ; {
		var forgotten <-chan time.Time
		if !busy && budget.Limits() {
			forgotten = time.After(spare.Memory)
		}
		if !busy {
			select {
			case <-p.wake:
			case <-forgotten:
			case <-ctx.Done():
			}
		}
		if !wait.Sleep(ctx, spare.Interval) {
			return
		}
		now := time.Now()
		if !now.Truncate(spare.TruceEvery).Equal(last.Truncate(spare.TruceEvery)) {
			budget.Truce()
		}
		busy, last = p.step(&budget, now.Sub(last)), now
	}
}

func (p *peer) step(budget *spare.Budget, elapsed time.Duration) (busy bool) {
	p.sent.Store(0)
	p.mu.Lock()
	paths, sockets := p.paths, p.sockets
	p.mu.Unlock()
	if time.Since(p.measured) > measureAfter {
		p.shortest, p.measured = shortestTrip(sockets), time.Now()
	}
	seen := make([]spare.Path, len(paths))
	for i, path := range paths {
		now := path.socket.Sending()
		arrived := max(now.Arrived, path.arrived) // a closed socket tells nothing
		seen[i] = spare.Path{Weight: path.weight, Arrived: int64(arrived - path.arrived), Waiting: now.Waiting, Trip: now.Trip, Jitter: now.Jitter, Shortest: min(now.Shortest, p.shortest)}
		path.arrived, busy = arrived, busy || now.Waiting
	}
	before := p.fed
	p.fed = p.feed.Load()
	for i, rate := range budget.Step(elapsed, p.others.Swap(0), p.fed-before, seen) {
		if path := paths[i]; rate != path.rate {
			path.rate = rate
			path.socket.Limit(rate)
		}
	}
	return busy
}

// shortestTrip asks all connections, since one that was dialled over a full link takes the queue for distance.
func shortestTrip(sockets []limitable) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, socket := range sockets {
		if trip := socket.Sending().Shortest; trip > 0 {
			shortest = min(shortest, trip)
		}
	}
	return shortest
}
