package export

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/test/atptest"
)

func keeping(t *testing.T, hasRoom bool, account *atptest.Account, cars ...[]byte) *Repo {
	repo := newRepo(t)
	repo.Keep(func() bool { return hasRoom })
	for _, data := range cars {
		_ = add(repo, data) // one may be cut short
	}
	require.NoError(t, check(repo, account))
	return repo
}

func listed(t *testing.T, repo *Repo) (writes []atptest.Write) {
	list, err := repo.List()
	require.NoError(t, err)
	defer list.Close()
	for {
		row, err := list.Next()
		if errors.Is(err, io.EOF) {
			return writes
		}
		require.NoError(t, err)
		require.Equal(t, cid.Sum(row.Record).Link(), row.Link)
		writes = append(writes, atptest.Write{Path: row.Path, Record: row.Record})
	}
}

func TestAListHasEveryRecordInOrder(t *testing.T) {
	account := atptest.NewAccount("list")
	writes := append(account.NewPosts(30_000),
		atptest.Write{Path: "a.b.c/large", Record: atptest.Record(strings.Repeat("x", 2*car.MaxHeldSize))},
		atptest.Write{Path: "a.b.c/same", Record: atptest.Record("twice")}, atptest.Write{Path: "z.b.c/same", Record: atptest.Record("twice")})
	account.Commit(append(writes, atptest.Write{Path: "no-collection/key", Record: atptest.Record("left out")})...)
	slices.SortFunc(writes, func(a, b atptest.Write) int { return strings.Compare(a.Path, b.Path) })
	whole := account.Export(0)
	cut := whole[:strings.Index(string(whole), "xxxxxxxx")+car.MaxHeldSize]
	assert.True(t, assert.ObjectsAreEqual(writes, listed(t, keeping(t, true, account, cut, whole))))
}

func TestAnEmptyRepositoryHasAnEmptyList(t *testing.T) {
	account := accountWith(0)
	assert.Empty(t, listed(t, keeping(t, true, account, account.Export(0))))
}

func TestOnlyAVerifiedExportIsListed(t *testing.T) {
	account := accountWith(3)
	repo := keeping(t, true, account, account.Export(0))
	account.Post()
	require.NoError(t, add(repo, account.Export(0)))
	_, err := repo.List()
	assert.ErrorContains(t, err, "not verified")
}

func TestAnExportVerifiesThoughItsRecordsFindNoRoom(t *testing.T) {
	account := accountWith(20_000)
	_, err := keeping(t, false, account, account.Export(0)).List()
	assert.ErrorIs(t, err, ErrNoRoom)
}

func TestARecordCountsForEachPathThatHasIt(t *testing.T) {
	account, record := atptest.NewAccount("list"), atptest.Record(strings.Repeat("x", 1000))
	var writes []atptest.Write
	for i := range 100 {
		writes = append(writes, atptest.Write{Path: fmt.Sprint("a.b.c/", i), Record: record})
	}
	account.Commit(writes...)
	repo := keeping(t, true, account, account.Export(0))
	repo.limits.listedBytes = 99 * int64(len(record))
	_, err := repo.List()
	assert.ErrorIs(t, err, ErrTooLarge)
}

func TestADamagedRecordIsNotListed(t *testing.T) {
	account := accountWith(1)
	list, err := keeping(t, true, account, account.Export(0)).List()
	require.NoError(t, err)
	defer list.Close()
	err = list.data.overwrite(make([]byte, list.data.size), 0)
	require.NoError(t, err)
	_, err = list.Next()
	assert.ErrorContains(t, err, "damaged")
}

func TestAListThatWaitsHoldsNoLargeRecord(t *testing.T) {
	account := atptest.NewAccount("large")
	account.Commit(atptest.Write{Path: "a.b.c/large", Record: atptest.Record(strings.Repeat("x", 1<<20))})
	list, err := keeping(t, true, account, account.Export(0)).List()
	require.NoError(t, err)
	defer list.Close()
	_, err = list.Next()
	require.NoError(t, err)
	require.Less(t, cap(list.lent), 1<<17)
}
