package mst

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
)

func TestSortedKeysGiveTheRootOfTheirTree(t *testing.T) {
	for count := range 300 {
		chance := rand.New(rand.NewPCG(uint64(count), 0))
		var keys []string
		for range count {
			keys = append(keys, fmt.Sprint("a.b.c/", chance.Uint64()))
		}
		slices.Sort(keys)
		var tree Tree
		var sorted Sorted
		for _, key := range keys {
			value := cid.Sum([]byte(key)).Link()
			sorted.Add([]byte(key), value)
			_, err := tree.Set([]byte(key), value)
			require.NoError(t, err)
		}
		require.Equal(t, tree.Root(), sorted.Root(), "%d keys", count)
	}
}
