package lanes

import (
	"crypto/sha256"
	"errors"
	"math/big"
)

// selfTest checks a good and a bad signature in every lane. Keys and nonces come
// from the table that the library made, since their logarithms are known.
func (c *Curve) selfTest() error {
	checks, want := make([]Check, 2*Width), make([]Verdict, 2*Width)
	for i := range checks {
		secret, x, y := c.multiple(251*i + 1)
		nonce, r, _ := c.multiple(len(c.generator) - 1 - 97*i)
		digest := sha256.Sum256([]byte{byte(i)})
		s := new(big.Int).Mul(r, secret)
		s.Add(s, new(big.Int).SetBytes(digest[:])).Mul(s, nonce.ModInverse(nonce, c.n)).Mod(s, c.n)

		checks[i], want[i] = Check{Key: &[33]byte{2 | byte(y.Bit(0))}, Digest: &digest, Signature: new([64]byte)}, Valid
		x.FillBytes(checks[i].Key[1:])
		r.FillBytes(checks[i].Signature[:32])
		s.FillBytes(checks[i].Signature[32:])
		if (i+i/Width)%2 == 1 {
			digest[i] ^= 1
			want[i] = Invalid
		}
	}
	c.Verify(checks)
	for i, check := range checks {
		if check.Verdict != want[i] {
			return errors.New("the vector code for signatures failed its self-test on this processor")
		}
	}
	return nil
}

// multiple returns an entry of the generator's table, and what it is a multiple by.
func (c *Curve) multiple(index int) (times, x, y *big.Int) {
	entry := &c.generator[index]
	return generatorComb.factor(index), c.plain(entry[0]), c.plain(entry[1])
}

// plain undoes montgomery.
func (c *Curve) plain(l limbs) *big.Int {
	x := new(big.Int)
	for i := len(l) - 1; i >= 0; i-- {
		x.Lsh(x, limbBits).Add(x, new(big.Int).SetUint64(l[i]))
	}
	scale := new(big.Int).Lsh(big.NewInt(1), montgomeryBits)
	return x.Mul(x, scale.ModInverse(scale, c.p)).Mod(x, c.p)
}
