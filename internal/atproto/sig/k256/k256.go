// Package k256 checks ECDSA signatures on secp256k1 with precomputed multiples of
// the key. The arithmetic is gnark-crypto's, but for the field's mul and sub.
//
// It runs in variable time, so it is for public data only, and it does not check
// for low S.
package k256

import (
	"math/big"
	"sync"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

const (
	// scalarDigits is one more than a scalar's bits, for the last carry.
	scalarDigits = fr.Bits + 1
	// halfDigits bounds the digits of each half of a split scalar.
	halfDigits = 130
)

var (
	// Once is the Shape for a key that checks one signature.
	Once = Shape{RowBits: halfDigits, Window: 5}
	// Often is the Shape for a key that is kept. Its table takes 2 KB, and spares
	// seven eighths of the doublings.
	Often = Shape{RowBits: 17, Window: 4}
	// generatorShape takes 512 KB, and needs no more doublings than Often.
	generatorShape = Shape{RowBits: 17, Window: 11}
)

// The curve's endomorphism is lambda * (x, y) = (beta * x, y). It splits a scalar
// into two of half the length.
var (
	lambda, _ = new(big.Int).SetString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", 16)
	beta      = func() (beta fp.Element) {
		value, _ := new(big.Int).SetString("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee", 16)
		return *beta.SetBigInt(value)
	}()
	lattice = func() (lattice ecc.Lattice) {
		ecc.PrecomputeLattice(fr.Modulus(), lambda, &lattice)
		return lattice
	}()
	// order is the group's order n, as a coordinate.
	order = *new(fp.Element).SetBigInt(fr.Modulus())
)

var generator = sync.OnceValue(func() *table {
	_, g := secp256k1.Generators()
	return new(newTable(&g, generatorShape, scalarDigits))
})

// PublicKey is a key with its table. It is safe for concurrent use.
type PublicKey struct{ table table }

// Parse reads a compressed point. It reports false if that is not on the curve.
func Parse(compressed *[33]byte, shape Shape) (*PublicKey, bool) {
	var p secp256k1.G1Affine
	if compressed[0]&^1 != 2 || p.X.SetBytesCanonical(compressed[1:]) != nil {
		return nil, false
	}
	_, b := secp256k1.CurveCoefficients()
	var square fp.Element
	square.Square(&p.X).Mul(&square, &p.X).Add(&square, &b)
	if p.Y.Sqrt(&square) == nil {
		return nil, false
	}
	if p.Y.Bits()[0]&1 != uint64(compressed[0]&1) {
		p.Y.Neg(&p.Y)
	}
	return &PublicKey{newTable(&p, shape, halfDigits)}, true
}

// Check is a signature, r then s, of a digest.
type Check struct {
	Key       *PublicKey
	Digest    *[32]byte
	Signature *[64]byte
	Valid     bool
}

var sumsPool = sync.Pool{New: func() any { return new(sums) }}

// Verify sets each check's Valid. The checks share inversions, so a dozen cost
// less together than apart, but no answer depends on another check.
func Verify(checks []Check) {
	scalars := make([]fr.Element, 2*len(checks))
	r, s := scalars[:len(checks)], scalars[len(checks):]
	for i := range checks {
		c := &checks[i]
		c.Valid = r[i].SetBytesCanonical(c.Signature[:32]) == nil && s[i].SetBytesCanonical(c.Signature[32:]) == nil && !r[i].IsZero() && !s[i].IsZero()
	}
	points := sumsPool.Get().(*sums)
	defer sumsPool.Put(points)
	points.reset()
	for i, inverse := range fr.BatchInvert(s) { // which passes over zeros
		var u1, u2 fr.Element
		u1.SetBytes(checks[i].Digest[:]).Mul(&u1, &inverse)
		checks[i].Key.combine(points, &u1, u2.Mul(&r[i], &inverse))
	}
	points.prepare()
	for i := range checks {
		c := &checks[i]
		c.Valid = c.Valid && hasX(new(points.total(i)), c.Signature[:32])
	}
}

// combine appends the sum u1 * G + u2 * the key.
func (k *PublicKey) combine(points *sums, u1, u2 *fr.Element) {
	terms := [...]term{{table: &k.table}, {table: &k.table, timesLambda: true}, {table: generator(), size: *u1}}
	halves := ecc.SplitScalar(u2.BigInt(new(big.Int)), &lattice)
	for i := range halves {
		terms[i].negative = halves[i].Sign() < 0
		terms[i].size.SetBigInt(halves[i].Abs(&halves[i]))
	}
	points.append(terms[:])
}

// hasX reports whether a point's x is r modulo n. It compares X with x * Z^2,
// which spares an inversion.
func hasX(point *secp256k1.G1Jac, r []byte) bool {
	if point.Z.IsZero() {
		return false
	}
	var x, wrapped, zz, scaled fp.Element
	x.SetBytes(r)
	zz.Square(&point.Z)
	if scaled.Mul(&x, &zz).Equal(&point.X) {
		return true
	}
	// r + n is a second candidate, if it is still below the field's modulus.
	return wrapped.Add(&x, &order).Cmp(&x) > 0 && scaled.Mul(&wrapped, &zz).Equal(&point.X)
}
