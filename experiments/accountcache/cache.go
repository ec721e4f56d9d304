//go:build experiment

package accountcache

import (
	"bytes"
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"unsafe"

	"driftwood.example/driftwood/internal/atproto/prefetch"

	"golang.org/x/sys/unix"
)

const (
	ways   = 12
	shards = 64
	// chunk is how many slots a shard takes at a time.
	chunk = 256
	// usualWarm is how many keys Warm handles without allocating.
	usualWarm = 64
)

// slot takes 256 bytes, and holds a key and then its value.
type slot struct {
	write            uint64 // that last changed the row; 0 if it was only read
	keyLength, total uint8
	tooLarge         bool
	data             [245]byte
}

// bucket takes one line of the processor's cache. The rows used last stand first.
type bucket struct {
	slots  [ways]uint32
	tags   [ways]uint8
	filled int32
}

// length reads by writing. A plain read of a fresh page would map the kernel's
// shared one, and replacing that at the first write interrupts every core.
func (b *bucket) length() int32 { return atomic.AddInt32(&b.filled, 0) }

func (b *bucket) promote(way int) {
	slot, tag := b.slots[way], b.tags[way]
	copy(b.slots[1:], b.slots[:way])
	copy(b.tags[1:], b.tags[:way])
	b.slots[0], b.tags[0] = slot, tag
}

// shard guards a run of buckets, and their slots.
type shard struct {
	sync.Mutex
	next      uint32 // slot
	forgotten uint64 // the newest write whose row has been evicted
	_         [40]byte
}

// Cache holds rows of the store, in memory that lies outside the collector's heap and
// is touched only as it fills. It is safe for concurrent use, with one write at a time.
type Cache struct {
	place     func(key []byte) uint32
	seed      maphash.Seed
	count     int          // of buckets
	mapped    sync.RWMutex // is taken before any shard, and keeps the pages in place
	buckets   pages[bucket]
	slots     pages[slot]
	taken     atomic.Uint32 // slots
	committed atomic.Uint64 // writes
	shards    [shards]shard
}

// NewCache returns a cache of about size bytes. Place spreads keys evenly over all
// its values; where it also keeps their order, filling from a scan is quicker.
func NewCache(size int, place func(key []byte) uint32) (*Cache, error) {
	c := &Cache{place: place, seed: maphash.MakeSeed(), count: max(1, size/int(unsafe.Sizeof(bucket{})+ways*unsafe.Sizeof(slot{})))}
	return c, c.Reset()
}

// Capacity is the most rows that the cache can hold.
func (c *Cache) Capacity() int { return c.count * ways }

// cursor is a key's bucket, with its shard locked.
type cursor struct {
	*shard
	*bucket // nil once the cache is closed
	tag     uint8
	row     *slot // nil unless the bucket has the key, which then stands first
}

func (c *Cache) locate(key []byte) (number int, unlocked cursor) {
	number = int(uint64(c.place(key)) * uint64(c.count) >> 32)
	return number, cursor{shard: &c.shards[number*shards/c.count], tag: uint8(maphash.Bytes(c.seed, key))}
}

// Warm has the processor fetch the keys' rows together, which spares each Get or Set two waits for memory.
// No lock is taken between two fetches, since it would wait for the first.
func (c *Cache) Warm(keys [][]byte) {
	c.mapped.RLock()
	defer c.mapped.RUnlock()
	if c.buckets == nil {
		return
	}
	places := make([]cursor, 0, usualWarm)
	for _, key := range keys {
		number, at := c.locate(key)
		at.bucket = &c.buckets[number]
		places = append(places, at)
	}
	for _, at := range places {
		prefetch.Value(at.bucket)
	}
	rows := make([]*slot, 0, usualWarm)
	for _, at := range places {
		at.Lock()
		if way := bytes.IndexByte(at.tags[:at.length()], at.tag); way >= 0 {
			rows = append(rows, &c.slots[at.slots[way]])
		}
		at.Unlock()
	}
	for _, row := range rows {
		prefetch.Value(row)
	}
}

