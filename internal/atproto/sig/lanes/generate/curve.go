package main

import (
	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/operand"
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

// emitGather copies an affine point into the X and Y of each lane of out.
func emitGather(e *emitter) {
	e.begin("gather", "func(out "+pointType+", points *[8]*[2][5]uint64)")
	out, points := operand.Mem(e.element("out")), operand.Mem(e.element("points"))
	// A point has ten limbs, so its first eight are transposed, and then its last eight for the other two.
	for _, part := range []struct{ first, wanted int }{{0, 0}, {2*limbs - lanes, 2*lanes - 2*limbs}} {
		var rows [lanes]operand.Op
		for lane := range rows {
			address := e.GP64()
			e.MOVQ(points.Offset(8*lane), address)
			rows[lane] = e.register(limb{at: operand.Mem{Base: address, Disp: 8 * part.first}}).at
		}
		for i, column := range e.transpose(rows, part.wanted) {
			e.VMOVDQU64(column, out.Offset((part.first+part.wanted+i)*limbSize))
		}
	}
	e.end()
}

// transpose returns the columns from the wanted one on. Each step weaves two rows together.
func (e *emitter) transpose(rows [lanes]operand.Op, wanted int) []operand.Op {
	for apart := 1; apart < lanes; apart *= 2 {
		var needed [lanes]bool
		for column := wanted; column < lanes; column++ {
			needed[column%(2*apart)] = true
		}
		var woven [lanes]operand.Op
		for i := range woven {
			first, second, high := rows[i&^apart], rows[i|apart], i&apart != 0
			switch woven[i] = e.ZMM(); {
			case !needed[i%(2*apart)]:
			case apart == 1 && high:
				e.VPUNPCKHQDQ(second, first, woven[i])
			case apart == 1:
				e.VPUNPCKLQDQ(second, first, woven[i])
			case high:
				e.VSHUFI64X2(operand.U8(0xdd), second, first, woven[i])
			default:
				e.VSHUFI64X2(operand.U8(0x88), second, first, woven[i])
			}
		}
		rows = woven
	}
	return rows[wanted:]
}
