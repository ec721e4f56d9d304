package sig

import (
	"bytes"
	"errors"
	"hash/maphash"
	"math/big"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
)

// ErrInvalid means that a signature is malformed, is not low-S, or was not made
// with the key.
var ErrInvalid = errors.New("not a valid low-S signature of this key")

const (
	// cachedKeys bounds the cache. A prepared key takes at most 2.4 KB, so it
	// holds under 80 MB.
	cachedKeys = 32 << 10
	// rememberedKeys is roughly how many other uncached keys may pass between a
	// key's two uses for it still to be cached.
	rememberedKeys = 32 << 10

	signatureSize = 64
)

// publicKey is a key that is ready to check signatures, r then s.
type publicKey interface {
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
// It keeps a key ready from its second valid signature on, so that neither
// forgeries nor the many accounts that write rarely push the busy ones out.
type Verifier struct {
	cache *lru.Cache[Key, publicKey]
	// seen holds hashes of the keys that were last used without being kept.
	seen [rememberedKeys]atomic.Uint64
	seed maphash.Seed
}

// NewVerifier returns a Verifier.
func NewVerifier() *Verifier {
	cache, _ := lru.New[Key, publicKey](cachedKeys) // fails only for a size under 1
	return &Verifier{cache: cache, seed: maphash.MakeSeed()}
}

// Verify checks a 64-byte signature of a SHA-256 digest.
func (v *Verifier) Verify(key Key, digest [32]byte, signature []byte) error {
	curve, ok := curves[key[0]]
	if !ok || len(signature) != signatureSize || bytes.Compare(signature[signatureSize/2:], curve.halfOrder) > 0 {
		return ErrInvalid
	}
	if public, ok := v.cache.Get(key); ok {
		return check(public, &digest, signature)
	}
	hash := maphash.Comparable(v.seed, key)
	seen := &v.seen[hash%rememberedKeys]
	keep := seen.Load() == hash
	public, ok := curve.prepare(new([33]byte(key[1:])), keep)
	if !ok || check(public, &digest, signature) != nil {
		return ErrInvalid
	}
	if keep {
		v.cache.Add(key, public)
	} else {
		seen.Store(hash)
	}
	return nil
}

func check(public publicKey, digest *[32]byte, signature []byte) error {
	if !public.Verify(digest, (*[signatureSize]byte)(signature)) {
		return ErrInvalid
	}
	return nil
}
