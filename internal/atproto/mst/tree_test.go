package mst

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	indigo "github.com/bluesky-social/indigo/atproto/repo/mst"
	gocid "github.com/ipfs/go-cid"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/atproto/cid"
)

func TestAgreesWithIndigo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree Tree
		model := map[string]gocid.Cid{}
		keys := rapid.IntRange(0, rapid.IntRange(0, 200).Draw(t, "span"))
		for step := range rapid.IntRange(1, 300).Draw(t, "steps") {
			key := fmt.Sprint("a.b.c/", keys.Draw(t, "key"))
			var want, value cid.Link
			if held, ok := model[key]; ok {
				want = held.Bytes()
			}
			delete(model, key)
			if rapid.Bool().Draw(t, "put") {
				value = cid.Sum([]byte(strconv.Itoa(step))).Link()
				model[key], _ = gocid.Cast(value)
			}
			held, err := tree.Set([]byte(key), value)
			require.NoError(t, err)
			require.Equal(t, want, held)
			if step%20 == 0 {
				require.Equal(t, indigoRoot(t, model), tree.Root().String())
			}
			if rapid.IntRange(0, 9).Draw(t, "reload") == 0 { // since a decoded node is patched, not encoded
				require.NoError(t, tree.Load(tree.Root(), blockMap(tree.Encode())))
			}
		}
		require.Equal(t, indigoRoot(t, model), tree.Root().String())
	})
}

type blockMap map[cid.CID][]byte

func (m blockMap) Len() int { return len(m) }

func (m blockMap) Get(c *cid.CID) ([]byte, bool) { return m[*c], m[*c] != nil }

func indigoRoot(t require.TestingT, records map[string]gocid.Cid) string {
	tree, err := indigo.LoadTreeFromMap(records)
	require.NoError(t, err)
	root, err := tree.RootCID()
	require.NoError(t, err)
	return root.String()
}

func FuzzDecodeTakesOneEncodingOnly(f *testing.F) {
	var tree Tree
	for i := range 30 {
		_, err := tree.Set(fmt.Append(nil, "a.b.c/", i), EmptyRoot.Link())
		require.NoError(f, err)
	}
	for block := range maps.Values(tree.Encode()) {
		f.Add(block)
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		var decoder Decoder
		node, err := decoder.Decode(block, RootPosition)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		require.Equal(t, block, decoder.encode(nil, node.read))
		require.True(t, slices.IsSortedFunc(node.Entries, func(a, b Entry) int { return strings.Compare(string(a.Key), string(b.Key)) }))
	})
}
