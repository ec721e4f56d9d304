package triage

import (
	"hash/maphash"
	"time"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// generationSize is the most entries in each of the cache's two maps.
	generationSize = 400_000
	entryBytes     = 80
)

// LimitCache keeps the cache of identities within about so many bytes.
func (c *Core) LimitCache(bytes int64) { c.cache.limit = int(min(generationSize, bytes/2/entryBytes)) }

// hashSeed is the same for every core of a process, so that the same calls give the same decisions.
var hashSeed = maphash.MakeSeed()

// identity is a model.Identity with no pointers. The zero value does not exist.
type identity struct {
	host uint64
	key  sig.Key
}

// cache holds the identities used most recently, in maps that the collector
// need not scan. It knows names only by a keyed hash. A collision would cost a
// lookup or a refusal, never a wrong delivery: the sequencer checks host and key again.
type cache struct {
	start      time.Time
	limit      int
	young, old map[uint64]cached
	bypassed   bool
	redactions uint64
	emptied    time.Time
}

type cached struct {
	host    uint64
	expires uint32 // in seconds from start
	key     sig.Key
}

func newCache(limit int, now time.Time) *cache {
	return &cache{start: now, limit: limit, young: map[uint64]cached{}}
}

func hashOf(name string) uint64 { return max(1, maphash.String(hashSeed, name)) }

func (c *cache) seconds(t time.Time) uint32 { return uint32(t.Sub(c.start) / time.Second) }

func (c *cache) get(did string, now time.Time) (identity, bool) {
	entry, ok := c.find(hashOf(did), now)
	return identity{entry.host, entry.key}, ok && !c.bypassed
}

func (c *cache) find(hash uint64, now time.Time) (cached, bool) {
	entry, ok := c.young[hash]
	if !ok {
		entry, ok = c.old[hash]
		if ok {
			c.store(hash, entry)
		}
	}
	return entry, ok && c.seconds(now) < entry.expires
}

// noteDenied remembers that a lookup named another host than the one that spoke for an account.
func (c *cache) noteDenied(did string, host uint64, until time.Time) {
	c.store(hashOf(did)^host, cached{expires: c.seconds(until)})
}

func (c *cache) wasDenied(did string, host uint64, now time.Time) bool {
	_, ok := c.find(hashOf(did)^host, now)
	return ok
}

func (c *cache) compact(id model.Identity) identity {
	if !id.Exists() {
		return identity{}
	}
	return identity{hashOf(id.Host), id.Key}
}

// put returns the compact form of id. It keeps only identities that exist, so
// that made-up DIDs push nothing out.
func (c *cache) put(did string, id model.Identity, asked time.Time, fresh time.Duration) identity {
	if !id.Exists() || asked.Before(c.emptied) {
		c.evict(did)
		return c.compact(id)
	}
	entry := cached{hashOf(id.Host), c.seconds(asked.Add(fresh)), id.Key}
	c.store(hashOf(did), entry)
	return identity{entry.host, entry.key}
}

func (c *cache) store(hash uint64, entry cached) {
	if len(c.young) >= c.limit {
		c.young, c.old = map[uint64]cached{}, c.young
	}
	c.young[hash] = entry
}

func (c *cache) empty(now time.Time) { c.young, c.old, c.emptied = map[uint64]cached{}, nil, now }

func (c *cache) evict(did string) {
	hash := hashOf(did)
	delete(c.young, hash)
	delete(c.old, hash)
}
