package sig

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/big"
)

type p256Key struct{ public *ecdsa.PublicKey }

func prepareP256(point *[33]byte, _ bool) (publicKey, bool) {
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), point[:])
	if x == nil {
		return nil, false
	}
	uncompressed := [65]byte{4}
	x.FillBytes(uncompressed[1:33])
	y.FillBytes(uncompressed[33:])
	public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), uncompressed[:])
	return p256Key{public}, err == nil
}

func (k p256Key) Verify(digest *[32]byte, signature *[signatureSize]byte) bool {
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
	return ecdsa.Verify(k.public, digest[:], r, s)
}
