package k256

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc"
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/stretchr/testify/require"
	voi "gitlab.com/yawning/secp256k1-voi"
	"gitlab.com/yawning/secp256k1-voi/secec"
	"pgregory.net/rapid"
)

func keyOf(t require.TestingT, secret fr.Element, shape Shape) *PublicKey {
	key, ok := Parse((*[33]byte)(timesG(secret).CompressedBytes()), shape)
	require.True(t, ok)
	return key
}

// around returns the numbers near each centre that fit in 32 bytes.
func around(reach int64, centres ...*big.Int) (numbers [][32]byte) {
	for _, centre := range centres {
		for step := -reach; step <= reach; step++ {
			if n := new(big.Int).Add(centre, big.NewInt(step)); n.Sign() >= 0 && n.BitLen() <= 256 {
				numbers = append(numbers, [32]byte(n.FillBytes(make([]byte, 32))))
			}
		}
	}
	return numbers
}

var (
	zero = new(big.Int)
	top  = new(big.Int).Lsh(big.NewInt(1), 256)
)

func TestParseAgreesWithAnotherLibrary(t *testing.T) {
	for _, x := range around(20, zero, fr.Modulus(), fp.Modulus(), top) {
		for _, form := range []byte{0, 1, 2, 3, 4, 6, 7, 0x82} {
			compressed := append([]byte{form}, x[:]...)
			want, err := voi.NewPointFromBytes(compressed)
			key, ok := Parse((*[33]byte)(compressed), Once)
			require.Equal(t, err == nil, ok, "%x", compressed)
			if ok {
				require.Equal(t, affine(want), key.table.points[0], "%x", compressed)
			}
		}
	}
}

// Rounding down leaves less than one of each basis vector, plus a rounding error
// far below that, so the sum of their sizes bounds each half.
func TestHalvesFitTheTables(t *testing.T) {
	for i := range 2 {
		bound := new(big.Int).Abs(&lattice.V1[i])
		bound.Add(bound, new(big.Int).Abs(&lattice.V2[i])).Add(bound, new(big.Int).Lsh(big.NewInt(1), 100))
		require.Less(t, bound.BitLen(), halfDigits)
	}
}

// A half jumps from one extreme to the other where the split rounds differently.
func TestScalarsWhereTheSplitJumps(t *testing.T) {
	secret := randomScalar(rand.New(rand.NewPCG(5, 0)))
	centres := []*big.Int{zero, fr.Modulus(), lambda}
	for _, step := range []*big.Int{&lattice.V1[1], &lattice.V2[1]} {
		// Here the rounded quotient u2 * step / n changes.
		for _, quotient := range []*big.Int{big.NewInt(1), big.NewInt(2), new(big.Int).Rsh(new(big.Int).Abs(step), 1), new(big.Int).Sub(new(big.Int).Abs(step), big.NewInt(1))} {
			centre := new(big.Int).Mul(quotient, fr.Modulus())
			centres = append(centres, centre.Quo(centre, step).Abs(centre))
		}
	}
	for _, shape := range []Shape{Once, Often} {
		key := keyOf(t, secret, shape)
		for _, number := range around(3, centres...) {
			var u2 fr.Element
			for _, half := range ecc.SplitScalar(u2.SetBytes(number[:]).BigInt(new(big.Int)), &lattice) {
				require.Less(t, half.BitLen(), halfDigits, "%x", number)
			}
			var points sums
			key.combine(&points, new(fr.Element), &u2)
			points.prepare()
			requirePoint(t, timesG(*u2.Mul(&u2, &secret)), points.total(0), "%x", number)
		}
	}
}

