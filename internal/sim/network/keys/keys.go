// Package keys gives every simulated account its own signing key, with no state for each account.
//
// It is fast because it is insecure: keys follow from the seed, and nonces are precomputed and used again.
// The signatures are ordinary ECDSA, and cost a verifier as much as any other.
package keys

import (
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"sync"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/mr-tron/base58"
)

const (
	// A private key is the sum of a row's scalar and a column's, so a public key costs one point addition.
	columnBits = 12
	nonceCount = 256
)

// Key names one signing key.
type Key struct {
	Account uint32
	// Generation rises with each rotation.
	Generation uint16
	P256       bool
}

// Signature is r and then s.
type Signature [64]byte

// Ring holds the keys that follow from one seed. It is safe for concurrent use.
type Ring struct{ k256, p256 *curve }

type curve struct {
	seed             uint64
	order, halfOrder *big.Int
	prime            *big.Int
	multikeyPrefix   []byte
	parse            func(scalar []byte) (atcrypto.PrivateKey, error)
	terms            sync.Map // termID to *term
	nonces           [nonceCount]func() nonce
}

type termID struct {
	table byte
	index uint64
}

// term is a scalar and its multiple of the curve's base point.
type term struct{ scalar, x, y *big.Int }

type nonce struct{ r, inverse *big.Int }

// NewRing returns the keys of a seed. Its tables fill as they are used.
func NewRing(seed uint64) *Ring {
	order, _ := new(big.Int).SetString("FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141", 16)
	prime, _ := new(big.Int).SetString("FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEFFFFFC2F", 16)
	p256 := elliptic.P256().Params()
	return &Ring{
		k256: newCurve(seed, order, prime, []byte{0xe7, 0x01}, atcrypto.ParsePrivateBytesK256),
		p256: newCurve(seed, p256.N, p256.P, []byte{0x80, 0x24}, atcrypto.ParsePrivateBytesP256),
	}
}

func newCurve[K atcrypto.PrivateKey](seed uint64, order, prime *big.Int, prefix []byte, parse func([]byte) (K, error)) *curve {
	c := &curve{seed: seed, order: order, halfOrder: new(big.Int).Rsh(order, 1), prime: prime, multikeyPrefix: prefix}
	c.parse = func(scalar []byte) (atcrypto.PrivateKey, error) { return parse(scalar) }
	for i := range c.nonces {
		c.nonces[i] = sync.OnceValue(func() nonce {
			k := c.term(termID{'n', uint64(i)})
			return nonce{r: new(big.Int).Mod(k.x, order), inverse: new(big.Int).ModInverse(k.scalar, order)}
		})
	}
	return c
}

func (r *Ring) curve(k Key) *curve {
	if k.P256 {
		return r.p256
	}
	return r.k256
}

func (k Key) terms() (row, column termID) {
	return termID{'r', uint64(k.Generation)<<32 | uint64(k.Account>>columnBits)}, termID{'c', uint64(k.Account % (1 << columnBits))}
}

// scalar has 248 bits, which is below the order of both curves.
func (c *curve) scalar(id termID) *big.Int {
	input := [17]byte{id.table}
	binary.BigEndian.PutUint64(input[1:], id.index)
	binary.BigEndian.PutUint64(input[9:], c.seed)
	digest := sha256.Sum256(input[:])
	return new(big.Int).SetBytes(digest[1:])
}

func (c *curve) term(id termID) *term {
	if known, ok := c.terms.Load(id); ok {
		return known.(*term)
	}
	scalar := c.scalar(id)
	private, err := c.parse(scalar.FillBytes(make([]byte, 32)))
	if err != nil {
		panic(fmt.Sprintf("keys: a scalar below the order was refused: %v", err))
	}
	public, err := private.PublicKey()
	if err != nil {
		panic(fmt.Sprintf("keys: a private key has no public key: %v", err))
	}
	point := public.UncompressedBytes()
	t := &term{scalar: scalar, x: new(big.Int).SetBytes(point[1:33]), y: new(big.Int).SetBytes(point[33:])}
	c.terms.Store(id, t)
	return t
}

// Sign returns the low-S signature of content. The same content always gets the same signature.
func (r *Ring) Sign(k Key, content []byte) Signature {
	c := r.curve(k)
	digest := sha256.Sum256(content)
	n := c.nonces[digest[0]]()
	row, column := k.terms()
	private := c.scalar(row)
	private.Add(private, c.scalar(column))

	s := new(big.Int).Mul(private, n.r)
	s.Add(s, new(big.Int).SetBytes(digest[:])).Mul(s, n.inverse).Mod(s, c.order)
	if s.Cmp(c.halfOrder) > 0 {
		s.Sub(c.order, s)
	}
	var sig Signature
	n.r.FillBytes(sig[:32])
	s.FillBytes(sig[32:])
	return sig
}

// HighS returns the other form of a signature, which plain ECDSA accepts and the protocol forbids.
func (r *Ring) HighS(k Key, sig Signature) Signature {
	s := new(big.Int).SetBytes(sig[32:])
	s.Sub(r.curve(k).order, s).FillBytes(sig[32:])
	return sig
}

// point adds the key's two terms along their chord. They are never equal or opposite, short of a collision in SHA-256.
func (c *curve) point(k Key) (x, y *big.Int) {
	row, column := k.terms()
	a, b := c.term(row), c.term(column)
	run := new(big.Int).Sub(b.x, a.x)
	slope := new(big.Int).Sub(b.y, a.y)
	slope.Mul(slope, run.ModInverse(run.Mod(run, c.prime), c.prime)).Mod(slope, c.prime)
	x = new(big.Int).Mul(slope, slope)
	x.Sub(x, a.x).Sub(x, b.x).Mod(x, c.prime)
	y = new(big.Int).Sub(a.x, x)
	y.Mul(y, slope).Sub(y, a.y).Mod(y, c.prime)
	return x, y
}

// Multikey returns the public key as it stands in a DID document, and after "did:key:".
func (r *Ring) Multikey(k Key) string {
	c := r.curve(k)
	x, y := c.point(k)
	key := [35]byte{c.multikeyPrefix[0], c.multikeyPrefix[1], 2 + byte(y.Bit(0))}
	x.FillBytes(key[3:])
	return "z" + base58.Encode(key[:])
}

// Legacy returns the public key's type and value in the older form of DID documents.
func (r *Ring) Legacy(k Key) (keyType, multibase string) {
	x, y := r.curve(k).point(k)
	key := [65]byte{4}
	x.FillBytes(key[1:33])
	y.FillBytes(key[33:])
	keyType = "EcdsaSecp256k1VerificationKey2019"
	if k.P256 {
		keyType = "EcdsaSecp256r1VerificationKey2019"
	}
	return keyType, "z" + base58.Encode(key[:])
}
