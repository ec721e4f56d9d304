package main

import (
	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/operand"
)

const (
	tableSize = 16
	pointSize = 3 * elementSize
)

// curve is y^2 = x^3 + ax + b, where a is 0 or -3.
//
// Points are Jacobian: (X, Y, Z) is (X/Z^2, Y/Z^3). The formulas know no special
// case. Adding equal or opposite points gives Z = 0, and since each new Z is a
// multiple of the old ones, it stays 0 for the caller to find at the end.
type curve struct {
	name          string
	prime         [limbs]int64
	aIsMinusThree bool
}

var curves = []curve{
	{name: "k256", prime: [limbs]int64{-(1<<32 + 977), 0, 0, 0, 1 << 48}},
	{name: "p256", prime: [limbs]int64{-1, 1 << 44, 0, 1 << 36, 1<<48 - 1<<16}, aIsMinusThree: true},
}

func (e *emitter) begin(name, signature string) {
	e.Function(name)
	e.Attributes(attr.NOSPLIT)
	e.Pragma("noescape")
	e.SignatureExpr(signature)
}

func (e *emitter) end() {
	e.VZEROUPPER()
	e.RET()
}

// elements returns the elements that a parameter points to.
func (e *emitter) elements(parameter string, count int) (all []element) {
	base := operand.Mem{Base: e.Load(e.Param(parameter), e.GP64())}
	for i := range count {
		all = append(all, element(base.Offset(i*elementSize)))
	}
	return all
}

func (e *emitter) element(parameter string) element { return e.elements(parameter, 1)[0] }

// The parameters' types, which package lanes has names for.
const (
	elementType = "*[5][8]uint64"
	pointType   = "*[3][5][8]uint64"
	scratchType = "*[10][5][8]uint64"
)

func (c curve) emit(e *emitter) {
	f := field{e, c.prime}

	e.begin(c.name+"MulAdd", "func(out, a, b, c "+elementType+")")
	f.write(e.element("out"), f.sum(f.product(e.element("a"), e.element("b")), e.element("c").read()))
	e.end()

	e.begin(c.name+"Square", "func(a "+elementType+")")
	a := e.element("a")
	f.write(a, f.product(a, a))
	e.end()

	e.begin(c.name+"Negate", "func(a "+elementType+", lanes uint16)")
	a, mask := e.element("a"), e.K()
	e.KMOVW(e.Load(e.Param("lanes"), e.GP32()), mask)
	f.write(a, f.negated(a.read()), mask)
	e.end()

	e.begin(c.name+"Double", "func(p "+pointType+", scratch "+scratchType+")")
	c.double(f, e.elements("p", 3), e.elements("scratch", 10))
	e.end()

	for _, name := range []string{"Add", "AddAffine"} {
		e.begin(c.name+name, "func(p, q "+pointType+", scratch "+scratchType+")")
		add(f, e.elements("p", 3), e.elements("q", 3), e.elements("scratch", 10), name == "AddAffine")
		e.end()
	}
}

// double doubles p. Steps that do not depend on each other stand side by side, so that they overlap.
func (c curve) double(f field, p, scratch []element) {
	x, y, z := p[0], p[1], p[2]
	yy, m, s, y4, u, v := scratch[0], scratch[1], scratch[2], scratch[3], scratch[4], scratch[5]
	if c.aIsMinusThree {
		f.write(u, f.product(z, z))
		f.write(yy, f.product(y, y))
		f.write(v, f.sum(x.read(), u.read()))
		f.write(u, f.difference(x.read(), u.read()))
		f.write(m, f.tripled(f.product(u, v)))
	} else {
		f.write(yy, f.product(y, y))
		f.write(m, f.tripled(f.product(x, x)))
	}
	f.write(s, f.doubled(f.product(x, yy), 2))
	f.write(y4, f.product(yy, yy))
	f.write(x, f.difference(f.product(m, m), f.doubled(s.read(), 1)))
	f.write(z, f.doubled(f.product(y, z), 1))
	f.write(u, f.difference(s.read(), x.read()))
	f.write(y, f.difference(f.product(m, u), f.doubled(y4.read(), 3)))
}

// add adds q to p. If q is affine, its Z is taken to be 1.
func add(f field, p, q, scratch []element, affine bool) {
	x, y, z := p[0], p[1], p[2]
	zz, zzz, h, r, hh, hhh, v, w := scratch[0], scratch[1], scratch[2], scratch[3], scratch[4], scratch[5], scratch[6], scratch[7]
	f.write(zz, f.product(z, z))
	if affine {
		f.write(zzz, f.product(z, zz))
	} else {
		// Scaling p by q's Z leaves the same point, and the same steps as for an affine q.
		qzz, qzzz := scratch[8], scratch[9]
		f.write(qzz, f.product(q[2], q[2]))
		f.write(zzz, f.product(z, zz))
		f.write(qzzz, f.product(q[2], qzz))
		f.write(x, f.product(x, qzz))
		f.write(y, f.product(y, qzzz))
		f.write(z, f.product(z, q[2]))
	}
	f.write(h, f.difference(f.product(q[0], zz), x.read()))
	f.write(r, f.difference(f.product(q[1], zzz), y.read()))
	f.write(hh, f.product(h, h))
	f.write(z, f.product(z, h))
	f.write(hhh, f.product(h, hh))
	f.write(v, f.product(x, hh))
	f.write(w, f.product(y, hhh))
	f.write(x, f.difference(f.difference(f.product(r, r), hhh.read()), f.doubled(v.read(), 1)))
	f.write(v, f.difference(v.read(), x.read()))
	f.write(y, f.difference(f.product(r, v), w.read()))
}

// emitPick copies into each lane of out that lane of the table's entry at its index.
func emitPick(e *emitter) {
	e.begin("pick", "func(out "+pointType+", table *[16][3][5][8]uint64, indexes *[8]uint64)")
	out, entry := operand.Mem(e.element("out")), operand.Mem(e.element("table"))
	indexes, remaining, chosen := e.register(limb{at: operand.Mem(e.element("indexes"))}).at, e.GP64(), e.K()
	var picked [pointSize / limbSize]operand.Op
	for i := range picked {
		picked[i] = e.zero().at
	}
	e.MOVQ(operand.U32(tableSize), remaining)
	e.Label("next")
	e.VPTESTNMQ(indexes, indexes, chosen)
	for i, register := range picked {
		e.VMOVDQU64(entry.Offset(i*limbSize), chosen, register)
	}
	e.VPSUBQ(e.constant(1).at, indexes, indexes)
	e.ADDQ(operand.U32(pointSize), entry.Base)
	e.DECQ(remaining)
	e.JNZ(operand.LabelRef("next"))
	for i, register := range picked {
		e.VMOVDQU64(register, out.Offset(i*limbSize))
	}
	e.end()
}
