package model

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestACoverHasEveryKeyOfOneThatItIncludes(t *testing.T) {
	covers := rapid.Map(rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Shard {
		of := rapid.Uint32Range(1, 6).Draw(t, "of")
		return Shard{Index: rapid.Uint32Range(0, of-1).Draw(t, "index"), Of: of}
	}), 1, 3), func(shards []Shard) Cover { return CoverOf(shards...) })
	rapid.Check(t, func(t *rapid.T) {
		wide, narrow := covers.Draw(t, "wide"), covers.Draw(t, "narrow")
		require.True(t, wide.Includes(wide))
		for key := range uint32(60) {
			require.False(t, wide.Includes(narrow) && narrow.Has(key) && !wide.Has(key), "key %d", key)
		}
	})
}

func TestAllThePartsOfADivisionAreTheWholeFeed(t *testing.T) {
	require.Empty(t, CoverOf(Shard{1, 2}, Shard{2, 3}, Shard{0, 2}))
	require.Len(t, CoverOf(Shard{1, 2}, Shard{2, 3}, Shard{0, 3}), 3)
}
