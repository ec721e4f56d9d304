package lanes

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	gnark256 "github.com/consensys/gnark-crypto/ecc/secp256r1"
	decred "github.com/decred/dcrd/dcrec/secp256k1/v4"
	decredecdsa "github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"github.com/stretchr/testify/require"
	voi "gitlab.com/yawning/secp256k1-voi"
	"gitlab.com/yawning/secp256k1-voi/secec"
)

func bytes32(x *big.Int) []byte { return x.FillBytes(make([]byte, 32)) }

// library makes points, and has two independent judges.
type library struct {
	timesGenerator func(k *big.Int) (compressed []byte)
	judges         [2]func(Check) bool
}

func libraryFor(c *Curve) library {
	if c.keyParts == 2 {
		return library{
			func(k *big.Int) []byte { return decred.PrivKeyFromBytes(bytes32(k)).PubKey().SerializeCompressed() },
			[2]func(Check) bool{byDecred, byVoi},
		}
	}
	return library{
		func(k *big.Int) []byte {
			p := new(gnark256.G1Affine).ScalarMultiplicationBase(k)
			return append([]byte{2 | byte(p.Y.Bits()[0]&1)}, p.X.Marshal()...)
		},
		[2]func(Check) bool{byStandardLibrary, byGnark},
	}
}

func byDecred(c Check) bool {
	key, err := decred.ParsePubKey(c.Key[:])
	var r, s decred.ModNScalar
	return err == nil && !r.SetByteSlice(c.Signature[:32]) && !s.SetByteSlice(c.Signature[32:]) && decredecdsa.NewSignature(&r, &s).Verify(c.Digest[:], key)
}

func byVoi(c Check) bool {
	key, badKey := secec.NewPublicKey(c.Key[:])
	r, badR := voi.NewScalarFromCanonicalBytes((*[32]byte)(c.Signature[:32]))
	s, badS := voi.NewScalarFromCanonicalBytes((*[32]byte)(c.Signature[32:]))
	return badKey == nil && badR == nil && badS == nil && key.VerifyRaw(c.Digest[:], r, s)
}

func readP256(c Check) (x, y, r, s *big.Int) {
	x, y = elliptic.UnmarshalCompressed(elliptic.P256(), c.Key[:])
	return x, y, new(big.Int).SetBytes(c.Signature[:32]), new(big.Int).SetBytes(c.Signature[32:])
}

func byStandardLibrary(c Check) bool {
	x, y, r, s := readP256(c)
	if x == nil {
		return false
	}
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), slices.Concat([]byte{4}, bytes32(x), bytes32(y)))
	return err == nil && ecdsa.Verify(key, c.Digest[:], r, s)
}

func byGnark(c Check) bool {
	x, y, r, s := readP256(c)
	n := elliptic.P256().Params().N
	if x == nil || r.Sign() == 0 || s.Sign() == 0 || r.Cmp(n) >= 0 || s.Cmp(n) >= 0 {
		return false
	}
	over := func(k *big.Int) *big.Int { return k.Mod(k.Mul(k, new(big.Int).ModInverse(s, n)), n) }
	var key, sum gnark256.G1Affine
	key.X.SetBigInt(x)
	key.Y.SetBigInt(y)
	sum.Add(sum.ScalarMultiplicationBase(over(new(big.Int).SetBytes(c.Digest[:]))), key.ScalarMultiplication(&key, over(new(big.Int).Set(r))))
	return !sum.IsInfinity() && x.Mod(sum.X.BigInt(x), n).Cmp(r) == 0
}

// signFor makes a signature whose check is u1 * G + u2 * secret * G. It is valid unless that is infinity.
func signFor(c *Curve, secret, u1, u2 *big.Int) Check {
	mod := func(x *big.Int) *big.Int { return x.Mod(x, c.n) }
	times, r := libraryFor(c).timesGenerator, new(big.Int).Rsh(c.n, 1)
	if nonce := mod(new(big.Int).Add(u1, new(big.Int).Mul(u2, secret))); nonce.Sign() != 0 {
		mod(r.SetBytes(times(nonce)[1:]))
	}
	s := mod(new(big.Int).Mul(r, new(big.Int).ModInverse(u2, c.n)))
	return Check{
		Key: (*[33]byte)(times(secret)), Digest: (*[32]byte)(bytes32(mod(new(big.Int).Mul(u1, s)))),
		Signature: (*[64]byte)(append(bytes32(r), bytes32(s)...)),
	}
}

func anyScalar(random *rand.Rand, c *Curve) *big.Int {
	k := new(big.Int)
	for range 5 {
		k.Lsh(k, 64).Add(k, new(big.Int).SetUint64(random.Uint64()))
	}
	return k.Mod(k, c.n)
}

