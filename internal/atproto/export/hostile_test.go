package export

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/mst"
	"driftwood.example/driftwood/test/atptest"
)

func signedExport(account *atptest.Account, tree *atptest.Tree) []byte {
	commit := account.Sign(1, tree.Root)
	return atptest.CAR(cid.Sum(commit), append(tree.Blocks, commit)...)
}

func TestHostileTrees(t *testing.T) {
	account := atptest.NewAccount("hostile")
	for name, tree := range atptest.HostileTrees() {
		repo := newRepo(t, signedExport(account, tree))
		require.ErrorIs(t, check(repo, account), mst.ErrInvalid, name)
		require.ErrorIs(t, check(repo, account), mst.ErrInvalid, "%s, second try", name)
	}
}

func TestProvedSubtreeMustFitItsNewPlace(t *testing.T) {
	account := atptest.NewAccount("mover")
	entry := func(prefix string, height int, right *atptest.Tree) atptest.Entry {
		return atptest.Entry{Suffix: atptest.KeyAt(prefix, height), Right: right}
	}
	proved := atptest.Node(atptest.Node(nil, entry("c", 0, nil)), entry("m", 1, atptest.Node(nil, entry("x", 0, nil))))
	for name, c := range map[string]struct {
		tree *atptest.Tree
		want error
	}{
		"it fits":                   {atptest.Node(nil, entry("b", 2, proved), entry("y", 2, nil)), nil},
		"its first key is too low":  {atptest.Node(nil, entry("d", 2, proved)), mst.ErrInvalid},
		"its last key is too high":  {atptest.Node(proved, entry("w", 2, nil)), mst.ErrInvalid},
		"it is at the wrong height": {atptest.Node(proved, entry("y", 3, nil)), mst.ErrInvalid},
	} {
		repo := newRepo(t, signedExport(account, proved))
		require.NoError(t, check(repo, account))
		require.NoError(t, add(repo, signedExport(account, c.tree)))
		require.ErrorIs(t, check(repo, account), c.want, name)
	}
}
