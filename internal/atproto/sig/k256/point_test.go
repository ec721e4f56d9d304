package k256

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/stretchr/testify/require"
	voi "gitlab.com/yawning/secp256k1-voi"
)

func randomScalar(random *rand.Rand) fr.Element {
	return fr.Element{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64() >> 1}
}

func toVoi(s fr.Element) *voi.Scalar {
	scalar, _ := voi.NewScalarFromBytes(new(s.Bytes()))
	return scalar
}

// timesG multiplies with the other library.
func timesG(s fr.Element) *voi.Point { return voi.NewIdentityPoint().ScalarBaseMult(toVoi(s)) }

func affine(p *voi.Point) (q secp256k1.G1Affine) {
	if p.IsIdentity() == 0 {
		encoded := p.UncompressedBytes()
		q.X.SetBytes(encoded[1:33])
		q.Y.SetBytes(encoded[33:])
	}
	return q
}

// jacobian writes a point with the given Z. Infinity gets an X and a Y that must not matter.
func jacobian(p *voi.Point, z fp.Element) (q secp256k1.G1Jac) {
	if p.IsIdentity() == 1 {
		return secp256k1.G1Jac{X: z, Y: z}
	}
	a := affine(p)
	q.X.Square(&z).Mul(&q.X, &a.X)
	q.Y.Square(&z).Mul(&q.Y, &z).Mul(&q.Y, &a.Y)
	q.Z = z
	return q
}

// requirePoint compares y too, where hasX cannot tell a point from its opposite.
func requirePoint(t require.TestingT, want *voi.Point, got secp256k1.G1Jac, context ...any) {
	require.Equal(t, want.IsIdentity() == 1, got.Z.IsZero(), context...)
	require.Equal(t, affine(want), *new(secp256k1.G1Affine).FromJacobian(&got), context...)
}

// Times lambda, a point keeps its y, and so meets one that differs in x alone.
func TestFormulasOnRelatedPoints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	factors := []*big.Int{big.NewInt(0), big.NewInt(1), big.NewInt(-1), big.NewInt(2), big.NewInt(-2), lambda, new(big.Int).Neg(lambda)}
	for round := range 50 {
		secret := randomScalar(random)
		q := timesG(secret)
		for _, factor := range factors {
			related := new(fr.Element).SetBigInt(factor)
			p := timesG(*related.Mul(related, &secret))
			sum, context := voi.NewIdentityPoint().Add(p, q), fmt.Sprintf("round %d, p = %d q", round, factor)
			for _, z := range []fp.Element{fp.One(), *new(fp.Element).SetInt64(-1), fp.Element(randomScalar(random))} {
				got := jacobian(p, z)
				add(&got, new(affine(q)))
				requirePoint(t, sum, got, context)

				got = jacobian(p, z)
				double(&got)
				requirePoint(t, voi.NewIdentityPoint().Double(p), got, context)
			}
			if a, b := affine(p), affine(q); !a.IsInfinity() && a.X != b.X {
				reciprocal := new(fp.Element).Sub(&b.X, &a.X)
				addAffine(&a, &b, reciprocal.Inverse(reciprocal))
				require.Equal(t, affine(sum), a, context)
			}
		}
	}
}

func TestEveryEntryOfEachTable(t *testing.T) {
	secret := randomScalar(rand.New(rand.NewPCG(2, 0)))
	for _, c := range []struct {
		table *table
		base  *voi.Point
	}{
		{&keyOf(t, secret, Once).table, timesG(secret)},
		{&keyOf(t, secret, Often).table, timesG(secret)},
		{generator(), voi.NewGeneratorPoint()},
	} {
		want, twice := voi.NewIdentityPoint(), voi.NewIdentityPoint()
		for i, got := range c.table.points {
			if i%c.table.rowSize() == 0 {
				shift := new(big.Int).Lsh(big.NewInt(1), uint(i/c.table.rowSize()*c.table.RowBits))
				twice.Double(want.ScalarMult(toVoi(*new(fr.Element).SetBigInt(shift)), c.base))
			}
			require.Equal(t, affine(want), got, "entry %d of %+v", i, c.table.Shape)
			want.Add(want, twice)
		}
	}
}