// edgyScalar is not zero, and is apt to make points meet.
func edgyScalar(random *rand.Rand, c *Curve) *big.Int {
	k := big.NewInt(1 + random.Int64N(1<<random.IntN(7)))
	switch random.IntN(7) {
	case 0:
		return anyScalar(random, c)
	case 1:
		k.Lsh(k, random.UintN(256))
	case 2:
		k.Lsh(k, 8*random.UintN(32)).Add(k, big.NewInt(2*random.Int64N(2)-1))
	case 3:
		k.Mul(k, lambda.BigInt(new(big.Int))).Add(k, big.NewInt(random.Int64N(5)-2))
	case 4:
		k.ModInverse(k, c.n)
	}
	if random.IntN(2) == 0 {
		k.Neg(k)
	}
	if k.Mod(k, c.n).Sign() == 0 {
		k.SetInt64(1)
	}
	return k
}

func spoil(random *rand.Rand, c *Curve, check Check) {
	field := [][]byte{check.Key[1:], check.Digest[:], check.Signature[:32], check.Signature[32:]}[random.IntN(4)]
	switch random.IntN(6) {
	case 0:
		check.Key[0] = []byte{check.Key[0] ^ 1, 0, 4, 6}[random.IntN(4)]
	case 1:
		edge := []*big.Int{big.NewInt(1), c.n, c.p, new(big.Int).Sub(c.p, c.n)}[random.IntN(4)]
		new(big.Int).Add(edge, big.NewInt(random.Int64N(3)-1)).FillBytes(field)
	default:
		field[random.IntN(32)] ^= 1 << random.IntN(8)
	}
}

// judgeGroup requires that no verdict contradicts a library, and counts the verdicts.
func judgeGroup(t *testing.T, c *Curve, checks []Check, tally *[3]int) {
	for i := range checks {
		checks[i].Keep = i%3 > 0
	}
	c.Verify(checks)
	again := slices.Clone(checks)
	for i := 0; i < len(again); i += 2 {
		again[i].Table = checks[(i+1)%len(checks)].Table
	}
	c.Verify(again)
	for i, check := range checks {
		require.Equal(t, check.Keep, check.Table != nil)
		require.Equal(t, check.Verdict, again[i].Verdict, "with its own table, another key's or none")
		tally[check.Verdict]++
		for _, judge := range libraryFor(c).judges {
			if check.Verdict != Undecided && judge(check) != (check.Verdict == Valid) {
				t.Fatalf("lane %d: verdict %d for key %x, digest %x, signature %x", i, check.Verdict, *check.Key, *check.Digest, *check.Signature)
			}
		}
	}
}

func mixedGroup(random *rand.Rand, c *Curve, scalar func(*rand.Rand, *Curve) *big.Int) []Check {
	checks := make([]Check, 1+random.IntN(2*Width+3))
	for i := range checks {
		checks[i] = signFor(c, scalar(random, c), scalar(random, c), scalar(random, c))
		if random.IntN(2) == 0 {
			spoil(random, c, checks[i])
		}
	}
	return checks
}

func TestMixedLanesAgreeWithTwoLibraries(t *testing.T) {
	eachCurve(t, func(t *testing.T, c *Curve) {
		random := rand.New(rand.NewPCG(2, 2))
		var tally [3]int
		for range 40 {
			judgeGroup(t, c, mixedGroup(random, c, anyScalar), &tally)
			judgeGroup(t, c, mixedGroup(random, c, edgyScalar), &tally)
		}
		var crowd []Check // whose passes share an inversion
		for len(crowd) <= 2*mostTogether {
			crowd = slices.Concat(crowd, mixedGroup(random, c, anyScalar), mixedGroup(random, c, edgyScalar))
		}
		judgeGroup(t, c, crowd, &tally)
		require.Greater(t, slices.Min(tally[:]), 50, "undecided, valid, invalid: %v", tally)
	})
}

func TestOrdinarySignaturesNeedNoLibrary(t *testing.T) {
	eachCurve(t, func(t *testing.T, c *Curve) {
		random := rand.New(rand.NewPCG(3, 3))
		checks := make([]Check, 500)
		for i := range checks {
			checks[i] = signFor(c, anyScalar(random, c), anyScalar(random, c), anyScalar(random, c))
		}
		c.Verify(checks)
		require.False(t, slices.ContainsFunc(checks, func(c Check) bool { return c.Verdict != Valid }))
	})
}

// addedUp is what a comb has made of a multiplier once it has added the columns from one down to another.
func addedUp(c comb, m *multiplier, from, to int) *big.Int {
	sum := new(big.Int)
	for row := range c.rows {
		for i := to; i <= from; i++ {
			digit := big.NewInt(int64(c.row(m, row)>>i&1^uint64(bit(m.negative)))*2 - 1)
			sum.Add(sum, digit.Lsh(digit, uint(row*c.columns+i-to)))
		}
	}
	return sum
}

