package export

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/atptest"
)

func TestRecordTellsAnAbsentPathFromAMissingNode(t *testing.T) {
	account := atptest.NewAccount("searched")
	posts := account.NewPosts(400)
	account.Commit(posts[:300]...)
	repo := newRepo(t, account.Export(0))
	for i, post := range posts {
		link, err := repo.Record([]byte(post.Path))
		require.NoError(t, err)
		if found, _ := link.CID(); i < 300 {
			require.Equal(t, cid.Sum(post.Record), found)
		} else {
			require.Nil(t, link)
		}
	}
	_, err := newRepo(t, atptest.CAR(account.Head.Commit, account.CommitBlock)).Record([]byte(posts[0].Path))
	require.ErrorIs(t, err, ErrIncomplete)
}
