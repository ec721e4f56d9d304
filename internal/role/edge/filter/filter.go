// Package filter says which accounts and collections a consumer wants. It does no I/O.
package filter

import (
	"cmp"
	"crypto/sha256"
	"errors"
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
	// sieve has three bits set for each key, so that nearly every other event is passed over in one look.
	sieve []uint64

	collections map[string]bool
	prefixes    []string // each ends with a dot
	kinds       []string
	maxSize     int

	digest [sha256.Size]byte // of the options
}

// Fingerprint tells apart the DIDs of one shard key. Its seed is secret, so nobody can make two agree.
type Fingerprint uint64

var seed = maphash.MakeSeed()

// FingerprintOf is valid within this process.
func FingerprintOf(did []byte) Fingerprint { return Fingerprint(maphash.Bytes(seed, did)) }

// New checks a client's options.
func New(options jetstream.Options) (*Filter, error) {
	dids, collections := distinct(options.WantedDIDs), distinct(options.WantedCollections)
	if len(dids) > MaxDIDs {
		return nil, fmt.Errorf("the filter has %d DIDs, over the limit of %d", len(dids), MaxDIDs)
	}
	if len(collections) > MaxCollections {
		return nil, fmt.Errorf("the filter has %d collections, over the limit of %d", len(collections), MaxCollections)
	}
	f := &Filter{collections: map[string]bool{}, maxSize: max(0, options.MaxMessageSizeBytes)}
	f.digest = sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", dids, collections, distinct(options.Kinds), f.maxSize))
	for _, pattern := range collections {
		if err := f.addCollection(pattern); err != nil {
			return nil, err
		}
	}
	return f, cmp.Or(f.setKinds(options.Kinds), f.setDIDs(dids))
}

// ID names the messages that the filter takes from a version of the records feed, in a shard. It is stored, so it must not change.
func (f *Filter) ID(v2 bool, shard model.Shard) model.FilterID {
	sum := sha256.Sum256(fmt.Appendf(f.digest[:len(f.digest):len(f.digest)], "%t %s", v2, shard))
	return model.FilterID(sum[:])
}

func distinct(entries []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(entries)))
}

func (f *Filter) setKinds(wanted []string) error {
	known := []string{"commit", "identity", "account", "sync"}
	for _, kind := range distinct(wanted) {
		i := slices.Index(known, kind)
		if i < 0 {
			return fmt.Errorf("kinds takes commit, identity, account or sync, but has %.100q", kind)
		}
		f.kinds = append(f.kinds, known[i])
	}
	if f.Collections() > 0 && !f.wantsKind("commit") {
		return errors.New("collections filters only commits, which kinds leaves out")
	}
	return nil
}

func (f *Filter) wantsKind(kind string) bool { return f.kinds == nil || slices.Contains(f.kinds, kind) }

// NamesKinds reports whether the consumer has said which kinds it can take.
func (f *Filter) NamesKinds() bool { return f.kinds != nil }

func (f *Filter) addCollection(pattern string) error {
	prefix, isPrefix := strings.CutSuffix(pattern, ".*")
	example := pattern
	if isPrefix {
		example = prefix + ".a.a"
	}
	if _, err := syntax.ParseNSID(example); err != nil {
		return fmt.Errorf("the filter takes an NSID, or a prefix such as app.bsky.feed.*, but has %.100q", pattern)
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
			return fmt.Errorf("the filter takes one DID in each entry, but has %.100q", did)
		}
		accounts[i] = account{model.ShardKey(did), FingerprintOf([]byte(did))}
	}
	slices.SortFunc(accounts, func(a, b account) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.fingerprint, b.fingerprint))
	})
	f.keys, f.fingerprints = make([]uint32, len(accounts)), make([]Fingerprint, len(accounts))
	f.sieve = make([]uint64, len(accounts)/4+1)
	for i, a := range accounts {
		f.keys[i], f.fingerprints[i] = a.key, a.fingerprint
		*f.sieveWord(a.key) |= sieveBits(a.key)
	}
	return nil
}

func (f *Filter) sieveWord(key uint32) *uint64 { return &f.sieve[uint64(key)*uint64(len(f.sieve))>>32] }

func sieveBits(key uint32) uint64 { return 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) }

// Size is about how many bytes the filter's DIDs take.
func (f *Filter) Size() int64 { return 14 * int64(len(f.keys)) }

// DIDs counts the accounts that the filter names. With none it wants all.
func (f *Filter) DIDs() int { return len(f.keys) }

// Collections counts the collections and prefixes that the filter names. With none it wants all.
func (f *Filter) Collections() int { return len(f.collections) + len(f.prefixes) }

// WantsAll reports whether the filter leaves nothing out.
func (f *Filter) WantsAll() bool {
	return f.DIDs() == 0 && f.Collections() == 0 && f.maxSize == 0 && f.kinds == nil
}

// MayWantKey reports false if no wanted account has the shard key.
func (f *Filter) MayWantKey(key uint32) bool {
	if len(f.keys) == 0 || ^*f.sieveWord(key)&sieveBits(key) != 0 {
		return len(f.keys) == 0
	}
	_, found := slices.BinarySearch(f.keys, key)
	return found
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

// WantsCollection takes a jetstream.Event's Topic.
func (f *Filter) WantsCollection(topic string) bool {
	if kind, isNoOp := strings.CutPrefix(topic, "#"); isNoOp {
		return f.wantsKind(kind)
	}
	return f.wantsKind("commit") && (f.Collections() == 0 || f.collections[topic] ||
		slices.ContainsFunc(f.prefixes, func(prefix string) bool { return strings.HasPrefix(topic, prefix) }))
}

// WantsSize takes the length of a message before compression.
func (f *Filter) WantsSize(bytes int) bool { return f.maxSize == 0 || bytes <= f.maxSize }
