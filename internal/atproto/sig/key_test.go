package sig_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/test/atptest"
)

type didKeyVector struct{ PrivateKeyBytesHex, PrivateKeyBytesBase58, PublicDIDKey string }

func TestDIDKeyVectors(t *testing.T) {
	check := func(private atcrypto.PrivateKey, methodType, didKey string) {
		public := must(private.PublicKey())
		key := must(sig.ParseDIDKey(didKey))
		require.Equal(t, public.Bytes(), key[1:])
		require.Equal(t, didKey, key.String())
		require.Equal(t, key, must(sig.ParseMultikey(public.Multibase())))
		require.Equal(t, key, must(sig.ParseLegacy(methodType, "z"+base58.Encode(public.UncompressedBytes()))))
	}
	for _, v := range atptest.Vectors[didKeyVector](t, "crypto/w3c_didkey_K256.json") {
		check(must(atcrypto.ParsePrivateBytesK256(must(hex.DecodeString(v.PrivateKeyBytesHex)))), "EcdsaSecp256k1VerificationKey2019", v.PublicDIDKey)
	}
	for _, v := range atptest.Vectors[didKeyVector](t, "crypto/w3c_didkey_P256.json") {
		check(must(atcrypto.ParsePrivateBytesP256(must(base58.Decode(v.PrivateKeyBytesBase58)))), "EcdsaSecp256r1VerificationKey2019", v.PublicDIDKey)
	}
}

func TestBadKeys(t *testing.T) {
	multikey := func(raw string) string { return "z" + base58.Encode([]byte(raw)) }
	zeros := strings.Repeat("\x00", 31)
	for name, text := range map[string]string{
		"empty":      "",
		"no content": "z",
		"not base58": "z0OIl",
		"ed25519":    multikey("\xed\x01\x01" + zeros),
		"bad parity": multikey("\xe7\x01\x04" + zeros + "\x01"),
		"infinity":   multikey("\x00"),
		"huge":       "z" + strings.Repeat("9", 1<<20),
	} {
		_, err := sig.ParseMultikey(text)
		require.Error(t, err, name)
		for _, methodType := range []string{"EcdsaSecp256k1VerificationKey2019", "EcdsaSecp256r1VerificationKey2019", "Other"} {
			_, err = sig.ParseLegacy(methodType, text)
			require.Error(t, err, name)
		}
	}
	require.Empty(t, sig.Key{}.String())
}

func TestKeyOffItsCurveVerifiesNothing(t *testing.T) {
	zeros, verifier := strings.Repeat("\x00", 31), sig.NewVerifier()
	for _, raw := range []string{"\xe7\x01\x02" + zeros + "\x05", "\x80\x24\x02" + zeros + "\x01"} {
		key := must(sig.ParseMultikey("z" + base58.Encode([]byte(raw))))
		for range 100 { // often enough to be cached
			// For a zero digest, r = s = x would verify if the key's x were taken on trust.
			require.Error(t, verifier.Verify(key, [32]byte{}, []byte(raw[3:]+raw[3:])))
		}
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add("zQ3shqwJEJyMBsBXCWyCBpUBMqxcon9oHB7mCvx4sSpMdLJwc")
	f.Add("zDnaembgSGUhZULN2Caob4HLJPaxBh92N7rtH21TErzqf8HQo")
	f.Add("zxdM8dSstjrpZaRUwBmDvjGXweKuEMVN95A9oJBFjkWMh")
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := sig.ParseMultikey(text); err == nil {
			require.Equal(t, "did:key:"+text, key.String())
		}
		for _, methodType := range []string{"EcdsaSecp256k1VerificationKey2019", "EcdsaSecp256r1VerificationKey2019"} {
			if key, err := sig.ParseLegacy(methodType, text); err == nil {
				require.Equal(t, key, must(sig.ParseDIDKey(key.String())))
			}
		}
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
