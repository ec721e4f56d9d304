package lanes

import (
	"encoding/binary"
	"math/big"
)

const (
	// Width is how many checks cost as much as one.
	Width = 8

	limbBits = 52
	limbMask = 1<<limbBits - 1
	// montgomeryBits is such that x is held as x * 2^260, modulo the prime.
	montgomeryBits = 5 * limbBits
	tableSize      = 1 << (keyRows - 1)
)

type (
	// element holds one field element in each lane, as five limbs, lowest first. Every
	// routine needs and leaves limbs of 52 bits, and a top one of 50. So it may be
	// up to four times the prime.
	element = [5][Width]uint64
	// point is X, Y and Z in Jacobian coordinates.
	point   = [3]element
	scratch = [10]element
	// affine is the x and y of one lane.
	affine = [2][5]uint64
)

// arithmetic is the generated routines for one curve. Each works in place, on its first argument.
type arithmetic struct {
	mulAdd         func(out, a, b, c *element)
	square         func(a *element)
	negate         func(a *element, lanes uint16)
	double         func(p *point, s *scratch)
	add, addAffine func(p, q *point, s *scratch)
}

// limbs is one lane of an element.
type limbs [5]uint64

func limbsOf(bigEndian *[32]byte) limbs {
	var w [4]uint64
	for i := range w {
		w[i] = binary.BigEndian.Uint64(bigEndian[24-8*i:])
	}
	return limbsOfWords(w)
}

func limbsOfWords(w [4]uint64) limbs {
	return limbs{w[0] & limbMask, (w[0]>>52 | w[1]<<12) & limbMask, (w[1]>>40 | w[2]<<24) & limbMask, (w[2]>>28 | w[3]<<36) & limbMask, w[3] >> 16}
}

// bytes undoes limbsOf.
func (l *limbs) bytes() *[32]byte {
	var bigEndian [32]byte
	for i := range 4 {
		binary.BigEndian.PutUint64(bigEndian[24-8*i:], l[i]>>(12*i)|l[i+1]<<(limbBits-12*i))
	}
	return &bigEndian
}

func limbsOfInt(x *big.Int) limbs { return limbsOf((*[32]byte)(x.FillBytes(make([]byte, 32)))) }

func laneOf(e *element, lane int) limbs {
	return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func (l *limbs) putIn(e *element, lane int) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = l[0], l[1], l[2], l[3], l[4]
}

func (l limbs) inEveryLane() (e element) {
	for lane := range Width {
		l.putIn(&e, lane)
	}
	return e
}

func (l limbs) less(other limbs) bool {
	for i := len(l) - 1; i >= 0; i-- {
		if l[i] != other[i] {
			return l[i] < other[i]
		}
	}
	return false
}

// modulo gives the one form that equal elements have in common.
func (l limbs) modulo(prime limbs) limbs {
	for !l.less(prime) {
		var borrow uint64
		for i := range l {
			difference := l[i] - prime[i] - borrow
			l[i], borrow = difference&limbMask, difference>>63
		}
	}
	return l
}
