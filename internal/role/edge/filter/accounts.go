package filter

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

// Fingerprint tells apart the DIDs of one shard key. The two are 96 bits of one hash, so nobody can find a DID that passes for another.
type Fingerprint uint64

// Hash returns a DID's shard key and fingerprint.
func Hash(did []byte) (key uint32, _ Fingerprint) { return Split(sha256.Sum256(did)) }

// Split is Hash, given the DID's SHA-256.
func Split(sum [sha256.Size]byte) (key uint32, _ Fingerprint) {
	return binary.BigEndian.Uint32(sum[:]), Fingerprint(binary.BigEndian.Uint64(sum[4:]))
}

// Account is a DID's Hash.
type Account struct {
	_           struct{} `cbor:",toarray"`
	Key         uint32
	Fingerprint Fingerprint
}

// Accounts is a set of DIDs. Each is kept as its shard key, which a block shows without being read, and its
// fingerprint. That takes 12 bytes, where the text would take 48. The zero value is empty.
type Accounts struct {
	keys         []uint32 // sorted
	fingerprints []Fingerprint
	// sieve has three bits set for each key, so that nearly every other key is passed over in one look.
	sieve []uint64
}

// leastSieve words are one line of the processor's cache.
const leastSieve = 8

// newAccounts takes distinct DIDs, and what to call them.
func newAccounts(dids []string, noun string) (set Accounts, _ error) {
	if len(dids) > MaxDIDs {
		return set, fmt.Errorf("the filter has %d %s, over the limit of %d", len(dids), noun, MaxDIDs)
	}
	accounts := make([]Account, len(dids))
	for i, did := range dids {
		if _, err := syntax.ParseDID(did); err != nil {
			return set, fmt.Errorf("the filter takes one DID in each entry of its %s, but has %.100q", noun, did)
		}
		accounts[i].Key, accounts[i].Fingerprint = Hash([]byte(did))
	}
	return setOf(accounts), nil
}

// setOf sorts its list.
func setOf(accounts []Account) Accounts {
	slices.SortFunc(accounts, func(a, b Account) int { return cmp.Compare(a.Key, b.Key) })
	set := Accounts{make([]uint32, len(accounts)), make([]Fingerprint, len(accounts)), make([]uint64, len(accounts)/4+leastSieve)}
	for i, a := range accounts {
		set.keys[i], set.fingerprints[i] = a.Key, a.Fingerprint
		set.sieve[set.sieveWord(a.Key)] |= sieveBits(a.Key)
	}
	return set
}

func (a *Accounts) sieveWord(key uint32) uint64 { return uint64(key) * uint64(len(a.sieve)) >> 32 }

func sieveBits(key uint32) uint64 { return 1<<(key&63) | 1<<(key>>6&63) | 1<<(key>>12&63) }

// Len counts the DIDs.
func (a *Accounts) Len() int { return len(a.keys) }

// Keys returns their shard keys, sorted. They must not be modified.
func (a *Accounts) Keys() []uint32 { return a.keys }

// Sifts is HasKey in one look, and is true of about one other key in a hundred. The set must not be empty.
func (a *Accounts) Sifts(key uint32) bool { return ^a.sieve[a.sieveWord(key)]&sieveBits(key) == 0 }

// HasKey reports whether one of the DIDs has the shard key.
func (a *Accounts) HasKey(key uint32) bool { return len(a.withKey(key)) > 0 }

// Has takes a DID's Hash.
func (a *Accounts) Has(key uint32, fingerprint Fingerprint) bool {
	return slices.Contains(a.withKey(key), fingerprint)
}

func (a *Accounts) withKey(key uint32) []Fingerprint {
	if a.Len() == 0 || !a.Sifts(key) {
		return nil
	}
	first, _ := slices.BinarySearch(a.keys, key)
	end := first
	for end < len(a.keys) && a.keys[end] == key {
		end++
	}
	return a.fingerprints[first:end]
}
