package filter

import (
	"errors"
	"slices"
	"sync"
)

// bytesPerDID is what a filter and the index take for a DID between them.
const bytesPerDID = 24

// ErrFull means that the index has no room for a filter.
var ErrFull = errors.New("this node holds as many wanted DIDs as its memory allows; try another, or ask for fewer")

// Index finds the filters that may want an event, in a time that hardly depends on
// how many do not. It is safe for concurrent use.
type Index struct {
	buckets func() *[1 << 16]bucket // made for the first DID

	mu   sync.Mutex
	room int
}

// bucket has a lock of its own, so that filters that come and go do not hold up the feed.
type bucket struct {
	sync.Mutex
	entries []entry
}

type entry struct{ key, owner uint32 }

// NewIndex returns an index that, with its filters, takes about so many bytes at most.
func NewIndex(bytes int64) *Index {
	return &Index{room: int(bytes / bytesPerDID), buckets: sync.OnceValue(func() *[1 << 16]bucket { return new([1 << 16]bucket) })}
}

func (x *Index) bucket(key uint32) *bucket { return &x.buckets()[key>>16] }

// Replace swaps one filter of an owner for another. It changes nothing if it
// fails. While it runs, Owners may leave that owner out.
func (x *Index) Replace(owner uint32, old, next *Filter) error {
	if !x.reserve(len(next.keys) - len(old.keys)) {
		return ErrFull
	}
	for _, key := range old.keys {
		x.bucket(key).remove(entry{key, owner})
	}
	for _, key := range next.keys {
		x.bucket(key).add(entry{key, owner})
	}
	return nil
}

func (x *Index) reserve(dids int) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if dids > x.room {
		return false
	}
	x.room -= dids
	return true
}

// Owners appends the owner of each filter that has a DID with the shard key.
func (x *Index) Owners(dst []uint32, key uint32) []uint32 {
	b := x.bucket(key)
	b.Lock()
	defer b.Unlock()
	for _, e := range b.entries {
		if e.key == key {
			dst = append(dst, e.owner)
		}
	}
	return dst
}

func (b *bucket) add(e entry) {
	b.Lock()
	defer b.Unlock()
	b.entries = append(b.entries, e)
}

func (b *bucket) remove(e entry) {
	b.Lock()
	defer b.Unlock()
	last := len(b.entries) - 1
	b.entries[slices.Index(b.entries, e)] = b.entries[last]
	b.entries = b.entries[:last]
	if last <= cap(b.entries)/4 {
		b.entries = append([]entry(nil), b.entries...)
	}
}
