package sig_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/big"
	"sync"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	voi "gitlab.com/yawning/secp256k1-voi"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/test/atptest"
)

// signed is a key and one signature of it.
type signed struct {
	public    atcrypto.PublicKey
	key       sig.Key
	message   []byte
	digest    [32]byte
	signature []byte
}

func sign(curve string, seed uint64) signed {
	message := fmt.Append(nil, seed)
	secret := sha256.Sum256(fmt.Append(nil, "secret", seed))
	var private atcrypto.PrivateKey
	if curve == "k256" {
		private = must(atcrypto.ParsePrivateBytesK256(secret[:]))
	} else {
		private = must(atcrypto.ParsePrivateBytesP256(secret[:]))
	}
	public := must(private.PublicKey())
	return signed{public, must(sig.ParseDIDKey(public.DIDKey())), message, sha256.Sum256(message), must(private.HashAndSign(message))}
}

// requireVerdict asks so often that the key is new, then prepared to be kept,
// then cached.
func requireVerdict(t require.TestingT, verifier *sig.Verifier, valid bool, key sig.Key, digest [32]byte, signature []byte) {
	for range 5 {
		require.Equal(t, valid, verifier.Verify(key, digest, signature) == nil)
	}
}

func TestSignatureVectors(t *testing.T) {
	type vector struct {
		Comment, MessageBase64, DIDDocSuite, PublicKeyDID, PublicKeyMultibase, SignatureBase64 string
		ValidSignature                                                                         bool
	}
	verifier := sig.NewVerifier()
	for _, v := range atptest.Vectors[vector](t, "crypto/signature-fixtures.json") {
		t.Run(v.Comment, func(t *testing.T) {
			key := must(sig.ParseDIDKey(v.PublicKeyDID))
			require.Equal(t, key, must(sig.ParseLegacy(v.DIDDocSuite, v.PublicKeyMultibase)))
			digest := sha256.Sum256(must(base64.RawStdEncoding.DecodeString(v.MessageBase64)))
			requireVerdict(t, verifier, v.ValidSignature, key, digest, must(base64.RawStdEncoding.DecodeString(v.SignatureBase64)))
		})
	}
}

func TestAgreesWithIndigo(t *testing.T) {
	verifier := sig.NewVerifier()
	rapid.Check(t, func(t *rapid.T) {
		s := sign(rapid.SampledFrom([]string{"k256", "p256"}).Draw(t, "curve"), rapid.Uint64().Draw(t, "seed"))
		flipped := bytes.Clone(s.signature)
		flipped[rapid.IntRange(0, 63).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		mirrored := s.key
		mirrored[1] ^= 1

		requireVerdict(t, verifier, s.public.HashAndVerify(s.message, flipped) == nil, s.key, s.digest, flipped)
		requireVerdict(t, verifier, true, s.key, s.digest, s.signature)
		requireVerdict(t, verifier, false, s.key, s.digest, flipped)
		requireVerdict(t, verifier, false, s.key, sha256.Sum256(s.digest[:]), s.signature)
		requireVerdict(t, verifier, false, mirrored, s.digest, s.signature)
	})
}

func TestEachSignatureOfAGroupIsJudgedAlone(t *testing.T) {
	verifier, cases := sig.NewVerifier(), []signed{sign("p256", 0)}
	for seed := range uint64(8) {
		cases = append(cases, sign("k256", seed))
	}
	rapid.Check(t, func(t *rapid.T) {
		var checks []sig.Check
		var valid []bool
		for _, s := range rapid.SliceOfN(rapid.SampledFrom(cases), 0, 24).Draw(t, "group") {
			c, flaw := sig.Check{Key: s.key, Digest: s.digest, Signature: bytes.Clone(s.signature), Valid: true}, rapid.IntRange(0, 7).Draw(t, "flaw")
			switch flaw {
			case 0:
				c.Digest[0]++
			case 1:
				clear(c.Signature[32:])
			case 2:
				c.Signature = nil
			}
			checks, valid = append(checks, c), append(valid, flaw > 2)
		}
		verifier.VerifyAll(checks)
		for i, c := range checks {
			require.Equal(t, valid[i], c.Valid, "signature %d", i)
		}
	})
}

func TestMalformedInput(t *testing.T) {
	verifier := sig.NewVerifier()
	zero, ones := make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)
	for _, curve := range []string{"k256", "p256"} {
		s := sign(curve, 1)
		r, low := s.signature[:32:32], s.signature[32:]
		for _, signature := range [][]byte{
			nil, s.signature[:63], append(bytes.Clone(s.signature), 0),
			append(r, zero...), append(r, ones...), append(zero, low...), append(ones, low...), make([]byte, 64),
		} {
			requireVerdict(t, verifier, false, s.key, s.digest, signature)
		}
		otherTag, otherForm := s.key, s.key
		otherTag[0], otherForm[1] = 9, 4
		for _, key := range []sig.Key{{}, {s.key[0]}, {s.key[0], 2}, otherTag, otherForm} {
			requireVerdict(t, verifier, false, key, s.digest, s.signature)
		}
	}
}

