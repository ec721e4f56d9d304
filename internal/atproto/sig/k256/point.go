package k256

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1"
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

// These are the textbook formulas in Jacobian coordinates. The library's own trade
// a multiplication for a squaring and several additions, which is slower in this
// field, where a squaring costs the same and an addition branches.

// double sets p to 2p, scaled so that no small multiples remain.
func double(p *secp256k1.G1Jac) {
	var slope, yy, t fp.Element
	t.Square(&p.X)
	slope = t
	slope.Halve()
	slope.Add(&slope, &t)
	yy.Square(&p.Y)
	t.Mul(&p.X, &yy)
	p.Z.Mul(&p.Z, &p.Y)
	p.X.Square(&slope).Sub(&p.X, &t).Sub(&p.X, &t)
	p.Y.Sub(&t, &p.X).Mul(&p.Y, &slope).Sub(&p.Y, yy.Square(&yy))
}

// add sets p to p + q, where q is not infinity.
func add(p *secp256k1.G1Jac, q *secp256k1.G1Affine) {
	var zz, dx, dy, dx2, dx3 fp.Element
	zz.Square(&p.Z)
	dx.Mul(&q.X, &zz).Sub(&dx, &p.X)
	if p.Z.IsZero() || dx.IsZero() {
		p.AddMixed(q) // p is infinity, q or -q
		return
	}
	dy.Mul(&q.Y, &p.Z).Mul(&dy, &zz).Sub(&dy, &p.Y)
	p.Z.Mul(&p.Z, &dx)
	dx3.Mul(dx2.Square(&dx), &dx)
	dx2.Mul(&dx2, &p.X)
	p.X.Square(&dy).Sub(&p.X, &dx3).Sub(&p.X, &dx2).Sub(&p.X, &dx2)
	dx3.Mul(&dx3, &p.Y)
	p.Y.Sub(&dx2, &p.X).Mul(&p.Y, &dy).Sub(&p.Y, &dx3)
}

// addAffine sets p to p + q, given the reciprocal of q.X - p.X.
func addAffine(p, q *secp256k1.G1Affine, reciprocal *fp.Element) {
	var slope, x fp.Element
	slope.Sub(&q.Y, &p.Y).Mul(&slope, reciprocal)
	x.Square(&slope).Sub(&x, &p.X).Sub(&x, &q.X)
	p.X.Sub(&p.X, &x).Mul(&p.X, &slope)
	p.Y.Sub(&p.X, &p.Y)
	p.X = x
}
