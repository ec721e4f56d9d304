package frame

import (
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/record"
)

// Collections is a set with a bit for each of the simulator's collections, and one for all others.
type Collections uint8

const otherCollection Collections = 1 << len(mst.Collections)

func collectionOf(name string) Collections {
	if i := slices.Index(mst.Collections[:], name); i >= 0 {
		return 1 << i
	}
	return otherCollection
}

// MatchCollections returns the set that names and prefixes such as app.bsky.* ask for. None asks for all.
func MatchCollections(patterns []string) (set Collections) {
	if len(patterns) == 0 {
		return ^Collections(0)
	}
	for _, pattern := range patterns {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		for i, name := range mst.Collections {
			if name == pattern || isPrefix && strings.HasPrefix(name, prefix) {
				set |= 1 << i
			}
		}
	}
	return set
}

// HoldPath reports whether a record's collection is in the set.
func (set Collections) HoldPath(path string) bool {
	collection, _, _ := strings.Cut(path, "/")
	return set&collectionOf(collection) != 0
}

// Filter says which events a consumer is owed. The zero value is all of the whole feed.
type Filter struct {
	Shard Shard
	// DIDs is keyed by HashDID. Nil means all.
	DIDs map[uint64]bool
	// Records says that a commit counts only if it has an op in Collections.
	Records     bool
	Collections Collections
}

// Wants reports whether the consumer gets anything for an event or a line.
func (f *Filter) Wants(did uint64, kind record.Kind, touched Collections) bool {
	return (!f.Records || kind != record.Commit || touched&f.Collections != 0) && f.Shard.Holds(did) && (f.DIDs == nil || f.DIDs[did])
}

// WantsEvent is Wants for a whole event.
func (f *Filter) WantsEvent(e *Event) bool { return f.Wants(e.DID, e.Kind, e.Collections) }
