package lanes

import (
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/atproto/prefetch"
)

// Verdict is the answer to a Check.
type Verdict uint8

// Undecided leaves a check to a library.
const (
	Undecided Verdict = iota
	Valid
	Invalid
)

// Check is a signature, r then s, of a digest, by a compressed point.
type Check struct {
	Key       *[33]byte
	Digest    *[32]byte
	Signature *[64]byte
	Verdict   Verdict
}

// registers is the memory for one pass.
type registers struct {
	table        [tableSize]point // 1, 3, 5 ... times the key
	sum, term    point
	scratch      scratch
	powers       [16]element
	r, yy, value element
	indexes      [Width]uint64
}

var registersPool = sync.Pool{New: func() any { return new(registers) }}

// pass checks up to Width signatures. A lane without one computes nonsense, within the same bounds.
type pass struct {
	*Curve
	*registers
	checks    []Check
	equations []equation
	special   [Width]bool
}

// Verify sets each check's Verdict.
func (c *Curve) Verify(checks []Check) {
	if len(checks) == 0 {
		return
	}
	equations := make([]equation, len(checks))
	c.solve(checks, equations)
	memory := registersPool.Get().(*registers)
	defer registersPool.Put(memory)
	for group := range slices.Chunk(checks, Width) {
		p := pass{Curve: c, registers: memory, checks: group, equations: equations[:len(group)]}
		p.load()
		p.decompress()
		p.multiplyKey()
		p.addGenerator()
		p.judge()
		equations = equations[len(group):]
	}
}

func (p *pass) multiply(out, a, b *element) { p.mulAdd(out, a, b, &p.zero) }

func (p *pass) residue(e *element, lane int) limbs { return laneOf(e, lane).modulo(p.prime) }

func (p *pass) load() {
	keyX := &p.table[0][0]
	for lane, c := range p.checks {
		x, r, e := limbsOf((*[32]byte)(c.Key[1:])), limbsOf((*[32]byte)(c.Signature[:32])), &p.equations[lane]
		x.putIn(keyX, lane)
		r.putIn(&p.r, lane)
		ordinary := c.Key[0]|1 == 3 && x.less(p.prime) && !r.less(p.lowestR) && e.generator.fits(generatorDigits, generatorWindow)
		for part := range p.keyParts {
			ordinary = ordinary && e.key[part].fits(p.keyDigits, keyWindow)
		}
		p.special[lane] = !ordinary
	}
	p.multiply(keyX, keyX, &p.toMontgomery)
	p.multiply(&p.r, &p.r, &p.toMontgomery)
}

// decompress finds the y of each key.
func (p *pass) decompress() {
	x, y := &p.table[0][0], &p.table[0][1]
	p.table[0][2] = p.one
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

func (p *pass) multiplyKey() {
	p.term = p.table[0]
	p.double(&p.term, &p.scratch)
	for i := 1; i < len(p.table); i++ {
		p.table[i] = p.table[i-1]
		p.add(&p.table[i], &p.term, &p.scratch)
	}
	top := p.keyDigits - 1
	p.pickKey(&p.sum, 0, top)
	for digit := top; digit >= 0; digit-- {
		for part := range p.keyParts {
			if digit < top || part > 0 {
				p.pickKey(&p.term, part, digit)
				p.add(&p.sum, &p.term, &p.scratch)
			}
		}
		for i := 0; i < keyWindow && digit > 0; i++ {
			p.double(&p.sum, &p.scratch)
		}
	}
}

// pickKey gives the key times one digit of a part of its multiplier.
func (p *pass) pickKey(out *point, part, digit int) {
	var negatives uint16
	for lane := range p.equations {
		index, negative := p.equations[lane].key[part].digit(digit, p.keyDigits, keyWindow)
		p.indexes[lane], negatives = index, negatives|bit(negative)<<lane
	}
	p.pick(out, &p.table, &p.indexes)
	p.negate(&out[1], negatives)
	if part == 1 {
		p.multiply(&out[0], &out[0], &p.beta)
	}
}

func (p *pass) addGenerator() {
	// Other work has pushed the table out of the processor's cache, so all its points are asked for first.
	var multiples [generatorDigits][Width]*[2]limbs
	var negatives [generatorDigits]uint16
	for digit := range p.generator {
		for lane := range p.equations {
			index, negative := p.equations[lane].generator.digit(digit, generatorDigits, generatorWindow)
			multiples[digit][lane] = &p.generator[digit][index]
			negatives[digit] |= bit(negative) << lane
			prefetch.Value(multiples[digit][lane])
		}
	}
	for digit := range p.generator {
		for lane, multiple := range multiples[digit][:len(p.equations)] {
			multiple[0].putIn(&p.term[0], lane)
			multiple[1].putIn(&p.term[1], lane)
		}
		p.negate(&p.term[1], negatives[digit])
		p.addAffine(&p.sum, &p.term, &p.scratch)
	}
}

// judge compares X with r * Z^2, which spares an inversion. Z is 0 if any step met a special point.
func (p *pass) judge() {
	x, z := &p.sum[0], &p.sum[2]
	p.multiply(&p.value, z, z)
	p.multiply(&p.value, &p.value, &p.r)
	for lane := range p.checks {
		switch verdict := &p.checks[lane].Verdict; {
		case p.special[lane] || p.residue(z, lane) == limbs{}:
			*verdict = Undecided
		case p.residue(&p.value, lane) == p.residue(x, lane):
			*verdict = Valid
		default:
			*verdict = Invalid
		}
	}
}

func bit(set bool) uint16 {
	if set {
		return 1
	}
	return 0
}
