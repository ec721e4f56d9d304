package segment

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzNode(f *testing.F) {
	e := Encoder{trees: true}
	for _, ev := range madeEvents(f)[5:7] {
		e.Add(ev)
		for _, block := range e.proof {
			require.True(f, e.proofs.load(block.Data))
			f.Add(slices.Clone(block.Data))
		}
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		nonsense := treeReader{streamReader{text: block, hashes: block}, block}
		nonsense.node(new(frames), len(block))

		w, read := new(treeWriter), new(frames)
		if !w.load(block) {
			return
		}
		w.node(new(blockNumbers))
		var r treeReader
		require.NoError(t, r.openTrees(w.finishTrees(nil)))
		r.node(read, len(block))
		require.False(t, r.failed)
		require.Equal(t, block, read.data)
	})
}

func TestThePhrasesOfStoredPagesNeverChange(t *testing.T) {
	require.Equal(t, "bd9fe299c6e8b38a", fmt.Sprintf("%.8x", sha256.Sum256([]byte(phrases))))
}
