package k256

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// Shape trades a table's size for speed. A multiplication takes RowBits
// doublings, and one addition for every Window+1 bits of the scalar.
type Shape struct {
	RowBits int
	Window  int // 2 to 15
}

// rowSize is the number of odd multiples in a row: 1, 3, ... 2^(Window-1)-1.
func (s Shape) rowSize() int { return 1 << (s.Window - 2) }

func (s Shape) rows(digits int) int { return (digits + s.RowBits - 1) / s.RowBits }

// table holds multiples of one point P. Row i has the odd multiples of
// 2^(i*RowBits) * P.
type table struct {
	Shape
	points []secp256k1.G1Affine
}

// newTable prepares a point for scalars of up to the given number of digits.
func newTable(p *secp256k1.G1Affine, shape Shape, digits int) table {
	multiples := make([]secp256k1.G1Jac, 0, shape.rows(digits)*shape.rowSize())
	var base, twice secp256k1.G1Jac
	base.FromAffine(p)
	for row := range shape.rows(digits) {
		if row > 0 {
			base = twice
			for range shape.RowBits - 1 {
				double(&base)
			}
		}
		twice.Double(&base)
		multiples = append(multiples, base)
		for range shape.rowSize() - 1 {
			multiples = append(multiples, *base.AddAssign(&twice))
		}
	}
	return table{Shape: shape, points: toAffine(multiples)}
}

// toAffine shares one inversion among points that are not infinity. The
// library's own version starts a goroutine for each core.
func toAffine(points []secp256k1.G1Jac) []secp256k1.G1Affine {
	zs := make([]fp.Element, len(points))
	for i := range points {
		zs[i] = points[i].Z
	}
	affine := make([]secp256k1.G1Affine, len(points))
	for i, inverse := range fp.BatchInvert(zs) {
		var square fp.Element
		square.Square(&inverse)
		affine[i].X.Mul(&points[i].X, &square)
		affine[i].Y.Mul(&points[i].Y, &square).Mul(&affine[i].Y, &inverse)
	}
	return affine
}

// term is a table's point times a scalar.
type term struct {
	table    *table
	size     fr.Element
	negative bool
	// timesLambda applies the curve's endomorphism to the table's points.
	timesLambda bool
}

// pick is one of a table's points, to be added with so many doublings still to come.
type pick struct {
	point                 secp256k1.G1Affine
	doublings             int
	negative, timesLambda bool
	previous              int // the pick before it with as many doublings, counted from 1
}

// appendPicks recodes the scalar in windowed non-adjacent form, where each digit is
// 0 or odd and under 2^(Window-1) in size, and picks a point for each odd one.
func (t *term) appendPicks(picks []pick, sources []*secp256k1.G1Affine) ([]pick, []*secp256k1.G1Affine) {
	var limbs [fr.Limbs + 2]uint64
	size := t.size.Bits()
	copy(limbs[:], size[:])
	window, rowBits, carry := t.table.Window, t.table.RowBits, 0
	for i := 0; i < scalarDigits; {
		rest := limbs[i/64]>>(i%64) | limbs[i/64+1]<<(64-i%64)
		if zeros := bits.TrailingZeros64(rest ^ -uint64(carry)); zeros > 0 {
			i += zeros
			continue
		}
		digit := int(rest&(1<<window-1)) + carry
		carry = digit >> (window - 1)
		digit -= carry << window
		picks = append(picks, pick{doublings: i % rowBits, negative: digit < 0 != t.negative, timesLambda: t.timesLambda})
		sources = append(sources, &t.table.points[i/rowBits*t.table.rowSize()+max(digit, -digit)/2])
		i += window
	}
	return picks, sources
}

// usualPicks is more than a signature needs with any of this package's shapes.
const usualPicks = 80

// sumOf adds terms up, sharing their doublings.
func sumOf(terms []term) (sum secp256k1.G1Jac) {
	picks, sources := make([]pick, 0, usualPicks), make([]*secp256k1.G1Affine, 0, usualPicks)
	for i := range terms {
		picks, sources = terms[i].appendPicks(picks, sources)
	}
	// Tables are seldom in the processor's cache. Fetched together, their misses overlap.
	var last [scalarDigits]int
	most := 0
	for i := range picks {
		p := &picks[i]
		p.point, p.previous, last[p.doublings] = *sources[i], last[p.doublings], i+1
		most = max(most, p.doublings)
	}
	for doublings := most; doublings >= 0; doublings-- {
		if !sum.Z.IsZero() {
			double(&sum)
		}
		for n := last[doublings]; n > 0; n = picks[n-1].previous {
			picks[n-1].addTo(&sum)
		}
	}
	return sum
}

func (p *pick) addTo(sum *secp256k1.G1Jac) {
	if p.negative {
		p.point.Y.Neg(&p.point.Y)
	}
	if p.timesLambda {
		p.point.X.Mul(&p.point.X, &beta)
	}
	add(sum, &p.point)
}
