package cache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A piece should take about promptRead, which leaves it time for a fall in speed.
	promptRead = 5 * time.Second
	leastRoom  = 2 * pieceBytes
)

// room bounds the bytes that are on their way. Pieces share the connections, so too many for
// their speed would all time out together, and lose what had come. It is safe for concurrent use.
type room struct {
	most int64

	mu          sync.Mutex
	limit, used int64
	line        []*place
}

// place is a piece's part of the room.
type place struct {
	weight int64
	urgent bool  // it does not yield to the feed, so the speed of history is not its own
	among  int64 // the bytes that were on their way when it began
	given  chan struct{}
}

func newRoom(bytes int64) *room { return &room{most: bytes, limit: bytes} }

// enter waits for a place, which must be left.
func (r *room) enter(ctx context.Context, weight int64, urgent bool) (*place, error) {
	p := &place{weight: weight, urgent: urgent, given: make(chan struct{})}
	r.mu.Lock()
	at := len(r.line)
	if urgent {
		at = model.Count(r.line, func(other *place) bool { return other.urgent })
	}
	r.line = slices.Insert(r.line, at, p)
	r.admit()
	r.mu.Unlock()
	_, err := wait.Receive(ctx, p.given)
	if err != nil {
		r.leave(p)
	}
	return p, err
}

func (r *room) leave(p *place) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if wait.Closed(p.given) {
		r.used -= p.weight
	} else {
		r.line = slices.DeleteFunc(r.line, func(other *place) bool { return other == p })
	}
	r.admit()
}

func (r *room) admit() {
	for len(r.line) > 0 {
		p := r.line[0]
		if after := r.used + p.weight; r.used > 0 && (after > r.most || after > r.limit && !p.urgent) {
			return
		}
		r.line, r.used = r.line[1:], r.used+p.weight
		p.among = r.used
		close(p.given)
	}
}

// note takes the outcome of a place's read. A store that is silent says nothing of the speed.
func (r *room) note(p *place, took time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	among := max(p.among, r.used)
	switch {
	case p.urgent:
	case errors.Is(err, extent.ErrSlow):
		r.limit = min(r.limit, among/8)
	case err != nil:
	case took > promptRead:
		r.limit = min(r.limit, int64(float64(among)*promptRead.Seconds()/took.Seconds()))
	case took < promptRead/2:
		r.limit += p.weight
	default:
		r.limit += p.weight / 4
	}
	r.limit = min(max(r.limit, leastRoom), r.most)
}

// isTight reports whether pieces wait because history comes slowly.
func (r *room) isTight() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.limit < r.most && len(r.line) > 0
}
