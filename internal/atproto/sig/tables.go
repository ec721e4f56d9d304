package sig

import (
	"hash/maphash"
	"sync/atomic"

	"driftwood.example/driftwood/internal/atproto/prefetch"
	"driftwood.example/driftwood/internal/atproto/sig/lanes"
)

// tableWays is how many places a key's table may be in.
const tableWays = 8

// tableCache keeps the tables of busy keys for the vector code, in 46 MB at most. It is safe for concurrent use.
//
// A key gets in with its second valid signature. The cache is only a hint, since lanes uses no table of another key.
type tableCache struct {
	sets [cachedKeys / tableWays]tableSet
	seed maphash.Seed
}

type tableSet struct {
	// kept and seen have parts of keys' hashes: of those with a table, and of the last ones without.
	kept, seen [tableWays]atomic.Uint32
	tables     [tableWays]atomic.Pointer[lanes.Table]
}

func (t *tableCache) place(c *Check) (set *tableSet, mark uint32) {
	return &t.sets[c.hash%uint64(len(t.sets))], uint32(c.hash>>32) | 1
}

// expect comes a little before find, so that the waits for memory overlap.
func (t *tableCache) expect(c *Check) {
	c.hash = maphash.Bytes(t.seed, c.Key[:])
	set, _ := t.place(c)
	prefetch.Value(set)
}

// find returns the table of a check's key, or else whether it is worth keeping.
func (t *tableCache) find(c *Check) (table *lanes.Table, keep bool) {
	set, mark := t.place(c)
	if way, found := wayOf(&set.kept, mark, c); found {
		return set.tables[way].Load(), true
	}
	_, keep = wayOf(&set.seen, mark, c)
	return nil, keep
}

// note takes a valid check, and its table if that was kept.
func (t *tableCache) note(c *Check, table *lanes.Table) {
	set, mark := t.place(c)
	if table == nil {
		way, _ := wayOf(&set.seen, mark, c)
		set.seen[way].Store(mark)
	} else if way, _ := wayOf(&set.kept, mark, c); set.tables[way].Load() != table {
		set.tables[way].Store(table)
		set.kept[way].Store(mark)
	}
}

// wayOf returns the place that has a mark, or an empty one, or else any.
func wayOf(marks *[tableWays]atomic.Uint32, mark uint32, c *Check) (way int, found bool) {
	for way := range marks {
		if held := marks[way].Load(); held == mark || held == 0 {
			return way, held == mark
		}
	}
	return int(c.Digest[0] % tableWays), false
}
