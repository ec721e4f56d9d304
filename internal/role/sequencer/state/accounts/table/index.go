package table

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math/bits"

	"driftwood.example/driftwood/internal/atproto/prefetch"
)

// index finds a key's newest entry in the ring. It is no map, since that could not be asked to fetch many keys' slots at once.
type index struct {
	slots []indexSlot
	taken int
}

type indexSlot struct {
	hash uint32 // 0 if it is free
	at   address
}

func (x *index) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

// seek returns the first slot from a hash's home on that is free, or has the hash and an entry that is wanted.
func (x *index) seek(hash uint32, wanted func(address) bool) *indexSlot {
	for i := x.home(hash); ; i = (i + 1) & (len(x.slots) - 1) {
		if s := &x.slots[i]; s.hash == 0 || s.hash == hash && wanted(s.at) {
			return s
		}
	}
}

func (x *index) makeRoom(more int) {
	if x.taken+more <= len(x.slots)/4*3 {
		return
	}
	old := x.slots
	x.slots = make([]indexSlot, max(16, 1<<bits.Len(uint((x.taken+more)*4/3))))
	for _, s := range old {
		if s.hash != 0 {
			*x.seek(s.hash, func(address) bool { return false }) = s
		}
	}
}

func (x *index) addresses() iter.Seq[address] {
	return func(yield func(address) bool) {
		for _, s := range x.slots {
			if s.hash != 0 && !yield(s.at) {
				return
			}
		}
	}
}

var seed = maphash.MakeSeed()

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(seed, key)) | 1 }

// probe is a key, and where to look for it.
type probe struct {
	key  []byte
	hash uint32
	in   *keyRange
}

func (l *layout) probe(key []byte) probe {
	return probe{key, hashOf(key), l.ranges[l.indexOf(key)]}
}

// warm has the processor fetch the probes' slots together, and then their entries, which spares each two waits for memory.
func (l *layout) warm(probes []probe) {
	for _, p := range probes {
		if x := &p.in.changed; x.taken > 0 {
			prefetch.Value(&x.slots[x.home(p.hash)])
		}
	}
	for _, p := range probes {
		if x := &p.in.changed; x.taken > 0 {
			x.seek(p.hash, func(at address) bool { prefetch.Bytes(l.ring.memory[at:][:usualEntryBytes]); return true })
		}
	}
}

func (l *layout) slot(p probe) *indexSlot {
	return p.in.changed.seek(p.hash, func(at address) bool { return bytes.Equal(l.ring.key(at), p.key) })
}

// changedRow is nil unless the ring has a newer row than the key's range.
func (l *layout) changedRow(p probe) (row []byte) {
	if p.in.changed.taken == 0 {
		return nil
	}
	if s := l.slot(p); s.hash != 0 {
		_, row = l.ring.entry(s.at)
	}
	return row
}

// note makes an entry of the ring its key's newest, unless the key's range has that already.
func (l *layout) note(p probe, at address, when position) {
	if when >= p.in.Through {
		p.in.put(indexSlot{p.hash, at}, when, func(at address) bool { return bytes.Equal(l.ring.key(at), p.key) })
	}
}

func (k *keyRange) put(next indexSlot, when position, sameKey func(address) bool) {
	if k.changed.taken == 0 {
		k.since = when
	}
	k.changed.makeRoom(1)
	s := k.changed.seek(next.hash, sameKey)
	if s.hash == 0 {
		k.changed.taken++
	}
	*s = next
}

// unindexed is a range's entries in a stretch of the journal, in order. A start indexes them a range at a time, whose slots fit a cache.
type unindexed struct {
	slots []indexSlot
	since position
}

func (u *unindexed) add(key []byte, at address, when position) {
	if len(u.slots) == 0 {
		u.since = when
	}
	u.slots = append(u.slots, indexSlot{hashOf(key), at})
}

// index is note for each of them, for which there must be room. It reads the ring only where two hashes are equal.
func (l *layout) index(k *keyRange, u unindexed) {
	const ahead = 16
	for i, next := range u.slots {
		prefetch.Value(&k.changed.slots[k.changed.home(u.slots[min(i+ahead, len(u.slots)-1)].hash)])
		k.put(next, u.since, func(at address) bool { return bytes.Equal(l.ring.key(at), l.ring.key(next.at)) })
	}
}
