package k256

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
)

// fewestPairs save more than their shared inversion costs.
const fewestPairs = 32

// term is a table's point times a scalar.
type term struct {
	table    *table
	size     fr.Element
	negative bool
	// timesLambda applies the curve's endomorphism to the table's points.
	timesLambda bool
}

// sums works out several sums of terms together. Each term is broken into points
// from its table, and a point stands in the column of the doublings that it still
// needs. The points of a column are added in affine form, which takes half the
// multiplications if many additions share one inversion.
type sums struct {
	columns []int32 // the first pick of each, counted from 1; a sum's are adjacent
	ends    []int   // of each sum's columns
	picks   []pick

	pairs []pair
}

type pick struct {
	point                 secp256k1.G1Affine
	source                *secp256k1.G1Affine
	next                  int32 // in its column, counted from 1
	negative, timesLambda bool
}

// pair is a pick and the next one.
type pair struct {
	first  *pick
	dx     fp.Element
	before fp.Element // the product of the earlier pairs' dx
}

func (s *sums) reset() {
	s.columns, s.ends, s.picks = s.columns[:0], s.ends[:0], s.picks[:0]
}

// append adds a sum.
func (s *sums) append(terms []term) {
	start, width := len(s.columns), 0
	for i := range terms {
		width = max(width, terms[i].table.RowBits)
	}
	s.columns = append(s.columns, make([]int32, width)...)
	s.ends = append(s.ends, len(s.columns))
	for i := range terms {
		s.pick(&terms[i], s.columns[start:])
	}
}

// pick recodes a scalar in windowed non-adjacent form, where each digit is 0 or odd
// and under 2^(Window-1) in size, and picks a point for each odd one.
func (s *sums) pick(t *term, columns []int32) {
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
		row, column := i/rowBits, i%rowBits
		s.picks = append(s.picks, pick{
			source: &t.table.points[row*t.table.rowSize()+max(digit, -digit)/2], next: columns[column],
			negative: digit < 0 != t.negative, timesLambda: t.timesLambda,
		})
		columns[column] = int32(len(s.picks))
		i += window
	}
}

// prepare does the work that the sums share. Call it once, before total.
func (s *sums) prepare() {
	// Tables are seldom in the processor's cache. Fetched together, their misses overlap.
	for i := range s.picks {
		p := &s.picks[i]
		p.point, p.source = *p.source, nil
	}
	for i := range s.picks {
		p := &s.picks[i]
		if p.negative {
			p.point.Y.Neg(&p.point.Y)
		}
		if p.timesLambda {
			mul(&p.point.X, &p.point.X, &beta)
		}
	}
	for s.findPairs() >= fewestPairs {
		s.addPairs()
	}
}

// findPairs leaves out equal and opposite points, which the affine formula cannot add.
func (s *sums) findPairs() int {
	s.pairs = s.pairs[:0]
	for _, n := range s.columns {
		for n > 0 && s.picks[n-1].next > 0 {
			first := &s.picks[n-1]
			second := &s.picks[first.next-1]
			if !first.point.X.Equal(&second.point.X) {
				s.pairs = append(s.pairs, pair{first: first})
			}
			n = second.next
		}
	}
	return len(s.pairs)
}

// addPairs puts each pair's sum in its place.
func (s *sums) addPairs() {
	product := fp.One()
	for i := range s.pairs {
		p := &s.pairs[i]
		sub(&p.dx, &s.picks[p.first.next-1].point.X, &p.first.point.X)
		p.before = product
		mul(&product, &product, &p.dx)
	}
	var inverse, reciprocal fp.Element
	inverse.Inverse(&product)
	for i := len(s.pairs) - 1; i >= 0; i-- {
		p := &s.pairs[i]
		second := &s.picks[p.first.next-1]
		mul(&reciprocal, &inverse, &p.before)
		mul(&inverse, &inverse, &p.dx)
		addAffine(&p.first.point, &second.point, &reciprocal)
		p.first.next = second.next
	}
}

// total returns the sum that was appended in the given place.
func (s *sums) total(place int) (sum secp256k1.G1Jac) {
	start := 0
	if place > 0 {
		start = s.ends[place-1]
	}
	for column := s.ends[place] - 1; column >= start; column-- {
		if !sum.Z.IsZero() {
			double(&sum)
		}
		for n := s.columns[column]; n > 0; n = s.picks[n-1].next {
			add(&sum, &s.picks[n-1].point)
		}
	}
	return sum
}
