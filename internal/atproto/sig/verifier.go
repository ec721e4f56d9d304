package sig

import (
	"bytes"
	"errors"
	"hash/maphash"
	"math/big"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"driftwood.example/driftwood/internal/atproto/sig/k256"
)

// ErrInvalid means that a signature is malformed, is not low-S, or was not made
// with the key.
var ErrInvalid = errors.New("not a valid low-S signature of this key")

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

	signatureSize = 64
)

// publicKey is a *k256.PublicKey, which checks signatures in groups, or a loneKey.
type publicKey any

// loneKey checks one signature at a time, r then s.
type loneKey interface {
	Verify(digest *[32]byte, signature *[signatureSize]byte) bool
}

type curve struct {
	// prepare reports false for a point that is not on the curve. For a key that
	// is to be kept it may spend more time, to make each later check faster.
	prepare   func(point *[33]byte, keep bool) (publicKey, bool)
	halfOrder []byte
}

var curves = map[byte]curve{
	tagK256: {prepareK256, half("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141")},
	tagP256: {prepareP256, half("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551")},
}

func half(hex string) []byte {
	order, _ := new(big.Int).SetString(hex, 16)
	return order.Rsh(order, 1).Bytes()
}

// Verifier checks signatures. It is safe for concurrent use.
//
// It keeps a key ready only after several valid signatures, so that neither
// forgeries nor the many accounts that write rarely push the busy ones out.
type Verifier struct {
	caches [cacheShards]*lru.Cache[Key, publicKey]
	// seen holds hashes of the keys that were last used without being kept.
	seen [rememberedKeys]atomic.Uint64
	seed maphash.Seed
}

// NewVerifier returns a Verifier.
func NewVerifier() *Verifier {
	v := &Verifier{seed: maphash.MakeSeed()}
	for i := range v.caches {
		v.caches[i], _ = lru.New[Key, publicKey](cachedKeys / cacheShards) // fails only for a size under 1
	}
	return v
}

// Check is a 64-byte signature of a SHA-256 digest.
type Check struct {
	Key       Key
	Digest    [32]byte
	Signature []byte
	Valid     bool

	hash   uint64
	public publicKey
	uses   uint64 // with this one; 0 if the key is cached
}

// Verify checks one signature.
func (v *Verifier) Verify(key Key, digest [32]byte, signature []byte) error {
	checks := []Check{{Key: key, Digest: digest, Signature: signature}}
	if v.VerifyAll(checks); !checks[0].Valid {
		return ErrInvalid
	}
	return nil
}

// VerifyAll sets each check's Valid. It is faster than one at a time.
func (v *Verifier) VerifyAll(checks []Check) {
	group, members := make([]k256.Check, 0, len(checks)), make([]*Check, 0, len(checks))
	for i := range checks {
		c := &checks[i]
		if c.Valid = false; !v.prepare(c) {
			continue
		}
		switch key := c.public.(type) {
		case *k256.PublicKey:
			group, members = append(group, k256.Check{Key: key, Digest: &c.Digest, Signature: (*[signatureSize]byte)(c.Signature)}), append(members, c)
		case loneKey:
			v.settle(c, key.Verify(&c.Digest, (*[signatureSize]byte)(c.Signature)))
		}
	}
	k256.Verify(group)
	for i, c := range members {
		v.settle(c, group[i].Valid)
	}
}

// prepare finds a check's key. It reports false if the signature cannot be valid.
func (v *Verifier) prepare(c *Check) bool {
	curve, ok := curves[c.Key[0]]
	if !ok || len(c.Signature) != signatureSize || bytes.Compare(c.Signature[signatureSize/2:], curve.halfOrder) > 0 {
		return false
	}
	c.hash, c.uses = maphash.Comparable(v.seed, c.Key), 0
	if c.public, ok = v.caches[c.hash%cacheShards].Get(c.Key); ok {
		return true
	}
	c.uses = 1
	if seen := v.seen[c.hash%rememberedKeys].Load(); seen&^usesMask == c.hash&^usesMask {
		c.uses += seen & usesMask
	}
	c.public, ok = curve.prepare(new([33]byte(c.Key[1:])), c.uses >= keepAfter)
	return ok
}

func (v *Verifier) settle(c *Check, valid bool) {
	switch c.Valid = valid; {
	case !valid || c.uses == 0:
	case c.uses >= keepAfter:
		v.caches[c.hash%cacheShards].Add(c.Key, c.public)
	default:
		v.seen[c.hash%rememberedKeys].Store(c.hash&^usesMask | c.uses)
	}
}
