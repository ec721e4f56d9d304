//go:build !purego

package k256

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fp"
	"golang.org/x/sys/cpu"
)

var hasADX = cpu.X86.HasADX && cpu.X86.HasBMI2 //nolint:unused // the assembly reads it

// mul is the library's Mul, which has no assembly for this prime and does not use its form.
//
//go:noescape
func mul(z, x, y *fp.Element)

func mulByLibrary(z, x, y *fp.Element) { z.Mul(x, y) } //nolint:unused // the assembly calls it
