package lanes

// Table holds the multiples of a key that its checks need. Making it is two thirds of a check. It never changes once made.
type Table struct {
	multiples [tableSize]affine
	key       [33]byte
	curve     curveID // zero if the key is not an ordinary point
}

type curveID uint8

const (
	k256 curveID = iota + 1
	p256
)

// owns reports whether a table, which may be nil, is that of a key on this curve.
func (c *Curve) owns(t *Table, key *[33]byte) bool {
	return t != nil && t.curve == c.id && t.key == *key
}

// tabulate fills in the tables of up to Width checks.
func (p *pass) tabulate() {
	p.decompress()
	p.combine()
	p.flatten()
	for lane, c := range p.checks {
		for i := range p.table {
			c.Table.multiples[i] = affine{laneOf(&p.table[i][0], lane), laneOf(&p.table[i][1], lane)}
		}
		if c.Table.key, c.Table.curve = *c.Key, p.id; p.special[lane] {
			c.Table.curve = 0
		}
	}
}

// decompress finds the y of each key, and leaves the points in sum.
func (p *pass) decompress() {
	x, y := &p.sum[0], &p.sum[1]
	for lane, c := range p.checks {
		plain := limbsOf((*[32]byte)(c.Key[1:]))
		plain.putIn(x, lane)
		p.special[lane] = c.Key[0]|1 != 3 || !plain.less(p.prime)
	}
	p.multiply(x, x, &p.toMontgomery)
	p.sum[2] = p.one
	p.mulAdd(&p.yy, x, x, &p.a)
	p.mulAdd(&p.yy, &p.yy, x, &p.b)
	p.root(y, &p.yy)

	p.multiply(&p.value, y, y)
	for lane := range p.checks {
		p.special[lane] = p.special[lane] || p.residue(&p.value, lane) != p.residue(&p.yy, lane)
	}
	p.multiply(&p.value, y, &p.fromMontgomery)
	var wrongSign uint16
	for lane, c := range p.checks {
		wrongSign |= (uint16(p.residue(&p.value, lane)[0]) ^ uint16(c.Key[0])) & 1 << lane
	}
	p.negate(y, wrongSign)
}

// root gives a square root of a, if it has one.
func (p *pass) root(out, a *element) {
	p.powers[1] = *a
	for i := 2; i < len(p.powers); i++ {
		p.multiply(&p.powers[i], &p.powers[i/2], &p.powers[i-i/2])
	}
	*out = p.one
	for _, pair := range p.rootExponent {
		for _, digit := range [...]byte{pair >> 4, pair & 15} {
			for range 4 {
				p.square(out)
			}
			if digit != 0 {
				p.multiply(out, out, &p.powers[digit])
			}
		}
	}
}

// combine makes the comb's multiples of the point in sum.
func (p *pass) combine() {
	first := &p.table[0]
	for row := range p.steps {
		if row == 0 {
			*first = p.sum
		} else {
			p.add(first, &p.sum, &p.scratch)
		}
		p.double(&p.sum, &p.scratch)
		p.steps[row] = p.sum
		for range p.keyComb.columns - 1 {
			p.double(&p.sum, &p.scratch)
		}
	}
	p.negate(&first[1], 1<<Width-1)
	p.add(first, &p.sum, &p.scratch)
	for row := range p.steps {
		for i := range 1 << row {
			p.table[1<<row+i] = p.table[i]
			p.add(&p.table[1<<row+i], &p.steps[row], &p.scratch)
		}
	}
}

// flatten makes the multiples affine, with one inversion for them all.
func (p *pass) flatten() {
	products, inverse := &p.powers, &p.value
	products[0] = p.table[0][2]
	for i := 1; i < len(p.table); i++ {
		p.multiply(&products[i], &products[i-1], &p.table[i][2])
	}
	p.multiply(inverse, &products[len(p.table)-1], &p.fromMontgomery)
	var plain [Width]limbs
	for lane := range p.checks {
		plain[lane] = p.residue(inverse, lane)
		p.special[lane] = p.special[lane] || plain[lane] == limbs{}
	}
	for lane, inverted := range p.invert(plain) {
		inverted.putIn(inverse, lane)
	}
	p.multiply(inverse, inverse, &p.toMontgomery)
	for i := len(p.table) - 1; i > 0; i-- {
		p.multiply(&products[i], &products[i-1], inverse)
		p.multiply(inverse, inverse, &p.table[i][2])
	}
	products[0] = *inverse
	for i := range p.table {
		x, y, scale := &p.table[i][0], &p.table[i][1], &products[i]
		p.multiply(y, y, scale)
		p.square(scale)
		p.multiply(x, x, scale)
		p.multiply(y, y, scale)
	}
}
