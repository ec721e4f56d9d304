package repo

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/lexicon"
	"driftwood.example/driftwood/internal/sim/network/mst"
)

// Flavour is a way in which a record breaks the data model, as records on the real network do.
type Flavour uint8

// The flavours of record.
const (
	Plain Flavour = iota
	WithFloat
	WithInvalidUTF8
)

const (
	// recordOverhead is the most that a record holds beside its text.
	recordOverhead = 64
	// minText is long enough that no two records are equal.
	minText = 32
)

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// newRecord returns a record of at most size bytes, or of its usual shape if size is zero. Its bytes are not kept: appendRecord makes them from the recipe.
func newRecord(key mst.Key, rev mst.TID, owner uint32, size int, flavour Flavour) mst.Record {
	text := max(minText, size-recordOverhead)
	if size == 0 && flavour == Plain {
		text = 0
	}
	r := mst.Record{Key: key, Rev: rev, Recipe: uint64(owner)<<32 | uint64(flavour)<<24 | uint64(text)}
	scratch := scratches.Get().(*[]byte)
	*scratch = appendRecord((*scratch)[:0], r)
	r.CID = dagcbor.Sum(*scratch)
	scratches.Put(scratch)
	return r
}

func appendRecord(b []byte, r mst.Record) []byte {
	length, flavour := int(r.Recipe%(1<<24)), Flavour(r.Recipe>>24)
	var random rand.PCG
	random.Seed(uint64(r.Key)*0x9e3779b97f4a7c15^r.Recipe, uint64(r.Rev))
	if length == 0 {
		return lexicon.Append(b, r.Key, random)
	}
	b = dagcbor.TextHead(dagcbor.Text(dagcbor.Map(b, 3), "text"), length)
	start := len(b)
	b = slices.Grow(b, length+recordOverhead)
	for len(b) < start+length {
		// Eight letters from a to p.
		b = binary.LittleEndian.AppendUint64(b, random.Uint64()&0x0f0f0f0f0f0f0f0f+0x6161616161616161)
	}
	b = b[:start+length]
	if flavour == WithInvalidUTF8 {
		b[start] = 0xff
	}
	b = dagcbor.Text(dagcbor.Field(b, "$type", r.Key.Collection()), "score")
	if flavour == WithFloat {
		return dagcbor.Float(b, 0.5)
	}
	return dagcbor.Uint(b, 1)
}
