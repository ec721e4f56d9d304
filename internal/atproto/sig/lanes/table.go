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

// tabulate fills in the tables of some passes' checks. It takes each step for them all, so that they share an inversion
// and their square roots overlap.
func (c *Curve) tabulate(passes []pass) {
	for i := range passes {
		passes[i].loadKeys()
	}
	c.takeRoots(passes)
	products := make([]limbs, 0, len(passes)*Width)
	for i := range passes {
		p := &passes[i]
		p.chooseRoots()
		p.combine()
		products = p.multiplyOut(products)
	}
	c.invert(products)
	for i := range passes {
		passes[i].flatten(products[i*Width:][:Width])
		passes[i].store()
	}
}

func (p *pass) store() {
	for lane, c := range p.checks {
		for i := range p.table {
			c.Table.multiples[i] = affine{laneOf(&p.table[i][0], lane), laneOf(&p.table[i][1], lane)}
		}
		c.Table.key, c.Table.curve = *c.Key, p.id
		if p.special[lane] {
			c.Table.curve = 0
		}
	}
}

// loadKeys leaves the keys in sum, but for their y, whose square is yy.
func (p *pass) loadKeys() {
	x := &p.sum[0]
	for lane, c := range p.checks {
		plain := limbsOf((*[32]byte)(c.Key[1:]))
		plain.putIn(x, lane)
		p.special[lane] = c.Key[0]|1 != 3 || !plain.less(p.prime)
	}
	p.multiply(x, x, &p.toMontgomery)
	p.sum[2] = p.one
	p.mulAdd(&p.yy, x, x, &p.a)
	p.mulAdd(&p.yy, &p.yy, x, &p.b)
}

// chooseRoots checks each y, and gives it its key's sign.
func (p *pass) chooseRoots() {
	y := &p.sum[1]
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

// takeRoots makes each y a square root of yy, if that has one. A squaring would wait for the one before it, so the passes take turns.
func (c *Curve) takeRoots(passes []pass) {
	for i := range passes {
		p := &passes[i]
		p.sum[1], p.powers[1] = p.one, p.yy
		for i := 2; i < len(p.powers); i++ {
			p.multiply(&p.powers[i], &p.powers[i/2], &p.powers[i-i/2])
		}
	}
	for _, pair := range c.rootExponent {
		for _, digit := range [...]byte{pair >> 4, pair & 15} {
			for range 4 {
				for i := range passes {
					c.square(&passes[i].sum[1])
				}
			}
			for i := 0; i < len(passes) && digit != 0; i++ {
				p := &passes[i]
				p.multiply(&p.sum[1], &p.sum[1], &p.powers[digit])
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

// multiplyOut appends for each lane the product of its multiples' Z.
func (p *pass) multiplyOut(dst []limbs) []limbs {
	products := &p.powers
	products[0] = p.table[0][2]
	for i := 1; i < len(p.table); i++ {
		p.multiply(&products[i], &products[i-1], &p.table[i][2])
	}
	p.multiply(&p.value, &products[len(p.table)-1], &p.fromMontgomery)
	for lane := range Width {
		product := p.residue(&p.value, lane)
		dst, p.special[lane] = append(dst, product), p.special[lane] || product == limbs{}
	}
	return dst
}

// flatten makes the multiples affine, given the inverses of those products.
func (p *pass) flatten(inverses []limbs) {
	products, inverse := &p.powers, &p.value
	for lane := range inverses {
		inverses[lane].putIn(inverse, lane)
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
