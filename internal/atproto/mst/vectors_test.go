package mst_test

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/test/atptest"
)

func load(t *testing.T, root cid.CID, blocks [][]byte) (*mst.Tree, error) {
	var (
		archive car.Archive
		tree    mst.Tree
	)
	require.NoError(t, atptest.Load(&archive, atptest.CAR(root, blocks...)))
	return &tree, tree.Load(root, &archive)
}

func setAll(t *testing.T, tree *mst.Tree, keys []string, value cid.Link) {
	for _, key := range keys {
		_, err := tree.Set([]byte(key), value)
		require.NoError(t, err)
	}
}

func TestKeyVectors(t *testing.T) {
	type vector struct {
		Key, Left, Right string
		Height, Len      int
	}
	for _, v := range atptest.Vectors[vector](t, "mst/key_heights.json") {
		require.Equal(t, v.Height, mst.KeyHeight([]byte(v.Key)), v.Key)
	}
	for key := range strings.FieldsSeq(string(atptest.SharedFile(t, "interop/mst/example_keys.txt"))) {
		require.Equal(t, key[1:2], strconv.Itoa(mst.KeyHeight([]byte(key))), key)
	}
	for _, v := range atptest.Vectors[vector](t, "mst/common_prefix.json") {
		require.Equal(t, v.Len, mst.SharedPrefix([]byte(v.Left), []byte(v.Right)))
	}
	require.Equal(t, "bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm", mst.EmptyRoot.String())
}

func TestCommitProofVectors(t *testing.T) {
	type vector struct {
		Comment, LeafValue, RootBeforeCommit, RootAfterCommit string
		Keys, Adds, Dels, BlocksInProof                       []string
	}
	for _, v := range atptest.Vectors[vector](t, "firehose/commit-proof-fixtures.json") {
		t.Run(v.Comment, func(t *testing.T) {
			leaf, err := cid.Parse(v.LeafValue)
			require.NoError(t, err)
			var whole mst.Tree
			setAll(t, &whole, v.Keys, leaf.Link())
			require.Equal(t, v.RootBeforeCommit, whole.Root().String())
			setAll(t, &whole, v.Adds, leaf.Link())
			setAll(t, &whole, v.Dels, nil)
			require.Equal(t, v.RootAfterCommit, whole.Root().String())

			proof := whole.Encode()
			maps.DeleteFunc(proof, func(c cid.CID, _ []byte) bool { return !slices.Contains(v.BlocksInProof, c.String()) })
			partial, err := load(t, whole.Root(), slices.Collect(maps.Values(proof)))
			require.NoError(t, err)
			setAll(t, partial, v.Dels, leaf.Link())
			setAll(t, partial, v.Adds, nil)
			require.Equal(t, v.RootBeforeCommit, partial.Root().String())
		})
	}
}

func TestHostileTrees(t *testing.T) {
	for name, hostile := range atptest.HostileTrees() {
		_, err := load(t, hostile.Root, hostile.Blocks)
		require.ErrorIs(t, err, mst.ErrInvalid, name)
	}
	widest := atptest.Node(nil, atptest.Row(mst.MaxEntries, 0, nil)...)
	_, err := load(t, widest.Root, widest.Blocks)
	require.NoError(t, err)
}

func TestEmptyLevelLinkedManyTimes(t *testing.T) {
	overAbsent := atptest.Node(&atptest.Tree{Root: cid.Sum(nil)})
	hostile := atptest.Node(nil, atptest.Row(100, 2, overAbsent)...)
	_, err := load(t, hostile.Root, hostile.Blocks)
	require.ErrorContains(t, err, "linked twice")
}

func TestEditsNeverGuessAtAnAbsentNode(t *testing.T) {
	absent := &atptest.Tree{Root: cid.Sum(nil)}
	middle := atptest.KeyAt("m", 1)
	parent := atptest.Node(absent, atptest.Entry{Suffix: middle, Right: absent})
	for name, c := range map[string]struct {
		tree  *atptest.Tree
		key   string
		value cid.Link
	}{
		"descend":        {parent, atptest.KeyAt("a", 0), nil},
		"split":          {parent, atptest.KeyAt("a", 1), mst.EmptyRoot.Link()},
		"merge":          {parent, middle, nil},
		"an absent root": {absent, middle, nil},
	} {
		tree, err := load(t, c.tree.Root, c.tree.Blocks)
		require.NoError(t, err)
		_, err = tree.Set([]byte(c.key), c.value)
		require.ErrorIs(t, err, mst.ErrMissingNode, name)
	}
}
