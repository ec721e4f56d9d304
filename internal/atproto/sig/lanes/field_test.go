package lanes

import (
	"errors"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func eachCurve(t *testing.T, test func(t *testing.T, c *Curve)) {
	for name, build := range map[string]func() *Curve{"k256": newK256, "p256": newP256} {
		t.Run(name, func(t *testing.T) {
			if !supported {
				t.Skip("skipped:", ErrUnsupported)
			}
			test(t, build()) // with no self-test, so that each test must find a fault by itself
		})
	}
}

func TestTheSelfTestPassesAndCanFail(t *testing.T) {
	eachCurve(t, func(t *testing.T, c *Curve) {
		require.NoError(t, c.selfTest())
		c.negate = func(*element, uint16) {}
		_, err := open(func() *Curve { return c })
		require.ErrorContains(t, err, "failed its self-test")
		require.False(t, errors.Is(err, ErrUnsupported))
	})
}

const topMask = 1<<50 - 1

// edgy draws limbs at the bounds, or a number beside a multiple of the prime.
func edgy(random *rand.Rand, c *Curve) (l limbs) {
	if random.IntN(5) == 0 {
		x := new(big.Int).Mul(c.p, big.NewInt(random.Int64N(5)))
		x.Abs(x.Add(x, big.NewInt(random.Int64N(5)-2)))
		for i := range l {
			l[i] = new(big.Int).Rsh(x, uint(i*limbBits)).Uint64() & limbMask
		}
		return l
	}
	style := random.IntN(12)
	for i := range l {
		power := uint64(1) << random.IntN(limbBits)
		choices := [...]uint64{0, limbMask, random.Uint64(), 1, limbMask - 1, power, power - 1, -power, c.prime[i]}
		l[i] = choices[random.IntN(len(choices))] & limbMask
		if style < 3 {
			l[i] = choices[style] & limbMask
		}
	}
	l[4] &= topMask
	return l
}

// number does sums as math/big does, on what an element stands for.
type number struct {
	*big.Int
	p *big.Int
}

func (a number) of(x *big.Int) number  { return number{x.Mod(x, a.p), a.p} }
func (a number) mul(b number) number   { return a.of(new(big.Int).Mul(a.Int, b.Int)) }
func (a number) add(b number) number   { return a.of(new(big.Int).Add(a.Int, b.Int)) }
func (a number) sub(b number) number   { return a.of(new(big.Int).Sub(a.Int, b.Int)) }
func (a number) times(by int64) number { return a.mul(number{Int: big.NewInt(by)}) }
func (a number) square() number        { return a.mul(a) }

func plainDouble(p []number, a number) []number {
	x, y, z := p[0], p[1], p[2]
	m, s := x.square().times(3).add(a.mul(z.square().square())), x.mul(y.square()).times(4)
	x3 := m.square().sub(s.times(2))
	return []number{x3, m.mul(s.sub(x3)).sub(y.square().square().times(8)), y.mul(z).times(2)}
}

func plainAdd(p, q []number) []number {
	u1, u2 := p[0].mul(q[2].square()), q[0].mul(p[2].square())
	s1, s2 := p[1].mul(q[2].square()).mul(q[2]), q[1].mul(p[2].square()).mul(p[2])
	h, r := u2.sub(u1), s2.sub(s1)
	v, hhh := u1.mul(h.square()), h.square().mul(h)
	x3 := r.square().sub(hhh).sub(v.times(2))
	return []number{x3, r.mul(v.sub(x3)).sub(s1.mul(hhh)), p[2].mul(q[2]).mul(h)}
}

// checkRoutines runs each routine on operands at the bounds. The formulas are polynomials, so any numbers will do as points.
func checkRoutines(t *testing.T, c *Curve, random *rand.Rand) {
	var p, q point
	for i := range p {
		for lane := range Width {
			new(edgy(random, c)).putIn(&p[i], lane)
			new(edgy(random, c)).putIn(&q[i], lane)
		}
	}
	unscale := number{c.plain(limbs{1}), c.p}
	value := func(e *element, lane int) number {
		x := new(big.Int)
		for i := 4; i >= 0; i-- {
			if e[i][lane] > limbMask || e[4][lane] > topMask {
				t.Fatalf("limbs out of bounds: %x", laneOf(e, lane))
			}
			x.Lsh(x, limbBits).Add(x, new(big.Int).SetUint64(e[i][lane]))
		}
		return unscale.mul(number{Int: x})
	}
	values := func(p *point, lane int) []number {
		return []number{value(&p[0], lane), value(&p[1], lane), value(&p[2], lane)}
	}

	simple, doubled, added, addedAffine, mask := p, p, p, p, uint16(random.UintN(256))
	c.mulAdd(&simple[0], &simple[0], &q[0], &q[1])
	c.square(&simple[1])
	c.negate(&simple[2], mask)
	c.double(&doubled, new(scratch))
	c.add(&added, &q, new(scratch))
	c.addAffine(&addedAffine, &q, new(scratch))
	for lane := range Width {
		a, b := values(&p, lane), values(&q, lane)
		for got, want := range map[*point][]number{
			&simple:      {a[0].mul(b[0]).add(b[1]), a[1].square(), a[2].times(1 - 2*int64(mask>>lane&1))},
			&doubled:     plainDouble(a, value(&c.a, lane)),
			&added:       plainAdd(a, b),
			&addedAffine: plainAdd(a, []number{b[0], b[1], value(&c.one, lane)}),
		} {
			for i := range want {
				if value(&got[i], lane).Cmp(want[i].Int) != 0 || laneOf(&got[i], lane).modulo(c.prime) != c.montgomery(want[i].Int) {
					t.Fatalf("wrong result %d in lane %d for %x and %x", i, lane, p, q)
				}
			}
		}
	}
}

func TestRoutinesAgreeWithPlainIntegersAtEveryBound(t *testing.T) {
	eachCurve(t, func(t *testing.T, c *Curve) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 500 {
			checkRoutines(t, c, random)
		}
	})
}

func FuzzRoutines(f *testing.F) {
	f.Add(uint64(0), uint64(0))
	f.Fuzz(func(t *testing.T, a, b uint64) {
		for _, open := range []func() (*Curve, error){K256, P256} {
			checkRoutines(t, opened(t, open), rand.New(rand.NewPCG(a, b)))
		}
	})
}

func opened(t *testing.T, open func() (*Curve, error)) *Curve {
	c, err := open()
	if errors.Is(err, ErrUnsupported) {
		t.Skip("skipped:", err)
	}
	require.NoError(t, err)
	return c
}
