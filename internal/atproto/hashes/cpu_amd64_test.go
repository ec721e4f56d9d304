//go:build !purego

package hashes

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryLengthInPairsAgreesWithTheLibrary(t *testing.T) {
	defer func(had bool) { hasLanes = had }(hasLanes)
	hasLanes = false
	data, batch := make([]byte, 10_000), NewBatch()
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var want []Sum
	for i := range 3 * 2200 {
		batch.Add(data[i:][:i/3])
		want = append(want, sha256.Sum256(data[i:][:i/3]))
	}
	require.Equal(t, want, batch.Run())
}
