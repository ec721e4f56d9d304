package sig

import (
	"crypto/elliptic"
	"flag"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/stretchr/testify/require"
)

var crafted = flag.Int("crafted", 100, "how many signatures to craft on each curve, each with its spoiled copies")

// textbook is ECDSA as SEC 1 gives it, in affine points and math/big. It shares no arithmetic with a verifier.
type textbook struct {
	*elliptic.CurveParams
	tag byte
	a   int64
}

var (
	koblitz   = secp256k1.Params()
	textbooks = []textbook{
		{&elliptic.CurveParams{P: koblitz.P, N: koblitz.N, B: big.NewInt(7), Gx: koblitz.Gx, Gy: koblitz.Gy}, tagK256, 0},
		{elliptic.P256().Params(), tagP256, -3},
	}
)

// xy is a point. Nil is infinity.
type xy struct{ x, y *big.Int }

func sum(a, b *big.Int) *big.Int        { return new(big.Int).Add(a, b) }
func difference(a, b *big.Int) *big.Int { return new(big.Int).Sub(a, b) }
func modulo(a, m *big.Int) *big.Int     { return new(big.Int).Mod(a, m) }
func product(a, b *big.Int) *big.Int    { return new(big.Int).Mul(a, b) }
func quotient(a, b, m *big.Int) *big.Int {
	return modulo(product(a, new(big.Int).ModInverse(modulo(b, m), m)), m)
}

func (c textbook) add(p, q *xy) *xy {
	if p == nil {
		return q
	} else if q == nil {
		return p
	}
	rise, run := difference(q.y, p.y), difference(q.x, p.x)
	if run.Sign() == 0 {
		if rise.Sign() != 0 {
			return nil
		}
		rise, run = sum(product(big.NewInt(3), product(p.x, p.x)), big.NewInt(c.a)), sum(p.y, p.y)
	}
	slope := quotient(rise, run, c.P)
	x := modulo(difference(product(slope, slope), sum(p.x, q.x)), c.P)
	return &xy{x, modulo(difference(product(slope, difference(p.x, x)), p.y), c.P)}
}

// combine is u1 times the generator plus u2 times p.
func (c textbook) combine(u1, u2 *big.Int, p *xy) (total *xy) {
	g := &xy{c.Gx, c.Gy}
	terms := [4]*xy{nil, g, p, c.add(g, p)}
	for i := 255; i >= 0; i-- {
		total = c.add(c.add(total, total), terms[u1.Bit(i)+2*u2.Bit(i)])
	}
	return total
}

func (c textbook) pointAt(x *big.Int, odd uint) *xy {
	y := new(big.Int).ModSqrt(modulo(sum(product(sum(product(x, x), big.NewInt(c.a)), x), c.B), c.P), c.P)
	if y == nil || x.Cmp(c.P) >= 0 {
		return nil
	}
	if y.Bit(0) != odd {
		y.Sub(c.P, y)
	}
	return &xy{x, y}
}

func (c textbook) valid(k *Check) bool {
	key := c.pointAt(new(big.Int).SetBytes(k.Key[2:]), uint(k.Key[1]&1))
	r, s := new(big.Int).SetBytes(k.Signature[:32]), new(big.Int).SetBytes(k.Signature[32:])
	if k.Key[1]|1 != 3 || key == nil || r.Sign() == 0 || r.Cmp(c.N) >= 0 || s.Sign() == 0 || sum(s, s).Cmp(c.N) > 0 {
		return false
	}
	point := c.combine(quotient(new(big.Int).SetBytes(k.Digest[:]), s, c.N), quotient(r, s, c.N), key)
	return point != nil && modulo(point.x, c.N).Cmp(r) == 0
}

