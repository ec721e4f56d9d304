// Package cache holds the log in every form that consumers take, from the head to the oldest event.
// A block is made when it is first wanted, shared in memory, and then kept in a file.
package cache

import (
	"cmp"
	"container/list"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/kept"
	"driftwood.example/driftwood/internal/role/edge/narrow"
	"driftwood.example/driftwood/internal/role/edge/render"
)

const (
	// The newest events are in the files, or easily read again, by the time that they have lain unused for keepLive.
	keepLive, keepReplayed = 4 * time.Second, 20 * time.Second
	// leastLive still lets a small page be filed.
	leastLive = pageAge + time.Second
	// maxPassed bytes serve a replay that follows close behind another.
	maxPassed = 64 << 20
	// pageReads at once keep a disk busy.
	pageReads = 16
)

// Config is what a cache needs.
type Config struct {
	Assembler *assemble.Assembler
	Origin    Origin // nil but on a follower
	Bytes     int64  // of memory
	Files     *kept.Files
	DiskRate  rate.Limit // bytes a second that keeping and erasing may take
	Log       *slog.Logger
	Rendered  func(form render.Form, events int)
	// Borrow returns the source in a form if another edge has made that, and otherwise nil. It also gives the SourceSum.
	Borrow func(source *block.Block, form render.Form) (*block.Block, uint32)
}

// Cache is safe for concurrent use.
type Cache struct {
	config Config
	// Each has room of its own for the blocks that are being read, so one that hangs holds up only its own readers.
	stores, archive source
	replays         *narrow.Replays
	disk, turns     *semaphore.Weighted
	heard           atomic.Pointer[redactions]
	asking          singleflight.Group
	jobs            sync.WaitGroup
	warnings        rate.Sometimes

	readers        atomic.Uint64
	leaders        leaders
	trailing       atomic.Int64 // the readers that are letting another get ahead
	hanging        atomic.Int64 // reads of the files that are overdue, during which no other is begun
	trimmed, filed atomic.Int64
	erased         atomic.Uint64

	mu      sync.RWMutex
	now     time.Time // of the last Tend
	shelves map[render.Form]*block.Shelf[*entry]
	// The largest queue gives way. So replays push out neither the newest events, nor what a slower one has yet to read.
	live, wanted, passed queue
}

// queue has its least recently used entry in front.
type queue struct {
	list.List
	size   int64
	asides int64 // of its frames
}

// entry is a block in memory, or one that is being made. It has its outcome once done is closed.
type entry struct {
	form      render.Form
	seqs      model.SeqRange
	selection model.Selection
	reader    uint64 // for which it is made
	done      chan struct{}
	block     *block.Block
	err       error

	// The cache's mutex guards the rest.
	unfiled    bool
	made, used time.Time
	queue      *queue // nil until it is made, and once it is dropped
	place      *list.Element
}

func (e *entry) Range() model.SeqRange { return e.seqs }

// New returns an empty cache. Call Tend regularly, and Keep beside that.
func New(config Config) *Cache {
	stores := config.Assembler.WithoutArchive()
	c := &Cache{
		config: config, shelves: map[render.Form]*block.Shelf[*entry]{}, disk: semaphore.NewWeighted(pageReads),
		stores: newSource(cmp.Or[assemble.Source](config.Origin, stores), config.Bytes), archive: newSource(cmp.Or[assemble.Source](config.Origin, config.Assembler), config.Bytes),
		turns:    semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
		warnings: rate.Sometimes{Interval: time.Minute},
	}
	c.heard.Store(c.newRedactions(model.Redactions{}))
	c.replays = narrow.New(narrow.Config{
		Stores: stores, Archive: config.Assembler, Bytes: config.Bytes / 2, Rendered: config.Rendered,
		Redactions: func() model.Redactions { return c.heard.Load().Redactions },
	})
	c.Tend(time.Now(), 0)
	return c
}

// Close waits for all reading ahead. Call it once every reader's context has ended.
func (c *Cache) Close() { c.jobs.Wait() }