// meetingEarly returns the secret with which the sum so far equals the first multiple of the generator. Doublings follow that step.
func meetingEarly(c *Curve, u1, u2 *big.Int) *big.Int {
	solved, first, top := make([]equation, 1), generatorComb.columns-1, c.keyComb.columns-1
	c.solve([]Check{signFor(c, u1, u1, u2)}, solved)
	e := &solved[0]
	sum := addedUp(c.keyComb, &e.key[0], top, first)
	if c.keyParts > 1 {
		lambda := new(big.Int).Sub(u2, addedUp(c.keyComb, &e.key[0], top, 0))
		lambda.Mul(lambda, new(big.Int).ModInverse(addedUp(c.keyComb, &e.key[1], top, 0), c.n))
		sum.Add(sum, lambda.Mul(lambda, addedUp(c.keyComb, &e.key[1], top, first)))
	}
	secret := addedUp(generatorComb, &e.generator, first, first)
	return secret.Mul(secret, new(big.Int).ModInverse(sum, c.n)).Mod(secret, c.n)
}

func TestSpecialCasesAreLeftToALibraryAndSpareTheirNeighbours(t *testing.T) {
	eachCurve(t, func(t *testing.T, c *Curve) {
		random := rand.New(rand.NewPCG(4, 4))
		u1, u2 := anyScalar(random, c), anyScalar(random, c)
		u1.SetBit(u1, 0, 1)
		ordinary := func() Check { return signFor(c, anyScalar(random, c), u1, u2) }
		// keyGiving makes u2 times the key equal k times the generator.
		keyGiving := func(k *big.Int) Check {
			secret := new(big.Int).Mul(k, new(big.Int).ModInverse(u2, c.n))
			return signFor(c, secret.Mod(secret, c.n), u1, u2)
		}
		with := func(set func(Check)) Check { check := ordinary(); set(check); return check }
		last := new(big.Int) // the multiple of the generator that is added last
		for row := generatorRows - 1; row >= 0; row-- {
			last.Lsh(last, uint(generatorComb.columns)).Add(last, big.NewInt(2*int64(u1.Bit(row*generatorComb.columns+1))-1))
		}
		for name, special := range map[string]Check{
			"equal points":     keyGiving(new(big.Int).Sub(new(big.Int).Lsh(last, 1), u1)),
			"opposite points":  keyGiving(new(big.Int).Sub(last, u1)),
			"equal early":      signFor(c, meetingEarly(c, u1, u2), u1, u2),
			"opposite early":   signFor(c, new(big.Int).Sub(c.n, meetingEarly(c, u1, u2)), u1, u2),
			"infinity":         keyGiving(new(big.Int).Neg(u1)),
			"a digest of zero": signFor(c, u1, new(big.Int), u2),
			"x may be r + n":   with(func(k Check) { new(big.Int).Sub(c.p, new(big.Int).Add(c.n, big.NewInt(1))).FillBytes(k.Signature[:32]) }),
			"r is n":           with(func(k Check) { c.n.FillBytes(k.Signature[:32]) }),
			"s is zero":        with(func(k Check) { clear(k.Signature[32:]) }),
			"the key's x is p": with(func(k Check) { c.p.FillBytes(k.Key[1:]) }),
		} {
			checks := []Check{ordinary(), special, ordinary()}
			c.Verify(checks)
			require.Equal(t, []Verdict{Valid, Undecided, Valid}, []Verdict{checks[0].Verdict, checks[1].Verdict, checks[2].Verdict}, name)
		}
	})
}

func TestATableServesOnlyItsKeyOnItsCurve(t *testing.T) {
	random, first, second := rand.New(rand.NewPCG(5, 5)), opened(t, K256), opened(t, P256)
	secret := anyScalar(random, first)
	sign := func(secret *big.Int) []Check {
		return []Check{signFor(first, secret, anyScalar(random, first), anyScalar(random, first))}
	}
	made := sign(secret)
	made[0].Keep = true
	first.Verify(made)
	table := made[0].Table
	require.False(t, second.owns(table, made[0].Key))

	later := slices.Concat(sign(secret), sign(secret))
	later[0].Table, later[1].Table = table, table
	later[1].Key[0] ^= 1
	first.Verify(later)
	require.Equal(t, []Verdict{Valid, Invalid}, []Verdict{later[0].Verdict, later[1].Verdict})
	require.Same(t, table, later[0].Table)
}

func FuzzVerify(f *testing.F) {
	f.Add(uint64(0), []byte{})
	f.Fuzz(func(t *testing.T, seed uint64, changes []byte) {
		for _, open := range []func() (*Curve, error){K256, P256} {
			c := opened(t, open)
			checks := mixedGroup(rand.New(rand.NewPCG(seed, 0)), c, edgyScalar)
			fields := [][]byte{checks[0].Key[:], checks[0].Digest[:], checks[0].Signature[:]}
			for change := range slices.Chunk(changes[:len(changes)&^1], 2) {
				field := fields[int(change[0])%len(fields)]
				field[int(change[0])/len(fields)%len(field)] = change[1]
			}
			judgeGroup(t, c, checks, new([3]int))
		}
	})
}
