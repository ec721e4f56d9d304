package k256

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	voi "gitlab.com/yawning/secp256k1-voi"
)

// A run of ones carries to its end, so these put a carry in every place of every limb, row and table.
func TestRecodingAtEveryBit(t *testing.T) {
	secret := randomScalar(rand.New(rand.NewPCG(3, 0)))
	for _, c := range []struct {
		table  *table
		secret fr.Element
		digits int
	}{
		{&keyOf(t, secret, Once).table, secret, halfDigits},
		{&keyOf(t, secret, Often).table, secret, halfDigits},
		{generator(), fr.One(), scalarDigits},
	} {
		var points sums
		var wanted []fr.Element
		limit := new(big.Int).Lsh(big.NewInt(1), uint(c.digits-1))
		if limit.Cmp(fr.Modulus()) > 0 {
			limit = fr.Modulus()
		}
		for bit := range c.digits - 1 {
			power := new(big.Int).Lsh(big.NewInt(1), uint(bit))
			for _, size := range []*big.Int{power, new(big.Int).Sub(power, big.NewInt(1)), new(big.Int).Sub(limit, power)} {
				one := term{table: c.table, negative: bit%2 == 1, timesLambda: bit%4 >= 2}
				want := *one.size.SetBigInt(size)
				if one.negative {
					want.Neg(&want)
				}
				if one.timesLambda {
					want.Mul(&want, new(fr.Element).SetBigInt(lambda))
				}
				points.append([]term{one})
				wanted = append(wanted, *want.Mul(&want, &c.secret))
			}
		}
		points.prepare()
		for i, want := range wanted {
			requirePoint(t, timesG(want), points.total(i), "sum %d with %+v", i, c.table.Shape)
		}
	}
}

// Small multiples of one point are often equal or opposite: as they are picked,
// after any round of pairs, and in the total. A lone sum has too few pairs for a round.
func TestColumnsOfEqualAndOppositePoints(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	secret := randomScalar(random)
	key := keyOf(t, secret, Often)
	var points sums
	for round := range 200 {
		points.reset()
		wanted := make([]*voi.Point, 1)
		if round%10 == 0 {
			wanted = make([]*voi.Point, 4*fewestPairs)
		}
		for i := range wanted {
			terms, total := make([]term, random.IntN(12)+1), int64(0)
			for j := range terms {
				n := random.Int64N(7) - 3
				terms[j], total = term{table: &key.table, size: fr.NewElement(uint64(max(n, -n))), negative: n < 0}, total+n
			}
			points.append(terms)
			want := new(fr.Element).SetInt64(total)
			wanted[i] = timesG(*want.Mul(want, &secret))
		}
		points.prepare()
		for i, want := range wanted {
			requirePoint(t, want, points.total(i), "sum %d of round %d", i, round)
		}
	}
}
