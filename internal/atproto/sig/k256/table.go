package k256

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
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
		mul(&square, &inverse, &inverse)
		mul(&affine[i].X, &points[i].X, &square)
		mul(&affine[i].Y, &points[i].Y, &square)
		mul(&affine[i].Y, &affine[i].Y, &inverse)
	}
	return affine
}
