package k256

import (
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
	table *table
	// digits is the scalar in windowed non-adjacent form, lowest first: each digit
	// is 0 or odd, and under 2^(Window-1) in size.
	digits [scalarDigits]int16
	length int
	// timesLambda applies the curve's endomorphism to the table's points.
	timesLambda bool
}

// setScalar recodes a number given by its size and sign.
func (t *term) setScalar(size *fr.Element, negative bool) {
	var limbs [fr.Limbs + 2]uint64
	bits := size.Bits()
	copy(limbs[:], bits[:])
	window, carry := t.table.Window, 0
	for i := 0; i < scalarDigits; {
		rest := limbs[i/64]>>(i%64) | limbs[i/64+1]<<(64-i%64)
		if int(rest&1) == carry {
			i++
			continue
		}
		digit := int(rest&(1<<window-1)) + carry
		carry = digit >> (window - 1)
		digit -= carry << window
		if negative {
			digit = -digit
		}
		t.digits[i], t.length = int16(digit), i+1
		i += window
	}
}

// addColumn adds the multiples that the digits at one step of each row select.
func (t *term) addColumn(sum *secp256k1.G1Jac, step int) {
	if step >= t.table.RowBits {
		return
	}
	for row, i := 0, step; i < t.length; row, i = row+1, i+t.table.RowBits {
		digit := int(t.digits[i])
		if digit == 0 {
			continue
		}
		point := t.table.points[row*t.table.rowSize()+max(digit, -digit)/2]
		if digit < 0 {
			point.Y.Neg(&point.Y)
		}
		if t.timesLambda {
			point.X.Mul(&point.X, &beta)
		}
		add(sum, &point)
	}
}

// sumOf adds terms up, sharing their doublings.
func sumOf(terms []term) (sum secp256k1.G1Jac) {
	steps := 0
	for i := range terms {
		steps = max(steps, terms[i].table.RowBits)
	}
	for step := steps - 1; step >= 0; step-- {
		if !sum.Z.IsZero() {
			double(&sum)
		}
		for i := range terms {
			terms[i].addColumn(&sum, step)
		}
	}
	return sum
}
