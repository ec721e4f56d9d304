package frame

import (
	"slices"
	"strings"

	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/record"
)

// Collections is a set with a bit for each of the simulator's collections, and one for all others.
type Collections uint16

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
	// Subjects, unless nil, says that a commit counts only if it refers to one of them.
	Subjects map[uint16]bool
}

// Traits is all that a filter asks of an event or a line.
type Traits struct {
	// DID is the HashDID of its account.
	DID      uint64
	Subjects Subjects
	// Collections holds those that the ops touch.
	Collections Collections
	Kind        record.Kind
}

// Traits returns the event's.
func (e *Event) Traits() Traits { return Traits{e.DID, e.Subjects, e.Collections, e.Kind} }

// Traits returns the line's.
func (l *Line) Traits() Traits { return Traits{l.DID, l.Subjects, l.Collection, l.Kind} }

// Wants reports whether the consumer gets anything for an event or a line.
func (f *Filter) Wants(t Traits) bool {
	return (t.Kind != record.Commit || f.wantsOps(t)) && f.Shard.Holds(t.DID) && (f.DIDs == nil || f.DIDs[t.DID])
}

func (f *Filter) wantsOps(t Traits) bool {
	return (!f.Records || t.Collections&f.Collections != 0) &&
		(f.Subjects == nil || slices.ContainsFunc(t.Subjects[:], func(subject uint16) bool { return f.Subjects[subject] }))
}
