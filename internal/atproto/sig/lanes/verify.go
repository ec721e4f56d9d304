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
	// Table may be one that an earlier check of the key left. Otherwise Keep asks for one to be left here.
	Table   *Table
	Keep    bool
	Verdict Verdict
}

const (
	// mostTogether checks share an inversion, and the passes that make their tables.
	mostTogether = 16 * Width
	// passesTogether make their tables side by side.
	passesTogether = 8
)

// registers is the memory for one pass.
type registers struct {
	table        [tableSize]point
	steps        [keyRows - 1]point // what turns a row from minus to plus
	sum, term    point
	scratch      scratch
	powers       [16]element
	r, yy, value element
}

// workspace is the memory for checks that are made together.
type workspace struct {
	registers [passesTogether]registers
	unkept    [mostTogether]Table
	equations [mostTogether]equation
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// pass works on up to Width checks. A lane without one computes nonsense, within the same bounds.
type pass struct {
	*Curve
	*registers
	checks  []*Check
	special [Width]bool
}

// Verify sets each check's Verdict.
func (c *Curve) Verify(checks []Check) {
	for together := range slices.Chunk(checks, mostTogether) {
		c.verify(together)
	}
}

func (c *Curve) verify(checks []Check) {
	memory := workspaces.Get().(*workspace)
	defer workspaces.Put(memory)
	all, bare := make([]*Check, 0, mostTogether), make([]*Check, 0, mostTogether)
	for i := range checks {
		check := &checks[i]
		all = append(all, check)
		if c.owns(check.Table, check.Key) {
			continue
		}
		check.Table = &memory.unkept[len(bare)]
		if check.Keep {
			check.Table = new(Table)
		}
		bare = append(bare, check)
	}
	for some := range slices.Chunk(bare, passesTogether*Width) {
		passes := make([]pass, 0, passesTogether)
		for group := range slices.Chunk(some, Width) {
			passes = append(passes, pass{Curve: c, registers: &memory.registers[len(passes)], checks: group})
		}
		c.tabulate(passes)
	}
	equations := memory.equations[:len(checks)]
	c.solve(checks, equations)
	for group := range slices.Chunk(all, Width) {
		p := pass{Curve: c, registers: &memory.registers[0], checks: group}
		var terms terms
		p.load(&terms, equations)
		p.addUp(&terms)
		p.judge()
		equations = equations[len(group):]
	}
	for _, check := range bare {
		if !check.Keep {
			check.Table = nil
		}
	}
}

func (p *pass) multiply(out, a, b *element) { p.mulAdd(out, a, b, &p.zero) }

func (p *pass) residue(e *element, lane int) limbs { return laneOf(e, lane).modulo(p.prime) }

// terms are the columns of the equations' multipliers.
type terms struct {
	generator [mostColumns]column
	key       [2][mostColumns]column
}

func (p *pass) load(t *terms, equations []equation) {
	for lane := range Width {
		i := min(lane, len(p.checks)-1) // every lane needs points to read
		c, e := p.checks[i], &equations[i]
		prefetch.Value(c.Table)
		r := limbsOf((*[32]byte)(c.Signature[:32]))
		r.putIn(&p.r, lane)
		ordinary := p.owns(c.Table, c.Key) && !r.less(p.lowestR) && generatorComb.fits(&e.generator)
		generatorComb.choose(&t.generator, lane, &e.generator, p.generator[:])
		for part := range p.keyParts {
			ordinary = ordinary && p.keyComb.fits(&e.key[part])
			p.keyComb.choose(&t.key[part], lane, &e.key[part], c.Table.multiples[:])
		}
		p.special[lane] = !ordinary
	}
	p.multiply(&p.r, &p.r, &p.toMontgomery)
}

// addUp goes down the columns of all the multipliers together, so that they share their doublings.
func (p *pass) addUp(t *terms) {
	top := p.keyComb.columns - 1
	p.fetch(&p.sum, &t.key[0][top])
	p.sum[2] = p.one
	for i := top; i >= 0; i-- {
		if i < generatorComb.columns {
			for _, multiple := range t.generator[i].points {
				prefetch.Value(multiple) // other work has pushed it out of the processor's cache
			}
		}
		if i < top {
			p.fetch(&p.term, &t.key[0][i])
			p.double(&p.sum, &p.scratch)
			p.addAffine(&p.sum, &p.term, &p.scratch)
		}
		if p.keyParts > 1 {
			p.fetch(&p.term, &t.key[1][i])
			p.multiply(&p.term[0], &p.term[0], &p.beta)
			p.addAffine(&p.sum, &p.term, &p.scratch)
		}
		if i < generatorComb.columns {
			p.fetch(&p.term, &t.generator[i])
			p.addAffine(&p.sum, &p.term, &p.scratch)
		}
	}
}

func (p *pass) fetch(out *point, c *column) {
	gather(out, &c.points)
	p.negate(&out[1], c.negatives)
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
