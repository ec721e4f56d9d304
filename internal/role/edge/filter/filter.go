// Package filter says which accounts and collections a consumer wants. It does no I/O.
package filter

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// The limits of one filter.
const (
	MaxDIDs        = 10_000
	MaxCollections = 100
)

// Filter is never modified. The zero value wants everything.
type Filter struct {
	// A DID is kept as its shard key, which a block shows without being read, and its
	// fingerprint. That takes 12 bytes, where the text would take 48.
	keys         []uint32 // sorted
	fingerprints []Fingerprint

	collections map[string]bool
	prefixes    []string // each ends with a dot
	maxSize     int
}

// Fingerprint tells apart the DIDs of one shard key. Its seed is secret, so nobody can make two agree.
type Fingerprint uint64

var seed = maphash.MakeSeed()

// FingerprintOf is valid within this process.
func FingerprintOf(did []byte) Fingerprint { return Fingerprint(maphash.Bytes(seed, did)) }

// New checks a client's options.
func New(options jetstream.Options) (*Filter, error) {
	if n := len(options.WantedDIDs); n > MaxDIDs {
		return nil, fmt.Errorf("wantedDids has %d entries, over the limit of %d", n, MaxDIDs)
	}
	if n := len(options.WantedCollections); n > MaxCollections {
		return nil, fmt.Errorf("wantedCollections has %d entries, over the limit of %d", n, MaxCollections)
	}
	f := &Filter{collections: map[string]bool{}, maxSize: max(0, options.MaxMessageSizeBytes)}
	for _, pattern := range options.WantedCollections {
		if err := f.addCollection(pattern); err != nil {
			return nil, err
		}
	}
	return f, f.setDIDs(options.WantedDIDs)
}

func (f *Filter) addCollection(pattern string) error {
	prefix, isPrefix := strings.CutSuffix(pattern, ".*")
	example := pattern
	if isPrefix {
		example = prefix + ".a.a"
	}
	if _, err := syntax.ParseNSID(example); err != nil {
		return fmt.Errorf("wantedCollections takes an NSID, or a prefix such as app.bsky.feed.*, but has %.100q", pattern)
	}
	if isPrefix {
		f.prefixes = append(f.prefixes, prefix+".")
	} else {
		f.collections[strings.Clone(pattern)] = true // it may be part of a long URL
	}
	return nil
}

func (f *Filter) setDIDs(dids []string) error {
	type account struct {
		key         uint32
		fingerprint Fingerprint
	}
	accounts := make([]account, len(dids))
	for i, did := range dids {
		if _, err := syntax.ParseDID(did); err != nil {
			return fmt.Errorf("wantedDids takes one DID in each entry, but has %.100q", did)
		}
		accounts[i] = account{model.ShardKey(did), FingerprintOf([]byte(did))}
	}
	slices.SortFunc(accounts, func(a, b account) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.fingerprint, b.fingerprint))
	})
	accounts = slices.Compact(accounts)
	f.keys, f.fingerprints = make([]uint32, len(accounts)), make([]Fingerprint, len(accounts))
	for i, a := range accounts {
		f.keys[i], f.fingerprints[i] = a.key, a.fingerprint
	}
	return nil
}

// DIDs counts the accounts that the filter names. With none it wants all.
func (f *Filter) DIDs() int { return len(f.keys) }

// Collections counts the collections and prefixes that the filter names. With none it wants all.
func (f *Filter) Collections() int { return len(f.collections) + len(f.prefixes) }

// WantsAll reports whether the filter leaves nothing out.
func (f *Filter) WantsAll() bool { return f.DIDs() == 0 && f.Collections() == 0 && f.maxSize == 0 }

// MayWantKey reports false if no wanted account has the shard key.
func (f *Filter) MayWantKey(key uint32) bool {
	_, found := slices.BinarySearch(f.keys, key)
	return found || len(f.keys) == 0
}

// WantsAccount takes a DID's shard key and fingerprint.
func (f *Filter) WantsAccount(key uint32, fingerprint Fingerprint) bool {
	for i, _ := slices.BinarySearch(f.keys, key); i < len(f.keys) && f.keys[i] == key; i++ {
		if f.fingerprints[i] == fingerprint {
			return true
		}
	}
	return len(f.keys) == 0
}

// WantsCollection takes "" for an event that is no commit, which every filter wants.
func (f *Filter) WantsCollection(collection string) bool {
	return collection == "" || f.Collections() == 0 || f.collections[collection] ||
		slices.ContainsFunc(f.prefixes, func(prefix string) bool { return strings.HasPrefix(collection, prefix) })
}

// WantsSize takes the length of a message before compression.
func (f *Filter) WantsSize(bytes int) bool { return f.maxSize == 0 || bytes <= f.maxSize }
