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
	mu      sync.RWMutex
	room    int
	buckets *[1 << 16][]entry // by the low bits of the key; nil until the first DID
}

type entry struct{ key, owner uint32 }

// NewIndex returns an index that, with its filters, takes about so many bytes at most.
func NewIndex(bytes int64) *Index { return &Index{room: int(bytes / bytesPerDID)} }

// Replace swaps one filter of an owner for another. It changes nothing if it fails.
func (x *Index) Replace(owner uint32, old, next *Filter) error {
	if len(old.keys)+len(next.keys) == 0 {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(next.keys)-len(old.keys) > x.room {
		return ErrFull
	}
	x.room -= len(next.keys) - len(old.keys)
	if x.buckets == nil {
		x.buckets = new([1 << 16][]entry)
	}
	for _, key := range old.keys {
		bucket := x.buckets[uint16(key)]
		last := len(bucket) - 1
		bucket[slices.Index(bucket, entry{key, owner})] = bucket[last]
		if bucket = bucket[:last]; last <= cap(bucket)/4 {
			bucket = append([]entry(nil), bucket...)
		}
		x.buckets[uint16(key)] = bucket
	}
	for _, key := range next.keys {
		x.buckets[uint16(key)] = append(x.buckets[uint16(key)], entry{key, owner})
	}
	return nil
}

// Owners appends the owner of each filter that has a DID with the shard key.
func (x *Index) Owners(dst []uint32, key uint32) []uint32 {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.buckets != nil {
		for _, e := range x.buckets[uint16(key)] {
			if e.key == key {
				dst = append(dst, e.owner)
			}
		}
	}
	return dst
}
