package keys_test

import (
	"encoding/binary"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/sim/network/keys"
)

func TestSignaturesVerifyUnderTheirOwnKeyOnly(t *testing.T) {
	ring := keys.NewRing(7)
	rapid.Check(t, func(t *rapid.T) {
		key, content := rapid.Make[keys.Key]().Draw(t, "key"), rapid.SliceOf(rapid.Byte()).Draw(t, "content")
		public, err := atcrypto.ParsePublicMultibase(ring.Multikey(key))
		require.NoError(t, err)
		sig := ring.Sign(key, content)
		require.NoError(t, public.HashAndVerify(content, sig[:]))

		high := ring.HighS(key, sig)
		require.Error(t, public.HashAndVerify(content, high[:]))
		require.NoError(t, public.HashAndVerifyLenient(content, high[:]))

		neighbour, rotated := key, key
		neighbour.Account++
		rotated.Generation++
		for _, other := range []keys.Key{neighbour, rotated} {
			sig := ring.Sign(other, content)
			require.Error(t, public.HashAndVerify(content, sig[:]))
		}
	})
}

func BenchmarkSign(b *testing.B) {
	content := make([]byte, 120)
	b.Run("ring", func(b *testing.B) {
		ring := keys.NewRing(1)
		for i := uint32(0); b.Loop(); i++ {
			binary.BigEndian.PutUint32(content, i)
			ring.Sign(keys.Key{Account: i}, content)
		}
	})
	b.Run("library", func(b *testing.B) {
		key, err := atcrypto.GeneratePrivateKeyK256()
		require.NoError(b, err)
		for b.Loop() {
			_, err = key.HashAndSign(content)
		}
		require.NoError(b, err)
	})
}

func BenchmarkPublicKey(b *testing.B) {
	b.Run("ring", func(b *testing.B) {
		ring := keys.NewRing(1)
		for i := uint32(0); b.Loop(); i++ {
			ring.Multikey(keys.Key{Account: i})
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			key, err := atcrypto.GeneratePrivateKeyK256()
			require.NoError(b, err)
			public, err := key.PublicKey()
			require.NoError(b, err)
			public.Multibase()
		}
	})
}
