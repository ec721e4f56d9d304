package sig

import (
	"crypto/sha256"
	"hash/maphash"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/sig/lanes"
)

func signNothing(t *testing.T) (Key, []byte) {
	private, err := atcrypto.GeneratePrivateKeyK256()
	require.NoError(t, err)
	public, err := private.PublicKey()
	require.NoError(t, err)
	key, err := ParseDIDKey(public.DIDKey())
	require.NoError(t, err)
	signature, err := private.HashAndSign(nil)
	require.NoError(t, err)
	return key, signature
}

func TestOnlyASecondValidSignatureKeepsATable(t *testing.T) {
	key, signature := signNothing(t)
	verifier, check := NewVerifier(), &Check{Key: key}
	if len(verifier.vector) == 0 {
		t.Skip("this processor has no vector lanes")
	}
	verifier.tables.expect(check)
	kept := func() *lanes.Table { table, _ := verifier.tables.find(check); return table }
	for range 2 {
		require.ErrorIs(t, verifier.Verify(key, [32]byte{1}, signature), ErrInvalid)
		require.Nil(t, kept())
		require.NoError(t, verifier.Verify(key, sha256.Sum256(nil), signature))
	}
	table := kept()
	require.NotNil(t, table)
	require.ErrorIs(t, verifier.Verify(key, [32]byte{1}, signature), ErrInvalid)
	require.NoError(t, verifier.Verify(key, sha256.Sum256(nil), signature))
	require.Same(t, table, kept())

	// Another key whose hash collides must not be checked with that table.
	check.Key, _ = signNothing(t)
	verifier.tables.expect(check)
	verifier.tables.note(check, table)
	require.ErrorIs(t, verifier.Verify(check.Key, sha256.Sum256(nil), signature), ErrInvalid)
}

func TestOnlyRepeatedValidSignaturesCacheAKey(t *testing.T) {
	key, signature := signNothing(t)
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
