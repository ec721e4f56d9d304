package mst_test

import (
	"maps"
	"slices"
	"testing"

	indigo "github.com/bluesky-social/indigo/atproto/repo/mst"
	"github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/mst"
)

func indigoRoot(t *rapid.T, records map[mst.Key]dagcbor.CID) string {
	paths := map[string]cid.Cid{}
	for key, value := range records {
		paths[key.String()] = cid.MustParse(value.String())
	}
	tree, err := indigo.LoadTreeFromMap(paths)
	require.NoError(t, err)
	root, err := tree.RootCID()
	require.NoError(t, err)
	return root.String()
}

func TestTreeMatchesIndigoAndLeavesSnapshotsAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree mst.Tree
		records := map[mst.Key]dagcbor.CID{}
		tree.Seal(1)
		for rev := mst.TID(2); rev < 16; rev++ {
			before, beforeBlocks := tree, blocks(tree)
			var touched []mst.Key
			for range rapid.IntRange(1, 12).Draw(t, "ops") {
				key := mst.NewKey(rapid.IntRange(0, 3).Draw(t, "collection"), mst.TID(rapid.IntRange(0, 500).Draw(t, "key")))
				if len(records) > 0 && rapid.Bool().Draw(t, "delete") {
					key = rapid.SampledFrom(slices.Sorted(maps.Keys(records))).Draw(t, "victim")
					tree.Delete(key)
					delete(records, key)
				} else {
					records[key] = dagcbor.Sum(rev.Append(key.Append(nil)))
					tree.Put(mst.Record{Key: key, Rev: rev, CID: records[key]})
				}
				touched = append(touched, key)
			}
			require.Equal(t, indigoRoot(t, records), tree.Seal(rev).String())
			require.Equal(t, beforeBlocks, blocks(before))
			require.Len(t, slices.Collect(tree.Records(0)), len(records))

			var proof []*mst.Node
			for _, key := range touched {
				proof = tree.Prove(proof, key)
			}
			for n := range tree.Nodes(rev - 1) {
				require.True(t, slices.Contains(proof, n), "a new node is not in the proof")
			}
		}
	})
}

func blocks(tree mst.Tree) (all []byte) {
	for n := range tree.Nodes(0) {
		all = n.Append(all)
	}
	return all
}
