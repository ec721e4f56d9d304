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
	mul(&t, &p.X, &p.X)
	slope = t
	slope.Halve()
	slope.Add(&slope, &t)
	mul(&yy, &p.Y, &p.Y)
	mul(&t, &p.X, &yy)
	mul(&p.Z, &p.Z, &p.Y)
	mul(&p.X, &slope, &slope)
	sub(&p.X, &p.X, &t)
	sub(&p.X, &p.X, &t)
	mul(&yy, &yy, &yy)
	sub(&p.Y, &t, &p.X)
	mul(&p.Y, &p.Y, &slope)
	sub(&p.Y, &p.Y, &yy)
}

// add sets p to p + q, where q is not infinity.
func add(p *secp256k1.G1Jac, q *secp256k1.G1Affine) {
	var zz, dx, dy, dx2, dx3 fp.Element
	mul(&zz, &p.Z, &p.Z)
	mul(&dx, &q.X, &zz)
	sub(&dx, &dx, &p.X)
	if p.Z.IsZero() || dx.IsZero() {
		p.AddMixed(q) // p is infinity, q or -q
		return
	}
	mul(&dy, &q.Y, &p.Z)
	mul(&dy, &dy, &zz)
	sub(&dy, &dy, &p.Y)
	mul(&p.Z, &p.Z, &dx)
	mul(&dx2, &dx, &dx)
	mul(&dx3, &dx2, &dx)
	mul(&dx2, &dx2, &p.X)
	mul(&p.X, &dy, &dy)
	sub(&p.X, &p.X, &dx3)
	sub(&p.X, &p.X, &dx2)
	sub(&p.X, &p.X, &dx2)
	mul(&dx3, &dx3, &p.Y)
	sub(&p.Y, &dx2, &p.X)
	mul(&p.Y, &p.Y, &dy)
	sub(&p.Y, &p.Y, &dx3)
}

// addAffine sets p to p + q, given the reciprocal of q.X - p.X.
func addAffine(p, q *secp256k1.G1Affine, reciprocal *fp.Element) {
	var slope, x fp.Element
	sub(&slope, &q.Y, &p.Y)
	mul(&slope, &slope, reciprocal)
	mul(&x, &slope, &slope)
	sub(&x, &x, &p.X)
	sub(&x, &x, &q.X)
	sub(&p.X, &p.X, &x)
	mul(&p.X, &p.X, &slope)
	sub(&p.Y, &p.X, &p.Y)
	p.X = x
}