// Each key is made backwards, so that its check leads to a nonce point with a chosen x:
// r itself, r + n, or r + n reduced modulo p. Valid and invalid checks share one group.
func TestVerifyAgreesWithAnotherLibraryAtTheEdges(t *testing.T) {
	n, p := fr.Modulus(), fp.Modulus()
	var checks []Check
	var wanted []bool
	wrapped := 0
	for _, r := range around(4, zero, new(big.Int).Sub(p, n), n) {
		for _, shift := range []*big.Int{zero, n} {
			x := new(fp.Element).SetBigInt(new(big.Int).Add(new(big.Int).SetBytes(r[:]), shift)).Bytes()
			nonce, err := voi.NewPointFromBytes(append([]byte{2}, x[:]...))
			if err != nil {
				continue
			}
			for _, s := range around(1, zero, n) {
				for _, digest := range slices.Concat(around(0, zero, n), around(1, top)) {
					var minusE, rInverse, sReduced fr.Element
					minusE.SetBytes(digest[:]).Neg(&minusE)
					rInverse.SetBytes(r[:]).Inverse(&rInverse)
					public := voi.NewIdentityPoint().DoubleScalarMultBasepointVartime(toVoi(minusE), toVoi(*sReduced.SetBytes(s[:])), nonce)
					if public.ScalarMult(toVoi(rInverse), public).IsIdentity() == 1 {
						public = nonce
					}
					other, err := secec.NewPublicKeyFromPoint(public)
					require.NoError(t, err)
					signature := slices.Concat(r[:], s[:])
					valid := other.Verify(digest[:], signature, &secec.ECDSAOptions{Encoding: secec.EncodingCompact})
					if valid && x != r {
						wrapped++
					}
					key, ok := Parse((*[33]byte)(public.CompressedBytes()), []Shape{Once, Often}[len(checks)%2])
					require.True(t, ok)
					checks, wanted = append(checks, Check{key, &digest, (*[64]byte)(signature), !valid}), append(wanted, valid)
				}
			}
		}
	}
	require.Positive(t, wrapped, "no valid signature has an x of r + n")
	for _, size := range []int{1, len(checks)} {
		for group := range slices.Chunk(checks, size) {
			Verify(group)
		}
		for i, c := range checks {
			require.Equal(t, wanted[i], c.Valid, "signature %x of %x, in groups of %d", *c.Signature, *c.Digest, size)
			checks[i].Valid = !c.Valid
		}
	}
}

// With X and Z both 0, the comparison of X with r * Z^2 would hold for every r.
func TestInfinityHasNoX(t *testing.T) {
	require.False(t, hasX(new(secp256k1.G1Jac), []byte{1}))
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
	rapid.Check(t, func(t *rapid.T) {
		secret := scalars().Filter(func(s fr.Element) bool { return !s.IsZero() }).Draw(t, "secret")
		public := timesG(secret)
		u2 := scalars().Draw(t, "u2")
		var same, opposite fr.Element
		opposite.Neg(same.Mul(&secret, &u2))
		var points sums
		var wanted []*voi.Point
		for _, shape := range rapid.SliceOfN(rapid.SampledFrom([]Shape{Once, Often}), 1, 6).Draw(t, "shapes") {
			key := keyOf(t, secret, shape)
			for _, u1 := range []fr.Element{scalars().Draw(t, "u1"), same, opposite} {
				wanted = append(wanted, voi.NewIdentityPoint().DoubleScalarMultBasepointVartime(toVoi(u1), toVoi(u2), public))
				key.combine(&points, &u1, &u2)
			}
		}
		if rapid.Bool().Draw(t, "with many pairs") { // so that even the smallest sums are added in affine form
			dense := new(fr.Element).Inverse(new(fr.NewElement(7919)))
			key := keyOf(t, secret, Often)
			for range 8 {
				key.combine(&points, dense, dense)
			}
		}
		points.prepare()
		for i, want := range wanted {
			got := points.total(i)
			requirePoint(t, want, got)
			if !got.Z.IsZero() {
				x, err := want.XBytes()
				require.NoError(t, err)
				require.True(t, hasX(&got, x))
			}
		}
	})
}
