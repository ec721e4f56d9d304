package sig

import (
	"crypto/sha256"
	"hash/maphash"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedValidSignaturesCacheAKey(t *testing.T) {
	private, err := atcrypto.GeneratePrivateKeyK256()
	require.NoError(t, err)
	public, err := private.PublicKey()
	require.NoError(t, err)
	key, err := ParseDIDKey(public.DIDKey())
	require.NoError(t, err)
	signature, err := private.HashAndSign(nil)
	require.NoError(t, err)

	verifier := &Verifier{scalar: newScalarVerifier()}
	cache := verifier.scalar.caches[maphash.Comparable(verifier.scalar.seed, key)%cacheShards]
	for uses := 1; uses <= keepAfter; uses++ {
		for range 3 {
			require.ErrorIs(t, verifier.Verify(key, [32]byte{}, signature), ErrInvalid)
		}
		require.Zero(t, cache.Len())
		require.NoError(t, verifier.Verify(key, sha256.Sum256(nil), signature))
		require.Equal(t, uses == keepAfter, cache.Contains(key))
	}
}
