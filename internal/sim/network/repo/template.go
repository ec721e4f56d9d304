package repo

import (
	"math/rand/v2"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/sim/network/mst"
)

// templateEpoch is the time of a template's first record, 1 January 2024, in Unix microseconds.
const templateEpoch = 1_704_067_200_000_000

// drawCollection draws a new record's collection, with the shares of the public network.
func drawCollection(random *rand.Rand) int {
	switch draw := float64(random.IntN(2000)) / 2; {
	case draw < 715:
		return mst.Like
	case draw < 832:
		return mst.Post
	case draw < 935:
		return mst.Repost
	case draw < 979:
		return mst.Follow
	case draw < 986:
		return mst.Block
	case draw < 993:
		return mst.Status
	case draw < 999.5:
		return mst.Music
	}
	return mst.Rare
}

// NewTemplate builds a tree for repositories to start from.
func NewTemplate(seed uint64, records, recordBytes int) mst.Tree {
	byCollection := templateKeys(seed, records)
	return build(slices.Concat(byCollection...), seed, recordBytes)
}

// NewThinTemplate builds a tree whose commits look like those of a tree of so many records. It holds only about two hundred,
// so thousands of such trees fit in memory, and two commits seldom share a hash that a compressor could find.
func NewThinTemplate(seed uint64, records int) mst.Tree {
	random := rand.New(rand.NewPCG(seed, 1))
	all, allHeights := keyPool()
	keys, heights := make([]mst.Key, 0, records), make([]uint8, 0, records)
	for collection, pool := range all {
		count := len(pool) * min(records, pooledKeys) / pooledKeys
		from := random.IntN(len(pool) - count + 1)
		keys, heights = append(keys, pool[from:from+count]...), append(heights, allHeights[collection][from:from+count]...)
	}
	return build(mst.Thin(keys, heights), seed, 1)
}

const pooledKeys = 400_000

// keyPool holds keys with their heights, by collection. Each thin template takes a stretch, since hashing its own would take seconds in all.
var keyPool = sync.OnceValues(func() ([][]mst.Key, [][]uint8) {
	keys := templateKeys(0, pooledKeys)
	heights := make([][]uint8, len(keys))
	for collection := range keys {
		for _, key := range keys[collection] {
			heights[collection] = append(heights[collection], uint8(key.Height()))
		}
	}
	return keys, heights
})

// templateKeys returns the sorted keys of each collection, which span about a year, whatever their number.
func templateKeys(seed uint64, records int) [][]mst.Key {
	random := rand.New(rand.NewPCG(seed, 0))
	keys := make([][]mst.Key, len(mst.Collections))
	at, step := mst.TID(templateEpoch<<10), int64(6e13)<<10/int64(max(1, records))+1
	for range records {
		at += mst.TID(1 + random.Int64N(step))
		collection := drawCollection(random)
		keys[collection] = append(keys[collection], mst.NewKey(collection, at))
	}
	return keys
}

func build(keys []mst.Key, seed uint64, recordBytes int) mst.Tree {
	var tree mst.Tree
	for _, key := range keys {
		tree.Put(newRecord(key, GenesisRev, uint32(seed), recordBytes, Plain))
	}
	tree.Seal(GenesisRev)
	return tree
}