// Tend drops what has long been unused, and returns the bytes in memory and in files.
func (c *Cache) Tend(now time.Time, trimmed model.Seq) (memory, files int64) {
	c.leaders.tend(now)
	c.heard.Load().notes.Tend(now)
	c.trimmed.Store(trimmed)
	c.replays.Tend(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = now
	for q, keep := range map[*queue]time.Duration{&c.live: c.liveFor(), &c.wanted: keepReplayed, &c.passed: keepLive} {
		for q.Len() > 0 && now.Sub(q.oldest().used) > keep {
			c.drop(q.oldest())
		}
	}
	return c.size(), c.filed.Load()
}

// liveFor has the pieces of repository entries take their room from the oldest live events. Each is held as an aside, and again as records.
func (c *Cache) liveFor() time.Duration {
	pieces := 2 * float64(c.live.asides) / float64(c.live.size+1)
	return max(time.Duration(float64(keepLive)*(1-pieces)), leastLive)
}

func (c *Cache) size() int64 { return c.live.size + c.wanted.size + c.passed.size }

func (q *queue) oldest() *entry { return q.Front().Value.(*entry) }

// Append adds a block of frames from the live feed.
func (c *Cache) Append(b *block.Block) {
	e := newEntry(render.Form{}, b.After, b.Last, b.Selection)
	c.mu.Lock()
	c.put(e)
	c.mu.Unlock()
	c.finish(e, b, nil, c.config.Origin != nil)
}

func newEntry(form render.Form, after, last model.Seq, selection model.Selection) *entry {
	return &entry{form: form, seqs: model.SeqRange{After: after, Last: last}, selection: selection, done: make(chan struct{})}
}

// find returns the entry that continues from after and includes the selection, or nil.
func (c *Cache) find(form render.Form, after model.Seq, selection model.Selection) *entry {
	e, in, stale := c.peek(form, after)
	if e == nil || !e.selection.Includes(selection) {
		return nil
	}
	if in == &c.passed {
		c.move(e, in, &c.wanted)
	} else if in != nil && stale {
		c.move(e, in, in)
	}
	return e
}

// peek returns any entry that continues from after, its queue, and whether this is its first use since Tend. Most looks end here.
func (c *Cache) peek(form render.Form, after model.Seq) (e *entry, in *queue, stale bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e = c.shelves[form].Find(after); e == nil {
		return nil, nil, false
	}
	return e, e.queue, e.used != c.now
}

// move puts an entry at the back of a queue, if it is still in another.
func (c *Cache) move(e *entry, from, to *queue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.queue == from {
		c.enqueue(e, to)
	}
}

// claim returns e, which the caller must then finish, or else another entry that continues from after.
func (c *Cache) claim(e *entry, after model.Seq, reader uint64) *entry {
	e.reader = reader
	c.mu.Lock()
	defer c.mu.Unlock()
	for other := range c.shelves[e.form].Above(after) {
		switch usable := other.selection.Includes(e.selection); {
		case usable && other.seqs.After <= after:
			return other
		case usable && e.form == render.Form{}: // readers of what is at hand must not come to wait for a store
			e.seqs.Last = min(e.seqs.Last, other.seqs.After)
		}
		if other.seqs.Last >= e.seqs.Last {
			break
		}
	}
	c.put(e)
	return e
}

func (c *Cache) put(e *entry) {
	if c.shelves[e.form] == nil {
		c.shelves[e.form] = block.NewShelf[*entry]()
	}
	for _, displaced := range c.shelves[e.form].Put(e) {
		c.enqueue(displaced, nil)
	}
}

// finish gives an entry its outcome, and says whether that is worth a place in a file.
func (c *Cache) finish(e *entry, b *block.Block, err error, file bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer close(e.done)
	e.block, e.err, e.unfiled, e.made = b, err, file, c.now
	switch {
	case err != nil || !c.shelves[e.form].Has(e):
		c.drop(e)
	case b.Seen.IsZero():
		c.enqueue(e, &c.wanted)
	default:
		c.enqueue(e, &c.live)
	}
	for c.passed.size > maxPassed {
		c.drop(c.passed.oldest())
	}
	for c.size() > c.config.Bytes {
		largest := &c.passed
		for _, q := range []*queue{&c.live, &c.wanted} {
			if q.size > largest.size {
				largest = q
			}
		}
		c.drop(largest.oldest())
	}
}

// finishElsewhere returns an entry for a block that ends elsewhere than was claimed. Those who wait for the claim look again.
func (c *Cache) finishElsewhere(claimed *entry, b *block.Block) *entry {
	e := newEntry(claimed.form, b.After, b.Last, claimed.selection)
	c.mu.Lock()
	c.put(e)
	c.mu.Unlock()
	c.finish(e, b, nil, true)
	c.finish(claimed, nil, errAgain, false)
	return e
}

// pass notes that a reader is done with the block that ends at a seq.
func (c *Cache) pass(form render.Form, last model.Seq) {
	if e, in, _ := c.peek(form, last-1); in == &c.wanted && e.seqs.Last == last {
		c.move(e, in, &c.passed)
	}
}

func (c *Cache) forget(e *entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drop(e)
}

func (c *Cache) drop(e *entry) {
	c.shelves[e.form].Remove(e)
	c.enqueue(e, nil)
}

// enqueue moves an entry to the back of a queue, or out of any.
func (c *Cache) enqueue(e *entry, to *queue) {
	if e.queue != nil {
		e.queue.Remove(e.place)
		e.queue.size -= e.block.Size()
		e.queue.asides -= e.block.AsideBytes
	}
	e.queue, e.used = to, c.now
	if to != nil {
		e.place = to.PushBack(e)
		to.size += e.block.Size()
		to.asides += e.block.AsideBytes
	}
}
