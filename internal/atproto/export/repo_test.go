package export

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/test/atptest"
)

var verifier = verify.New()

func newRepo(tb testing.TB, cars ...[]byte) *Repo {
	repo, err := Create(tb.TempDir())
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, repo.Close()) })
	for _, data := range cars {
		require.NoError(tb, add(repo, data))
	}
	return repo
}

func add(repo *Repo, data []byte) error { return repo.Add(bytes.NewReader(data)) }

func check(repo *Repo, account *atptest.Account) error {
	_, _, err := repo.Verify(account.DID, account.Key, verifier, time.Now())
	return err
}

func accountWith(records int) *atptest.Account {
	account := atptest.NewAccount("export")
	account.Commit(account.NewPosts(records)...)
	return account
}

func TestRecordedExports(t *testing.T) {
	keys, count := map[string]sig.Key{}, 0
	for _, line := range atptest.Recording(t) {
		if line.Kind == "doc" {
			keys[line.DID], _ = sig.ParseDIDKey(line.Key)
		}
		if line.Kind != "repo" {
			continue
		}
		count++
		repo := newRepo(t, atptest.SharedFile(t, "reference-pds/"+line.File))
		claimed, ok := repo.Head()
		require.True(t, ok)
		require.Equal(t, []string{line.Rev, line.Commit, line.Data}, []string{claimed.Rev.String(), claimed.Commit.String(), claimed.Root.String()})

		head, block, err := repo.Verify(line.DID, keys[line.DID], verifier, claimed.Rev.Time())
		if !line.SigValid {
			require.ErrorIs(t, err, verify.ErrSignature, line.File)
			continue
		}
		require.NoError(t, err, line.File)
		require.Equal(t, claimed, head)
		require.Equal(t, head.Commit, cid.Sum(block))
	}
	require.Equal(t, 9, count)
}

func TestEveryMissingBlockIsNoticed(t *testing.T) {
	account := accountWith(60)
	blocks := account.Blocks(0)
	for i, lost := range blocks {
		repo := newRepo(t, atptest.CAR(account.Head.Commit, slices.Delete(slices.Clone(blocks), i, i+1)...))
		require.ErrorIs(t, check(repo, account), ErrIncomplete, "block %d", i)
		require.ErrorIs(t, check(repo, account), ErrIncomplete, "block %d, second try", i)
		require.NoError(t, add(repo, atptest.CAR(account.Head.Commit, lost)))
		require.NoError(t, check(repo, account))
	}
}

// The model: an export is complete exactly when every block of its head has
// arrived, whatever came before it and whatever was proved on the way.
func TestCompleteExactlyWhenEveryBlockHasArrived(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		account := atptest.NewAccount("model")
		live := account.NewPosts(1 + random.IntN(150))
		account.Commit(live...)
		repo, err := Create(dir)
		require.NoError(t, err)
		defer repo.Close()

		arrived := map[string]bool{}
		for range 6 {
			gone := random.IntN(len(live))
			writes := append(account.NewPosts(1), atptest.Write{Path: live[gone].Path})
			account.Commit(writes...)
			live[gone] = writes[0]

			all := account.Blocks(0)
			sent := slices.DeleteFunc(slices.Clone(all), func([]byte) bool { return random.IntN(12) == 0 })
			sent = append(sent, account.CommitBlock, atptest.Record("unrelated"))
			random.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
			for _, block := range sent {
				arrived[string(block)] = true
			}
			require.NoError(t, add(repo, atptest.CAR(account.Head.Commit, sent...)))
			if slices.ContainsFunc(all, func(block []byte) bool { return !arrived[string(block)] }) {
				require.ErrorIs(t, check(repo, account), ErrIncomplete)
			} else {
				require.NoError(t, check(repo, account))
			}
		}
	})
}

func TestTopUpWalksOnlyWhatChanged(t *testing.T) {
	account := accountWith(5000)
	first := account.Head
	repo := newRepo(t, account.Export(0))
	require.NoError(t, check(repo, account))

	account.Post()
	require.NoError(t, add(repo, account.Export(first.Rev)))
	file := &scratch{dir: t.TempDir()}
	defer file.close()
	w := repo.newWalk(file)
	require.NoError(t, w.run(account.Head.Root))
	require.Zero(t, w.missingNodes+w.missingRecords)
	require.Less(t, w.visited, repo.nodes.count/4)

	require.NoError(t, add(repo, account.Export(account.Head.Rev)), "a header and no blocks")
	head, _ := repo.Head()
	require.Equal(t, account.Head, head)
	require.NoError(t, check(repo, account))
}

