package sig

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"math/big"

	"gitlab.com/yawning/secp256k1-voi/secec"
)

// ErrInvalid means that a signature is malformed, is not low-S, or was not made
// with the key.
var ErrInvalid = errors.New("not a valid low-S signature of this key")

// Verifier checks signatures. It is safe for concurrent use.
type Verifier struct{}

// NewVerifier returns a Verifier.
func NewVerifier() *Verifier { return &Verifier{} }

// Verify checks a 64-byte signature of a digest.
func (v *Verifier) Verify(key Key, digest [32]byte, sig []byte) error {
	if len(sig) != 64 {
		return ErrInvalid
	}
	switch key[0] {
	case tagK256:
		public, err := secec.NewPublicKey(key[1:])
		if err == nil && public.Verify(digest[:], sig, &secec.ECDSAOptions{Encoding: secec.EncodingCompact, RejectMalleable: true}) {
			return nil
		}
	case tagP256:
		curve := elliptic.P256()
		x, y := elliptic.UnmarshalCompressed(curve, key[1:])
		r, s := new(big.Int).SetBytes(sig[:32]), new(big.Int).SetBytes(sig[32:])
		if x != nil && s.Cmp(new(big.Int).Rsh(curve.Params().N, 1)) <= 0 && ecdsa.Verify(&ecdsa.PublicKey{Curve: curve, X: x, Y: y}, digest[:], r, s) {
			return nil
		}
	}
	return ErrInvalid
}
