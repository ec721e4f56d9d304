package sig

import (
	"hash/maphash"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"driftwood.example/driftwood/internal/atproto/sig/k256"
)

const (
	// cachedKeys bounds the cache. A prepared key takes at most 2.4 KB, so it
	// holds under 80 MB.
	cachedKeys = 32 << 10
	// rememberedKeys is roughly how many other uncached keys may pass between a
	// key's uses for it still to be cached.
	rememberedKeys = 32 << 10
	// cacheShards keep cores from waiting for one lock.
	cacheShards = 32
	// usesMask is the part of a remembered hash that counts the key's uses.
	usesMask = 7
)

// publicKey is a *k256.PublicKey, which checks signatures in groups, or a loneKey.
type publicKey any

// loneKey checks one signature at a time, r then s.
type loneKey interface {
	Verify(digest *[32]byte, signature *[signatureSize]byte) bool
}

// scalarVerifier checks signatures without vector instructions. It is safe for concurrent use.
//
// It keeps a key ready only after several valid signatures, so that neither
// forgeries nor the many accounts that write rarely push the busy ones out.
type scalarVerifier struct {
	caches [cacheShards]*lru.Cache[Key, publicKey]
	// seen holds hashes of the keys that were last used without being kept.
	seen [rememberedKeys]atomic.Uint64
	seed maphash.Seed
}

func newScalarVerifier() *scalarVerifier {
	v := &scalarVerifier{seed: maphash.MakeSeed()}
	for i := range v.caches {
		v.caches[i], _ = lru.New[Key, publicKey](cachedKeys / cacheShards) // fails only for a size under 1
	}
	return v
}

// verifyAll sets the Valid of each well-formed check.
func (v *scalarVerifier) verifyAll(checks []*Check) {
	group, members := make([]k256.Check, 0, len(checks)), make([]*Check, 0, len(checks))
	for _, c := range checks {
		if !v.prepare(c) {
			continue
		}
		switch key := c.public.(type) {
		case *k256.PublicKey:
			group, members = append(group, k256.Check{Key: key, Digest: &c.Digest, Signature: (*[signatureSize]byte)(c.Signature)}), append(members, c)
		case loneKey:
			v.settle(c, key.Verify(&c.Digest, (*[signatureSize]byte)(c.Signature)))
		}
	}
	if len(group) == 0 {
		return
	}
	k256.Verify(group)
	for i, c := range members {
		v.settle(c, group[i].Valid)
	}
}

// prepare finds a check's key. It reports false if that is not on its curve.
func (v *scalarVerifier) prepare(c *Check) (ok bool) {
	c.hash, c.uses = maphash.Comparable(v.seed, c.Key), 0
	if c.public, ok = v.caches[c.hash%cacheShards].Get(c.Key); ok {
		return true
	}
	c.uses = 1
	if seen := v.seen[c.hash%rememberedKeys].Load(); seen&^usesMask == c.hash&^usesMask {
		c.uses += seen & usesMask
	}
	c.public, ok = curves[c.Key[0]].prepare(new([33]byte(c.Key[1:])), c.uses >= keepAfter)
	return ok
}

func (v *scalarVerifier) settle(c *Check, valid bool) {
	c.Valid = valid
	switch {
	case !valid || c.uses == 0:
	case c.uses >= keepAfter:
		v.caches[c.hash%cacheShards].Add(c.Key, c.public)
	default:
		v.seen[c.hash%rememberedKeys].Store(c.hash&^usesMask | c.uses)
	}
}
