package lanes

import (
	"encoding/binary"
	"math/bits"

	k256fr "github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	p256fr "github.com/consensys/gnark-crypto/ecc/secp256r1/fr"
)

// equation holds what multiplies the generator and the key, to give the point whose x is r.
// On k256 the key's share is key[0] + lambda * key[1]. The zero value fits no comb.
type equation struct {
	generator multiplier
	key       [2]multiplier
}

// scalar is gnark-crypto's integer modulo a curve's order, or its prime.
type scalar[E any] interface {
	*E
	SetBytesCanonical([]byte) error
	SetBytes([]byte) *E
	Mul(a, b *E) *E
	Neg(*E) *E
	Bits() [4]uint64
}

// inverter works on plain residues in place, and leaves a zero as it is.
func inverter[E any, S scalar[E]](invert func([]E) []E) func([]limbs) {
	return func(all []limbs) {
		elements := make([]E, len(all))
		for i := range all {
			S(&elements[i]).SetBytes(all[i].bytes()[:])
		}
		elements = invert(elements)
		for i := range all {
			all[i] = limbsOfWords(S(&elements[i]).Bits())
		}
	}
}

// solve finds digest/s and r/s. An r or an s that is out of range leaves a zero.
func solve[E any, S scalar[E]](checks []Check, out []equation, invert func([]E) []E, split func(*E) [2]multiplier) {
	all := make([]E, 3*len(checks))
	r, s, digests := all[:len(checks)], all[len(checks):2*len(checks)], all[2*len(checks):]
	for i, c := range checks {
		if S(&r[i]).SetBytesCanonical(c.Signature[:32]) != nil || S(&s[i]).SetBytesCanonical(c.Signature[32:]) != nil {
			clear(s[i : i+1])
		}
		S(&digests[i]).SetBytes(c.Digest[:])
	}
	inverses := invert(s) // which passes over zeros
	for i := range checks {
		out[i].generator = odd[E, S](S(&digests[i]).Mul(&digests[i], &inverses[i]))
		out[i].key = split(S(&r[i]).Mul(&r[i], &inverses[i]))
	}
}

// odd takes whichever of k and k - n is odd, and spoils k. Zero stays even.
func odd[E any, S scalar[E]](k *E) multiplier {
	if size := S(k).Bits(); size[0]&1 == 1 {
		return multiplier{size: size}
	}
	S(k).Neg(k)
	return multiplier{size: S(k).Bits(), negative: true}
}

func solveP256(checks []Check, out []equation) {
	solve(checks, out, p256fr.BatchInvert, func(k *p256fr.Element) [2]multiplier { return [2]multiplier{odd(k)} })
}

func solveK256(checks []Check, out []equation) { solve(checks, out, k256fr.BatchInvert, splitK256) }

// wide is a 128-bit integer.
type wide struct{ high, low uint64 }

// The endomorphism of k256 is lambda * (x, y) = (beta * x, y). The pairs (a, b) with
// a + lambda * b = 0 have a short basis, (b2, -minusB1) and (b2 + minusB1, b2).
var (
	lambda      = *new(k256fr.Element).SetBigInt(fromHex("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72"))
	beta        = fromHex("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee")
	minusB1, b2 = wide{0xe4437ed6010e8828, 0x6f547fa90abfe4c3}, wide{0x3086d221a7d46bcd, 0xe86c90e49284eb15}

	minusB1Scalar, b2Scalar = minusB1.scalar(), b2.scalar()
)

// splitK256 finds odd halves of about 130 bits. The first is whatever the second
// leaves of k, so a poor estimate could only make them not fit.
func splitK256(k *k256fr.Element) (halves [2]multiplier) {
	words := k.Bits()
	top := wide{words[3], words[2]}
	c1, c2 := top.timesFraction(b2), top.timesFraction(minusB1)
	// Both b are odd, so these parities make both halves odd.
	c1.low, c2.low = c1.low&^1|^words[0]&1, c2.low&^1|words[0]&1

	var parts [2]k256fr.Element
	first, second := c1.scalar(), c2.scalar()
	parts[1].Sub(first.Mul(&first, &minusB1Scalar), second.Mul(&second, &b2Scalar))
	parts[0].Sub(k, first.Mul(&parts[1], &lambda))
	for i := range parts {
		halves[i].negative = parts[i].LexicographicallyLargest()
		if halves[i].negative {
			parts[i].Neg(&parts[i])
		}
		halves[i].size = parts[i].Bits()
	}
	return halves
}

// timesFraction is w * f / 2^128 plus one, rounded down. The one centres the error of splitK256.
func (w wide) timesFraction(f wide) (out wide) {
	out.high, out.low = bits.Mul64(w.high, f.high)
	lowest, _ := bits.Mul64(w.low, f.low)
	high1, low1 := bits.Mul64(w.high, f.low)
	high2, low2 := bits.Mul64(w.low, f.high)
	middle, carry1 := bits.Add64(lowest, low1, 0)
	_, carry2 := bits.Add64(middle, low2, 0)
	for _, part := range [...]uint64{high1, high2, carry1 + carry2 + 1} {
		var carry uint64
		out.low, carry = bits.Add64(out.low, part, 0)
		out.high += carry
	}
	return out
}

func (w wide) scalar() (k k256fr.Element) {
	var bigEndian [32]byte
	binary.BigEndian.PutUint64(bigEndian[16:], w.high)
	binary.BigEndian.PutUint64(bigEndian[24:], w.low)
	return *k.SetBytes(bigEndian[:])
}
