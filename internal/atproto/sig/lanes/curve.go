package lanes

import (
	"crypto/elliptic"
	"errors"
	"math/big"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	k256fp "github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	k256fr "github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/consensys/gnark-crypto/ecc/secp256r1"
	p256fp "github.com/consensys/gnark-crypto/ecc/secp256r1/fp"
)

// ErrUnsupported means that the processor lacks the instructions.
var ErrUnsupported = errors.New("the processor has no AVX-512 IFMA")

// Curve checks the signatures of one curve. It is safe for concurrent use.
type Curve struct {
	*constants
	arithmetic
	id    curveID
	p, n  *big.Int
	prime limbs
	// lowestR is p - n. An r below it could also stand for the x that is r + n.
	lowestR      limbs
	rootExponent [32]byte // (p + 1) / 4
	solve        func([]Check, []equation)
	invert       func([]limbs)
	// The key's multiplier has so many parts.
	keyParts int
	keyComb  comb
}

// constants is large enough to start on a page, which aligns its elements.
type constants struct {
	zero, one, a, b, beta element
	// A product with the first is in Montgomery's form, and one with the second is out of it.
	toMontgomery, fromMontgomery element
	generator                    [1 << (generatorRows - 1)]affine
}

// K256 and P256 prepare a curve, once, and test it on this processor.
var (
	K256 = sync.OnceValues(func() (*Curve, error) { return open(newK256) })
	P256 = sync.OnceValues(func() (*Curve, error) { return open(newP256) })
)

func open(build func() *Curve) (*Curve, error) {
	if !supported {
		return nil, ErrUnsupported
	}
	c := build()
	if err := c.selfTest(); err != nil {
		return nil, err
	}
	return c, nil
}

func newK256() *Curve {
	c := newCurve(k256Arithmetic, k256fp.Modulus(), k256fr.Modulus(), big.NewInt(0), big.NewInt(7))
	c.id, c.solve, c.invert = k256, solveK256, inverter(k256fp.BatchInvert)
	c.keyParts, c.keyComb, c.beta = 2, comb{keyRows, mostColumns / 2}, c.montgomery(beta).inEveryLane()
	_, g := secp256k1.Generators()
	tabulate(c, g, func(p *secp256k1.G1Affine) (x, y *big.Int) { return p.X.BigInt(new(big.Int)), p.Y.BigInt(new(big.Int)) })
	return c
}

func newP256() *Curve {
	params := elliptic.P256().Params()
	c := newCurve(p256Arithmetic, params.P, params.N, big.NewInt(-3), params.B)
	c.id, c.solve, c.invert = p256, solveP256, inverter(p256fp.BatchInvert)
	c.keyParts, c.keyComb = 1, comb{keyRows, mostColumns}
	_, g := secp256r1.Generators()
	tabulate(c, g, func(p *secp256r1.G1Affine) (x, y *big.Int) { return p.X.BigInt(new(big.Int)), p.Y.BigInt(new(big.Int)) })
	return c
}

func newCurve(routines arithmetic, p, n, a, b *big.Int) *Curve {
	one := big.NewInt(1)
	c := &Curve{constants: new(constants), arithmetic: routines, p: p, n: n, prime: limbsOfInt(p), lowestR: limbsOfInt(new(big.Int).Sub(p, n))}
	c.one, c.a, c.b = c.montgomery(one).inEveryLane(), c.montgomery(a).inEveryLane(), c.montgomery(b).inEveryLane()
	c.toMontgomery, c.fromMontgomery = c.montgomery(new(big.Int).Lsh(one, montgomeryBits)).inEveryLane(), limbs{1}.inEveryLane()
	new(big.Int).Rsh(new(big.Int).Add(p, one), 2).FillBytes(c.rootExponent[:])
	return c
}

func (c *Curve) montgomery(x *big.Int) limbs {
	scaled := new(big.Int).Lsh(x, montgomeryBits)
	return limbsOfInt(scaled.Mod(scaled, c.p))
}

// libraryPoint is an affine point of gnark-crypto's.
type libraryPoint[A any] interface {
	*A
	Add(a, b *A) *A
	ScalarMultiplication(*A, *big.Int) *A
}

func tabulate[A any, P libraryPoint[A]](c *Curve, base A, coordinates func(*A) (x, y *big.Int)) {
	multiples := make([]A, len(c.generator))
	P(&multiples[0]).ScalarMultiplication(&base, generatorComb.factor(0))
	for row := range generatorRows - 1 {
		step := P(new(A)).ScalarMultiplication(&base, new(big.Int).Lsh(big.NewInt(2), uint(row*generatorComb.columns)))
		for i := range 1 << row {
			P(&multiples[1<<row+i]).Add(&multiples[i], step)
		}
	}
	for i := range multiples {
		x, y := coordinates(&multiples[i])
		c.generator[i] = affine{c.montgomery(x), c.montgomery(y)}
	}
}

func fromHex(text string) *big.Int {
	x, _ := new(big.Int).SetString(text, 16)
	return x
}