// edge draws a number of 256 bits, most often beside one that a range check or a limb ends at.
func (c textbook) edge(random *rand.Rand) *big.Int {
	x := new(big.Int)
	switch random.IntN(4) {
	case 0:
		for range 4 {
			x.Lsh(x, 64).Add(x, new(big.Int).SetUint64(random.Uint64()))
		}
	case 1:
		x.SetBit(x, random.IntN(257), 1).Sub(x, new(big.Int).Lsh(big.NewInt(1), 52*random.UintN(5)))
	default:
		x = []*big.Int{x, c.N, c.P, difference(c.P, c.N), new(big.Int).Rsh(c.N, 1), c.Gx}[random.IntN(6)]
	}
	return modulo(sum(x, big.NewInt(random.Int64N(9)-4)), new(big.Int).Lsh(big.NewInt(1), 256))
}

// craft needs no secret key, so any part can be at an edge. Only a high s makes its signature invalid.
func (c textbook) craft(random *rand.Rand) Check {
	for {
		chosen, key := c.pointAt(c.edge(random), random.UintN(2)), (*xy)(nil)
		digest, s, r := c.edge(random), modulo(c.edge(random), c.N), new(big.Int)
		if chosen == nil || s.Sign() == 0 {
			continue
		}
		if random.IntN(2) == 0 { // it is the signature's point, from which the key is recovered
			if r.Mod(chosen.x, c.N).Sign() != 0 {
				key = c.combine(quotient(new(big.Int).Neg(digest), r, c.N), quotient(s, r, c.N), chosen)
			}
		} else if point := c.combine(digest, s, chosen); point != nil { // it is the key, and those are the multipliers
			key, s = chosen, quotient(r.Mod(point.x, c.N), s, c.N)
			digest = modulo(product(digest, s), c.N)
		}
		if key != nil && r.Sign() != 0 {
			k := Check{Key: Key{c.tag, 2 | byte(key.y.Bit(0))}, Signature: make([]byte, signatureSize)}
			key.x.FillBytes(k.Key[2:])
			digest.FillBytes(k.Digest[:])
			r.FillBytes(k.Signature[:32])
			s.FillBytes(k.Signature[32:])
			return k
		}
	}
}

// withCopies adds the signature's other s, the other key of that x, and each part made larger by its modulus where that fits.
func (c textbook) withCopies(k Check) []Check {
	all := slices.Repeat([]Check{k}, 7)
	for i := range all {
		all[i].Signature = slices.Clone(k.Signature)
	}
	difference(c.N, new(big.Int).SetBytes(k.Signature[32:])).FillBytes(all[1].Signature[32:])
	all[2].Key[1] ^= 1
	for i, part := range [][]byte{all[3].Signature[:32], all[4].Signature[32:], all[5].Digest[:], all[6].Key[2:]} {
		if larger := sum(new(big.Int).SetBytes(part), []*big.Int{c.N, c.N, c.N, c.P}[i]); larger.BitLen() <= 256 {
			larger.FillBytes(part)
		} else {
			part[31] ^= 1
		}
	}
	return all
}

func TestCraftedSignaturesGetTheTextbooksVerdictOnEveryPath(t *testing.T) {
	t.Parallel()
	random, verifiers := rand.New(rand.NewPCG(6, 6)), []*Verifier{NewVerifier(), {scalar: newScalarVerifier()}}
	valid := 0
	for range *crafted / 2 {
		var checks []Check
		for _, c := range slices.Repeat(textbooks, 2) {
			checks = append(checks, c.withCopies(c.craft(random))...)
		}
		random.Shuffle(len(checks), func(i, j int) { checks[i], checks[j] = checks[j], checks[i] })
		want := make([]bool, len(checks))
		for i := range checks {
			want[i] = textbooks[checks[i].Key[0]-1].valid(&checks[i])
			if want[i] {
				valid++
			}
		}
		for pass, v := range slices.Repeat(verifiers, 3) { // by the last, the keys' tables are kept
			v.VerifyAll(checks)
			for i, k := range checks {
				require.Equal(t, want[i], k.Valid, "pass %d, key %x, digest %x, signature %x", pass, k.Key[:], k.Digest, k.Signature)
			}
		}
	}
	require.GreaterOrEqual(t, valid, 2**crafted, "each has one low s")
	t.Log(valid, "valid of", 14**crafted)
}