// Random signatures never have a nonce point whose x is not r itself, so these
// are made backwards: from the point, r, s and the digest to the key.
func TestK256NonceEdges(t *testing.T) {
	n, _ := new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)
	p, _ := new(big.Int).SetString("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f", 16)
	fixed := func(v *big.Int) []byte { return v.FillBytes(make([]byte, 32)) }
	scalar := func(v *big.Int) *voi.Scalar {
		return must(voi.NewScalarFromCanonicalBytes((*[32]byte)(fixed(new(big.Int).Mod(v, n)))))
	}
	at := func(x *big.Int) *voi.Point { return must(voi.NewPointFromBytes(append([]byte{2}, fixed(x)...))) }
	plus := func(v *big.Int, d int64) *big.Int { return new(big.Int).Add(v, big.NewInt(d)) }
	one, two, half := big.NewInt(1), big.NewInt(2), new(big.Int).Rsh(n, 1)

	for name, c := range map[string]struct {
		nonce        *voi.Point
		r, s, digest *big.Int
		valid        bool
	}{
		"x is r + n":           {at(plus(n, 2)), two, two, one, true},
		"r is not reduced":     {at(plus(n, 2)), plus(n, 2), two, one, false},
		"r + n wraps round p":  {at(one), plus(new(big.Int).Sub(p, n), 1), two, one, false},
		"infinity":             {voi.NewIdentityPoint(), one, two, one, false},
		"the highest low S":    {at(one), one, half, one, true},
		"the lowest high S":    {at(one), one, plus(half, 1), one, false},
		"a digest of zero":     {at(one), one, two, new(big.Int), true},
		"a digest of n + 1000": {at(one), one, two, plus(n, 1000), true},
	} {
		t.Run(name, func(t *testing.T) {
			public := voi.NewIdentityPoint().DoubleScalarMultBasepointVartime(scalar(new(big.Int).Neg(c.digest)), scalar(c.s), c.nonce)
			public.ScalarMult(scalar(new(big.Int).ModInverse(c.r, n)), public)
			key := must(sig.ParseDIDKey(must(atcrypto.ParsePublicBytesK256(public.CompressedBytes())).DIDKey()))
			requireVerdict(t, sig.NewVerifier(), c.valid, key, [32]byte(fixed(c.digest)), append(fixed(c.r), fixed(c.s)...))
		})
	}
}

func TestConcurrentUse(t *testing.T) {
	verifier, cases := sig.NewVerifier(), []signed{sign("k256", 1), sign("k256", 2), sign("p256", 3)}
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for i := range 30 {
				s := cases[i%len(cases)]
				assert.NoError(t, verifier.Verify(s.key, s.digest, s.signature))
			}
		})
	}
	group.Wait()
}