func (c *Cache) seek(key []byte) cursor {
	number, at := c.locate(key)
	at.Lock()
	if c.buckets == nil {
		return at
	}
	at.bucket = &c.buckets[number]
	for way, tag := range at.tags[:at.length()] {
		if row := &c.slots[at.slots[way]]; tag == at.tag && bytes.Equal(row.data[:row.keyLength], key) {
			at.promote(way)
			at.row = row
			break
		}
	}
	return at
}

// Get appends the key's value to dst, if the cache has it.
func (c *Cache) Get(dst, key []byte) (value []byte, found bool) {
	at := c.seek(key)
	defer at.Unlock()
	if at.row == nil || at.row.tooLarge {
		return dst, false
	}
	return append(dst, at.row.data[at.row.keyLength:at.row.total]...), true
}

// Set takes a row of the write that commits next.
func (c *Cache) Set(key, value []byte) {
	at := c.seek(key)
	defer at.Unlock()
	c.store(at, key, value, c.committed.Load()+1)
}

// Committed says that the store now has all that was set.
func (c *Cache) Committed() { c.committed.Add(1) }

// Moment is what Offer needs. Take it before reading the store.
func (c *Cache) Moment() uint64 { return c.committed.Load() }

// Offer adds a row that was read after a moment, unless it may have changed since.
func (c *Cache) Offer(key, value []byte, moment uint64) {
	at := c.seek(key)
	defer at.Unlock()
	if at.row == nil && at.forgotten <= moment {
		c.store(at, key, value, 0)
	}
}

// store gives a slot even to a value that does not fit, so that no older one is offered in its place.
func (c *Cache) store(at cursor, key, value []byte, write uint64) {
	if at.bucket == nil || len(key) > len(slot{}.data) {
		return
	}
	row := at.row
	if row == nil {
		row = c.vacate(at)
	}
	row.write, row.tooLarge = write, len(key)+len(value) > len(row.data)
	row.keyLength = uint8(copy(row.data[:], key))
	row.total = row.keyLength + uint8(copy(row.data[row.keyLength:], value))
}

// vacate returns a fresh slot, or that of the bucket's least recently used row.
func (c *Cache) vacate(at cursor) *slot {
	if at.filled == ways {
		at.forgotten = max(at.forgotten, c.slots[at.slots[ways-1]].write)
	} else {
		if at.next%chunk == 0 {
			at.next = c.taken.Add(chunk) - chunk
		}
		at.slots[at.filled] = at.next
		at.filled, at.next = at.filled+1, at.next+1
	}
	at.promote(int(at.filled - 1))
	at.tags[0] = at.tag
	return &c.slots[at.slots[0]]
}

// Reset forgets every row, also those that are still being read.
func (c *Cache) Reset() error {
	buckets, err := reserve[bucket](c.count)
	if err != nil {
		return err
	}
	slots, err := reserve[slot](c.Capacity() + shards*chunk)
	if err != nil {
		return errors.Join(err, buckets.free())
	}
	_ = unix.Madvise(slots.bytes(), unix.MADV_HUGEPAGE) // only advice, which a kernel may refuse
	return c.replace(buckets, slots)
}

// Close frees the memory. The cache stays empty afterwards.
func (c *Cache) Close() error { return c.replace(nil, nil) }

func (c *Cache) replace(buckets pages[bucket], slots pages[slot]) error {
	c.mapped.Lock()
	defer c.mapped.Unlock()
	now := c.committed.Add(1)
	for i := range c.shards {
		s := &c.shards[i]
		s.Lock()
		defer s.Unlock()
		s.next, s.forgotten = 0, now
	}
	err := errors.Join(c.buckets.free(), c.slots.free())
	c.buckets, c.slots = buckets, slots
	c.taken.Store(0)
	return err
}
