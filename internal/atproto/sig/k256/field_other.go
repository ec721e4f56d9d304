//go:build !amd64 || purego

package k256

import "github.com/consensys/gnark-crypto/ecc/secp256k1/fp"

func mul(z, x, y *fp.Element) { z.Mul(x, y) }
