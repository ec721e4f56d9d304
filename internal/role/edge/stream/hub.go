// Package stream runs each consumer's connection: it finds where to start, and copies messages from the cache to the socket.
package stream

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/prefetch"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/cache"
	"driftwood.example/driftwood/internal/role/edge/feed"
	"driftwood.example/driftwood/internal/role/edge/match"
	"driftwood.example/driftwood/internal/role/edge/pace"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/role/edge/socket"
	"driftwood.example/driftwood/internal/system/places"
)

// These texts are sent in close frames, which hold 123 bytes.
var (
	// ErrDemoted, as the cause of a shift's end, has its consumers cut off sooner.
	ErrDemoted = errors.New("the node lags behind its peers; other nodes serve the feed")
	errCrowded = errors.New("the node has more consumers than it can keep up with; other nodes have fewer")
)

// Config is what all streams share.
type Config struct {
	Control *control.Client
	Feed    *feed.Feed
	Cache   *cache.Cache
	Log     *slog.Logger
	Metrics Metrics
	// Bytes is the size of the cache. Filters and consumers' own messages may take parts of as much again.
	Bytes                          int64
	ContinueExpired, AlwaysDeflate bool
	Tuning
}

// Metrics counts what streams do.
type Metrics struct {
	Events, Bytes, HistoryBytes prometheus.Counter
	Disconnects                 *prometheus.CounterVec
}

// Tuning holds the values that tests cannot wait for or fill.
type Tuning struct {
	Patience    pace.Patience
	PinnedBytes int64 // of blocks kept by consumers that wait within a large message; 0 for a share of the cache
	// Quiet is how long a filtered consumer gets nothing before it is told how far it has come.
	Quiet time.Duration
	// Ping is the longest silence, which keeps proxies from closing a quiet stream.
	Ping time.Duration
	// RepeatDelay is how much longer each repeat of a refused cursor waits for its error.
	RepeatDelay time.Duration
	// CoreWaits is how long writes to live consumers have ever waited for the cores.
	CoreWaits func() time.Duration
}

// Hub knows the consumers whose start is known. It is safe for concurrent use.
type Hub struct {
	Config
	Trimmed atomic.Int64 // the last seq that is known to have expired
	Sent    atomic.Int64 // bytes, since they were last taken

	filters, pinned *semaphore.Weighted
	inbox           *places.Places
	rejections      *rejections
	matchers        map[render.Form]*match.Matcher
	halt            atomic.Pointer[string]
	heads           pace.Heads // only the census uses it
	count, framed   atomic.Int64
	served          atomic.Int64 // the rank of the last write to a live consumer
	takers          takers
	busy            [writeSizes]atomic.Int64 // consumers, by their last write at the head between the last two censuses

	mu        sync.Mutex
	consumers map[*Consumer]bool
	departed  []model.QuietSpan // of those that have left since the last report
}

// NewHub returns a hub with no consumers.
func NewHub(config Config) *Hub {
	h := &Hub{
		Config: config, filters: semaphore.NewWeighted(config.Bytes / 10 * 9), pinned: semaphore.NewWeighted(cmp.Or(config.PinnedBytes, config.Bytes/3)),
		inbox:      socket.NewInbox(config.Bytes / 3),
		takers:     takers{byForm: map[render.Form]int{}},
		rejections: newRejections(), consumers: map[*Consumer]bool{}, matchers: map[render.Form]*match.Matcher{},
	}
	for _, form := range []render.Form{{}, {Records: true}, {Records: true, V2: true}} {
		h.matchers[form] = match.New(form, config.Cache.AtHand, func() time.Duration { return h.pause(small) })
	}
	return h
}

// Close waits for the matchers. Call it once every consumer has gone.
func (h *Hub) Close() {
	for _, m := range h.matchers {
		m.Wait()
	}
}

// pause is the least time after a write to a consumer at the head. A crowd of small ones does not delay the large.
func (h *Hub) pause(after writeSize) time.Duration {
	if after == small {
		return pace.SmallPause(int(h.busy[small].Load()))
	}
	return pace.Pause(int(h.busy[large].Load()))
}

// Count is the number of consumers.
func (h *Hub) Count() int { return int(h.count.Load()) }

// Framed is the number of those that take frames.
func (h *Hub) Framed() int { return int(h.framed.Load()) }

func (h *Hub) add(c *Consumer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.consumers[c] && !c.Form.Records {
		h.framed.Add(1)
	}
	h.consumers[c] = true
	h.count.Store(int64(len(h.consumers)))
}

func (h *Hub) remove(c *Consumer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.consumers[c] && !c.Form.Records {
		h.framed.Add(-1)
	}
	delete(h.consumers, c)
	h.count.Store(int64(len(h.consumers)))
}

func (h *Hub) streaming() []*Consumer {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.consumers))
}

// Census takes the feed's status. It sums the consumers up.
func (h *Hub) Census(now time.Time, status feed.Status) (all pace.Census) {
	consumers, busy := h.streaming(), [writeSizes]int64{}
	h.heads.Note(status.Last, now)
	for i, c := range consumers {
		prefetch.Value(consumers[min(i+4, len(consumers)-1)])
		prefetch.Value(consumers[min(i+2, len(consumers)-1)].seat)
		if c.busy.Load() != noWrite {
			busy[c.busy.Swap(noWrite)]++
		}
		if events := c.events.Load(); events > c.counted {
			c.counted, c.roused = events, now
		} else if now.Sub(c.roused) >= h.Quiet { // to report its progress
			c.roused = now
			c.seat.Rouse()
		}
		if c.quota.isSlowed(now) { // or it could hold the window shut
			all.Laggards++
			continue
		}
		position, at := c.reached()
		onLink := func() bool {
			limit := c.socket.Bottleneck(now)
			return limit == socket.Network || limit == socket.SendBuffer
		}
		all.Count(&c.timing, pace.Progress{Weight: c.weight(), At: at, Head: status.Time, Unsent: h.heads.Unsent(position, now), OnLink: onLink}, now)
	}
	for size, count := range busy {
		h.busy[size].Store(count)
	}
	return all
}
