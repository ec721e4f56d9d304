package k256

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
)

// shortfall is 2^256 minus the prime.
const shortfall = 1<<32 + 977

// sub is the library's Sub without its branch, which is guessed wrongly half of the time.
func sub(z, x, y *fp.Element) {
	d0, borrow := bits.Sub64(x[0], y[0], 0)
	d1, borrow := bits.Sub64(x[1], y[1], borrow)
	d2, borrow := bits.Sub64(x[2], y[2], borrow)
	d3, borrow := bits.Sub64(x[3], y[3], borrow)
	d0, borrow = bits.Sub64(d0, -borrow&shortfall, 0)
	d1, borrow = bits.Sub64(d1, 0, borrow)
	d2, borrow = bits.Sub64(d2, 0, borrow)
	d3, _ = bits.Sub64(d3, 0, borrow)
	z[0], z[1], z[2], z[3] = d0, d1, d2, d3
}
