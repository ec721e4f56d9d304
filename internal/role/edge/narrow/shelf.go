package narrow

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// shelf keeps the values that were used last, within so many bytes, and always the newest. It is safe for concurrent use.
type shelf[K comparable, V interface{ Size() int64 }] struct {
	room int64

	mu     sync.Mutex
	values *simplelru.LRU[K, V]
	used   int64
}

func newShelf[K comparable, V interface{ Size() int64 }](room int64) *shelf[K, V] {
	s := &shelf[K, V]{room: room}
	s.values, _ = simplelru.NewLRU(math.MaxInt, func(_ K, value V) { s.used -= value.Size() }) // fails only for a size below 1
	return s
}

func (s *shelf[K, V]) get(key K) (V, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.values.Get(key)
}

func (s *shelf[K, V]) put(key K, value V) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values.Remove(key)
	s.values.Add(key, value)
	for s.used += value.Size(); s.used > s.room && s.values.Len() > 1; {
		s.values.RemoveOldest()
	}
}

func (s *shelf[K, V]) remove(key K) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values.Remove(key)
}

func (s *shelf[K, V]) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values.Purge()
}

func (s *shelf[K, V]) len() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.values.Len()
}
