package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/operand"
)

const (
	lanes       = 8
	limbs       = 5
	limbSize    = 8 * lanes
	elementSize = limbs * limbSize
	// topBits is the part of the top limb that lies below 2^256.
	topBits = 256 - (limbs-1)*limbBits
	// topLimit bounds the top limb of every element in memory. The others have 52 bits.
	topLimit = 1<<50 - 1
)

// number is the sum of its limbs, each times 2^52 more than the one before.
type number [limbs]limb

// element is where a number lies in memory. It stands for that number divided
// by 2^260, modulo the prime: Montgomery's form.
type element operand.Mem

func (v element) limb(i int) operand.Mem { return operand.Mem(v).Offset(i * limbSize) }

func limit(i int) int64 {
	if i == limbs-1 {
		return topLimit
	}
	return limbMask
}

// read assumes of an element what write proves of it.
func (v element) read() (n number) {
	for i := range n {
		n[i] = limb{v.limb(i), 0, limit(i)}
	}
	return n
}

// field emits arithmetic modulo a prime just under 2^256, given in signed limbs.
// The lowest is negative and the others are not, which suits both curves' primes.
type field struct {
	*emitter
	prime [limbs]int64
}

// product is a times b, in Montgomery's form.
func (f field) product(a, b element) number {
	var wide [2 * limbs]limb
	for i := range wide {
		wide[i] = f.zero()
	}
	x, y := a.read(), b.read()
	for i := range x {
		x[i] = f.register(x[i])
	}
	if a == b {
		f.square(&wide, x)
		return f.reduce(wide)
	}
	for j := range y {
		y[j] = f.register(y[j])
		for i := range x {
			f.accumulate(wide[i+j:], x[i], y[j])
		}
	}
	return f.reduce(wide)
}

func (f field) accumulate(sum []limb, a, b limb) {
	f.addLow(&sum[0], a, b)
	f.addHigh(&sum[1], a, b)
}

func (f field) square(wide *[2 * limbs]limb, x number) {
	for i := range x {
		for j := i + 1; j < limbs; j++ {
			f.accumulate(wide[i+j:], x[i], x[j])
		}
	}
	for i := 1; i < len(wide)-1; i++ {
		wide[i] = f.add(wide[i], wide[i])
	}
	for i := range x {
		f.accumulate(wide[2*i:], x[i], x[i])
	}
}

// reduce divides by 2^260. For each low limb in turn it adds the multiple m of the
// prime that clears that limb's 52 bits.
func (f field) reduce(wide [2 * limbs]limb) number {
	lowest := -f.prime[0]
	require(lowest > 0 && lowest%2 == 1, "the prime's lowest limb must be negative and odd")
	inverse := new(big.Int).ModInverse(big.NewInt(lowest), big.NewInt(1<<limbBits)).Int64()
	for i := range limbs {
		// The low half of m * lowest is the limb's own low 52 bits, so taking it away leaves the carry.
		m := modulo{wide[i]}.factor()
		f.carry(wide[i], &wide[i+1])
		if lowest != 1 {
			low, high := f.zero(), f.zero()
			f.addLow(&low, m, f.constant(inverse))
			m = low
			f.addHigh(&high, m, f.constant(lowest))
			wide[i+1] = f.sub(wide[i+1], high)
		}
		for j := 1; j < limbs; j++ {
			if f.prime[j] != 0 {
				f.accumulate(wide[i+j:], m, f.constant(f.prime[j]))
			}
		}
	}
	return number(wide[limbs:])
}

// carry adds to the next limb what lies above a limb's 52 bits, if anything can.
func (f field) carry(from limb, next *limb) {
	if !from.within(0, limbMask) {
		*next = f.add(*next, f.above(from, limbBits))
	}
}

func (f field) sum(a, b number) number {
	for i := range a {
		a[i] = f.add(a[i], b[i])
	}
	return a
}

func (f field) difference(a, b number) number {
	for i := range a {
		a[i] = f.sub(a[i], b[i])
	}
	return a
}

// doubled is n times 2^bits.
func (f field) doubled(n number, bits uint) number {
	for i := range n {
		n[i] = f.shiftLeft(n[i], bits)
	}
	return n
}

func (f field) tripled(n number) number { return f.sum(f.doubled(n, 1), n) }

func (f field) negated(n number) number {
	for i := range n {
		n[i] = f.sub(f.zero(), n[i])
	}
	return n
}

// write stores a number. A mask may limit that to some lanes.
func (f field) write(to element, n number, mask ...operand.Op) {
	n = f.lift(n)
	if _, high := topAfterCarry(n); high > topLimit {
		n = f.lift(f.fold(n))
	}
	for i := range limbs - 1 {
		f.carry(n[i], &n[i+1])
		n[i] = f.below(n[i], limbBits)
	}
	f.store(to, n, mask...)
}

func (f field) store(to element, n number, mask ...operand.Op) {
	for i, l := range n {
		require(l.within(0, limit(i)), "limb %d would be stored with a range of %d to %d", i, l.low, l.high)
		f.VMOVDQU64(append(append([]operand.Op{l.at}, mask...), to.limb(i))...)
	}
}

// topAfterCarry only guides write's choices. Store checks their outcome.
func topAfterCarry(n number) (low, high int64) {
	for _, l := range n {
		low, high = plus(l.low, low>>limbBits), plus(l.high, high>>limbBits)
	}
	return low, high
}

// lift adds enough multiples of the prime that the number is not negative.
func (f field) lift(n number) number {
	low, _ := topAfterCarry(n)
	if low >= 0 {
		return n
	}
	times := big.NewInt(1 + (limbs-low)/f.prime[limbs-1])
	for i, p := range f.prime {
		if p != 0 {
			n[i] = f.add(n[i], f.constant(exact(new(big.Int).Mul(times, big.NewInt(p)))))
		}
	}
	return n
}

// fold takes away the prime as many times as the top limb holds 2^256.
func (f field) fold(n number) number {
	const top = limbs - 1
	times := f.above(n[top], topBits)
	n[top] = f.below(n[top], topBits)
	rest := f.prime
	rest[top] -= 1 << topBits
	for i, p := range rest {
		if p < 0 {
			n[i] = f.add(n[i], f.smallProduct(times, f.constant(-p)))
		} else if p > 0 {
			n[i] = f.sub(n[i], f.smallProduct(times, f.constant(p)))
		}
	}
	return n
}
