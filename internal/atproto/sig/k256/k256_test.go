package k256

import (
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/stretchr/testify/require"
	voi "gitlab.com/yawning/secp256k1-voi"
	"pgregory.net/rapid"
)

// Rounding down leaves less than one of each basis vector, plus a rounding error
// far below that, so the sum of their sizes bounds each half.
func TestHalvesFitTheTables(t *testing.T) {
	for i := range 2 {
		bound := new(big.Int).Abs(&lattice.V1[i])
		bound.Add(bound, new(big.Int).Abs(&lattice.V2[i])).Add(bound, new(big.Int).Lsh(big.NewInt(1), 100))
		require.Less(t, bound.BitLen(), halfDigits)
	}
}

// scalars favours the values at which carries, doublings and infinity occur.
func scalars() *rapid.Generator[fr.Element] {
	return rapid.Custom(func(t *rapid.T) (s fr.Element) {
		switch rapid.IntRange(0, 3).Draw(t, "family") {
		case 0:
			s.SetBytes(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0xff, 0x80, 0x55}), 32, 32).Draw(t, "pattern"))
		case 1:
			s.SetBigInt(new(big.Int).Lsh(big.NewInt(rapid.Int64Range(-3, 3).Draw(t, "small")), rapid.UintRange(0, 256).Draw(t, "shift")))
		case 2:
			s.SetBigInt(new(big.Int).Mul(lambda, big.NewInt(rapid.Int64Range(-3, 3).Draw(t, "lambdas"))))
		default:
			s.SetBytes(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "any"))
		}
		return s
	})
}

func TestCombineAgreesWithAnotherLibrary(t *testing.T) {
	toVoi := func(s fr.Element) *voi.Scalar {
		scalar, _ := voi.NewScalarFromBytes(new(s.Bytes()))
		return scalar
	}
	rapid.Check(t, func(t *rapid.T) {
		secret := scalars().Filter(func(s fr.Element) bool { return !s.IsZero() }).Draw(t, "secret")
		public := voi.NewIdentityPoint().ScalarBaseMult(toVoi(secret))
		u2 := scalars().Draw(t, "u2")
		var same, opposite fr.Element
		opposite.Neg(same.Mul(&secret, &u2))
		var points sums
		var wanted []*voi.Point
		for _, shape := range rapid.SliceOfN(rapid.SampledFrom([]Shape{Once, Often}), 1, 6).Draw(t, "shapes") {
			key, ok := Parse((*[33]byte)(public.CompressedBytes()), shape)
			require.True(t, ok)
			for _, u1 := range []fr.Element{scalars().Draw(t, "u1"), same, opposite} {
				wanted = append(wanted, voi.NewIdentityPoint().DoubleScalarMultBasepointVartime(toVoi(u1), toVoi(u2), public))
				key.combine(&points, &u1, &u2)
			}
		}
		if rapid.Bool().Draw(t, "with many pairs") { // so that even the smallest sums are added in affine form
			dense := new(fr.Element).Inverse(new(fr.NewElement(7919)))
			key, _ := Parse((*[33]byte)(public.CompressedBytes()), Often)
			for range 8 {
				key.combine(&points, dense, dense)
			}
		}
		points.prepare()
		for i, want := range wanted {
			got := points.total(i)
			require.Equal(t, want.IsIdentity() == 1, got.Z.IsZero())
			if !got.Z.IsZero() {
				x, err := want.XBytes()
				require.NoError(t, err)
				require.True(t, hasX(&got, x))
			}
		}
	})
}
