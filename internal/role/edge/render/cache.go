package render

import (
	"container/list"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// keepSpent is how long a rendering outlives its use, for those who are just behind or reconnect.
const keepSpent = 2 * time.Second

// Cache holds the renderings that are in use. It is safe for concurrent use.
type Cache struct {
	limit int64
	made  func(Form, int) // counts the events of each rendering
	idle  chan struct{}   // holds a token for each rendering that is being made ahead

	mu      sync.RWMutex
	entries map[key]*entry
	order   list.List // of the finished entries, oldest first
	size    int64
}

// key does not keep the block alive, since its own cache accounts for it.
type key struct {
	source weak.Pointer[block.Block]
	form   Form
}

type entry struct {
	key      key
	once     sync.Once
	result   *rendering
	err      error
	used     atomic.Bool // since the last sweep
	lastUsed time.Time
}

// NewCache returns a cache of at most limit bytes. It tells made of the events that it renders.
func NewCache(limit int64, made func(form Form, events int)) *Cache {
	return &Cache{limit: limit, made: made, idle: make(chan struct{}, runtime.GOMAXPROCS(0)), entries: map[key]*entry{}}
}

func (c *Cache) find(k key) *entry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.entries[k]
}

func (c *Cache) claim(k key) *entry {
	e := c.find(k)
	if e == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		e = c.entries[k]
		if e == nil {
			e = &entry{key: k}
			c.entries[k] = e
		}
	}
	return e
}

// get makes the rendering, or waits for whoever is making it.
func (c *Cache) get(source *block.Block, form Form, untimed model.Untimed) (*rendering, error) {
	e := c.claim(key{weak.Make(source), form})
	e.once.Do(func() {
		e.result, e.err = c.render(source, form, untimed)
		c.keep(e)
	})
	if !e.used.Load() {
		e.used.Store(true)
	}
	return e.result, e.err
}

// prepare starts to make a rendering that will soon be wanted. It reports false if no core is free.
func (c *Cache) prepare(source *block.Block, form Form, untimed model.Untimed) bool {
	k := key{weak.Make(source), form}
	if c.find(k) != nil {
		return true
	}
	select {
	case c.idle <- struct{}{}:
	default:
		return false
	}
	c.claim(k)
	go func() {
		_, _ = c.get(source, form, untimed) // its reader meets the error
		<-c.idle
	}()
	return true
}

func (c *Cache) render(source *block.Block, form Form, untimed model.Untimed) (*rendering, error) {
	c.made(form, len(source.Events))
	switch {
	case !form.Records:
		return compress(source, form), nil
	case form.Compression == Uncompressed:
		return renderRecords(source, form, untimed)
	}
	plain, err := c.get(source, Form{Records: true, V2: form.V2}, untimed)
	if err != nil {
		return nil, err
	}
	r := compress(&plain.Block, form)
	plain.passed.Store(true)
	r.subjects, r.collections = plain.subjects, plain.collections
	return r, nil
}

func (c *Cache) keep(e *entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.err != nil {
		delete(c.entries, e.key)
		return
	}
	e.used.Store(true)
	c.order.PushBack(e)
	c.size += e.result.size()
	for c.size > c.limit && c.order.Len() > 1 {
		c.drop(c.leastNeeded())
	}
}

// leastNeeded prefers what has been read, so that a fast replay does not push out the block that a slow one is in.
func (c *Cache) leastNeeded() *list.Element {
	for element := c.order.Front(); element != nil; element = element.Next() {
		if element.Value.(*entry).result.passed.Load() {
			return element
		}
	}
	return c.order.Front()
}

// Ahead is how many bytes of blocks each of so many readers may have rendered ahead of it.
func (c *Cache) Ahead(readers int) int { return int(c.limit) / (3 * max(readers, 1)) }

func (c *Cache) drop(element *list.Element) {
	e := c.order.Remove(element).(*entry)
	delete(c.entries, e.key)
	c.size -= e.result.size()
}

// Sweep drops what has not been used lately, but for the events above needed, which a consumer
// near the head has yet to read. It returns the bytes held. Call it regularly.
func (c *Cache) Sweep(now time.Time, needed model.Seq) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	for element := c.order.Front(); element != nil; {
		e, next := element.Value.(*entry), element.Next()
		if e.used.Swap(false) {
			e.lastUsed = now
		} else if e.result.Last <= needed && now.Sub(e.lastUsed) > keepSpent {
			c.drop(element)
		}
		element = next
	}
	return c.size
}