func TestListsThatSpillToDisk(t *testing.T) {
	const count = 12 * partitions * chunkSize / fingerprintSize
	repo := newRepo(t)
	file := &scratch{dir: t.TempDir()}
	defer file.close()
	wanted := repo.newWalk(file).wanted
	for i := range count {
		link := cid.CID{byte(i), byte(i >> 8), byte(i >> 16)}.Link()
		require.NoError(t, wanted.add(link, i))
		if i%200_000 != 7 {
			require.NoError(t, repo.present.add(link))
		}
	}
	var missing []int
	require.NoError(t, wanted.findMissing(func() error { return nil }, func(node int) { missing = append(missing, node) }))
	require.ElementsMatch(t, []int{7, 200_007, 400_007}, missing)
}

func TestBrokenStreamKeepsWhatArrived(t *testing.T) {
	account := accountWith(100)
	blocks := account.Blocks(0)
	slices.Reverse(blocks)
	half := len(atptest.CAR(account.Head.Commit, blocks[:50]...))
	whole := atptest.CAR(account.Head.Commit, blocks...)

	repo := newRepo(t)
	_, ok := repo.Head()
	require.False(t, ok)
	require.ErrorIs(t, check(repo, account), ErrIncomplete)
	require.ErrorIs(t, add(repo, whole[:half+20]), io.ErrUnexpectedEOF)
	require.ErrorIs(t, repo.Add(io.MultiReader(bytes.NewReader(whole[:half]), iotest.ErrReader(os.ErrDeadlineExceeded))), os.ErrDeadlineExceeded)
	require.ErrorIs(t, check(repo, account), ErrIncomplete)

	require.NoError(t, add(repo, atptest.CAR(account.Head.Commit, blocks[50:]...)))
	require.NoError(t, check(repo, account))
}

func TestRefusals(t *testing.T) {
	account := accountWith(50)
	export := account.Export(0)

	t.Run("the signature comes before the tree", func(t *testing.T) {
		other := account.Fork()
		other.RotateKey()
		require.ErrorIs(t, check(newRepo(t, atptest.CAR(account.Head.Commit, account.CommitBlock)), other), verify.ErrSignature)
	})
	t.Run("another account's repository", func(t *testing.T) {
		other := account.Fork()
		other.DID = "did:web:other.test"
		require.ErrorIs(t, check(newRepo(t, export), other), verify.ErrMismatch)
	})
	t.Run("a changed block", func(t *testing.T) {
		require.ErrorIs(t, add(newRepo(t), bytes.Replace(export, []byte("post 7 "), []byte("post 8 "), 1)), car.ErrHash)
	})
	t.Run("a root that is no commit", func(t *testing.T) {
		require.ErrorIs(t, add(newRepo(t), car.Single(atptest.Record("root"))), verify.ErrCommit)
	})
	t.Run("a proxy's page", func(t *testing.T) {
		page := append([]byte("<html><body>"), bytes.Repeat([]byte("Bad Gateway "), 20)...)
		require.ErrorIs(t, add(newRepo(t), page), car.ErrMalformed)
	})
	t.Run("limits", func(t *testing.T) {
		for _, lower := range []func(*limits){
			func(l *limits) { l.blocks = 40 },
			func(l *limits) { l.nodes = 3 },
			func(l *limits) { l.nodeBytes = 1000 },
		} {
			repo := newRepo(t)
			lower(&repo.limits)
			require.ErrorIs(t, add(repo, export), ErrTooLarge)
		}
	})
}

func TestCancelledVerifyProvesNothing(t *testing.T) {
	account := accountWith(50)
	repo := newRepo(t, atptest.CAR(account.Head.Commit, account.Blocks(0)[1:]...))
	goOn := repo.Yield
	repo.Yield = func() error { return context.Canceled }
	_, _, err := repo.Verify(account.DID, account.Key, verifier, time.Now())
	require.ErrorIs(t, err, context.Canceled)
	repo.Yield = goOn
	require.ErrorIs(t, check(repo, account), ErrIncomplete)
}

func TestLeavesNoFiles(t *testing.T) {
	account := accountWith(10)
	repo := newRepo(t, account.Export(0))
	require.NoError(t, check(repo, account))
	names, err := os.ReadDir(repo.dir)
	require.NoError(t, err)
	require.Empty(t, names)
}
