package lanes

import (
	"math/big"
	"math/bits"
)

// multiplier is a signed integer. If it is odd it can be written with 1 and -1 for bits, so that every lane takes the same steps.
type multiplier struct {
	size     [4]uint64
	negative bool
}

func (m *multiplier) word(i uint) uint64 {
	if i < uint(len(m.size)) {
		return m.size[i]
	}
	return 0
}

// comb writes such a multiplier's bits in rows, the lowest first. A column then stands for a sum of
// plus or minus 2^(row * columns), and a table has those multiples of a point whose top row is plus.
// Bit i of an index into it is set if row i is plus too.
type comb struct{ rows, columns int }

const (
	keyRows       = 5
	generatorRows = 13
	mostColumns   = 52
)

var generatorComb = comb{generatorRows, 20}

func (c comb) fits(m *multiplier) bool {
	length := 0
	for i, word := range m.size {
		if word != 0 {
			length = 64*i + bits.Len64(word)
		}
	}
	return m.size[0]&1 == 1 && length <= c.rows*c.columns
}

// factor is what an entry of a table is a multiple by.
func (c comb) factor(index int) *big.Int {
	k := big.NewInt(1)
	for i := c.rows - 2; i >= 0; i-- {
		k.Lsh(k, uint(c.columns)).Add(k, big.NewInt(int64(index>>i&1*2-1)))
	}
	return k
}

// row has a bit set for each plus. For an odd k below 2^n, those are the plain bits of (k - 1 + 2^n) / 2.
func (c comb) row(m *multiplier, i int) uint64 {
	word, shift := uint(i*c.columns+1)/64, uint(i*c.columns+1)%64
	return m.word(word)>>shift | m.word(word+1)<<(64-shift) | uint64(bit(i == c.rows-1))<<(c.columns-1)
}

// column is the point that each lane adds, or subtracts if its bit is set.
type column struct {
	points    [Width]*affine
	negatives uint16
}

// choose fills in one lane of the columns.
func (c comb) choose(columns *[mostColumns]column, lane int, m *multiplier, table []affine) {
	// Four indexes are made side by side in a word.
	const spread, lowest = 1 | 1<<15 | 1<<30 | 1<<45, 1 | 1<<16 | 1<<32 | 1<<48
	var indexes [mostColumns / 4]uint64
	top := c.row(m, c.rows-1)
	for i := c.rows - 2; i >= 0; i-- {
		alike := ^(c.row(m, i) ^ top)
		for j := range indexes[:(c.columns+3)/4] {
			indexes[j], alike = indexes[j]<<1|(alike&15*spread)&lowest, alike>>4
		}
	}
	negatives := ^top ^ -uint64(bit(m.negative))
	for j := range uint(c.columns) {
		columns[j].points[lane] = &table[uint16(indexes[j/4]>>(j%4*16))]
		columns[j].negatives |= uint16(negatives>>j&1) << (lane & 15)
	}
}

func bit(set bool) uint16 {
	if set {
		return 1
	}
	return 0
}
