package web

import (
	"cmp"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

// maxBuckets bounds a Buckets' memory at a few megabytes. The key unused for longest starts afresh.
const maxBuckets = 16_384

// Buckets keeps a rate limit for each key. It is safe for concurrent use.
type Buckets[K comparable] struct {
	rate  rate.Limit
	burst int
	byKey *lru.Cache[K, *rate.Limiter]
}

// NewBuckets allows each key a burst, and then a steady rate.
func NewBuckets[K comparable](steady rate.Limit, burst int) *Buckets[K] {
	byKey, _ := lru.New[K, *rate.Limiter](maxBuckets) // fails only for a size below 1
	return &Buckets[K]{rate: steady, burst: burst, byKey: byKey}
}

// Allow counts one use, and reports whether it is within the limit.
func (b *Buckets[K]) Allow(key K) bool {
	fresh := rate.NewLimiter(b.rate, b.burst)
	b.byKey.ContainsOrAdd(key, fresh)
	bucket, _ := b.byKey.Get(key) // which counts as a use of the key
	return cmp.Or(bucket, fresh).Allow()
}

// Spent reports whether the next use would be over the limit.
func (b *Buckets[K]) Spent(key K) bool {
	bucket, known := b.byKey.Get(key)
	return known && bucket.Tokens() < 1
}
