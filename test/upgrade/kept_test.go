//go:build upgrade

package upgrade

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/testkit"
)

// doubtful is a relay whose sixth release has imported two accounts with three posts each. Since the
// upgrade each has sent a #sync, the one of the same tree and the other behind a delete, and their exports fail.
type doubtful struct {
	*harness.Node
	failing       atomic.Bool
	same, changed string
	refused       atomic.Int64 // exports of the same tree
}

func newDoubtful(t *testing.T, kept string, others ...atptest.Write) *doubtful {
	directory, host := harness.NewDirectory(t), harness.NewLister(t)
	n := &doubtful{Node: harness.NewNode(t, directory.URL)}
	server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if n.failing.Load() && strings.HasSuffix(r.URL.Path, ".getRepo") {
			if r.FormValue("did") == n.same {
				n.refused.Add(1)
			}
			reply.WriteHeader(http.StatusInternalServerError)
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host.Name}).ServeHTTP(reply, r)
	}))
	t.Cleanup(server.Close)
	hostURL := strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	same, changed := atptest.NewAccount("same"), atptest.NewAccount("changed")
	posts := append(same.NewPosts(3), others...)
	n.same, n.changed = same.DID, changed.DID
	for _, a := range []*atptest.Account{same, changed} {
		directory.Publish(a.DID, a.Document(hostURL))
		a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
		host.Omit(t, a.Commit(posts...).Frame(1), a.Export(0))
		a.Now = time.Now
	}
	n.Program, n.Flags = sixth.program, []string{"--keep-records=" + kept}
	n.Start(t)
	harness.AwaitHealth(t, n.Node)
	require.NoError(t, n.RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))
	n.awaitPosts(t, map[string]int{n.same: 3, n.changed: 3})

	n.Stop(t)
	n.Program, n.Flags = "", nil
	n.Start(t)
	requireUpgraded(t, n.Node)
	var page struct{ Records []struct{ URI string } }
	harness.Await(t, func() error { // in the sixth release's files
		return harness.Call(t, n.URL, "", "com.atproto.repo.listRecords?collection="+postCollection+"&repo="+n.same, nil, &page)
	})
	require.Len(t, page.Records, 3)
	n.failing.Store(true)
	host.Omit(t, same.Commit().Frame(1), same.Export(0))
	host.Omit(t, changed.Commit(atptest.Write{Path: posts[0].Path}).Frame(1), changed.Export(0))
	host.Host.Send(t, same.SyncFrame(1), nil)
	host.Host.Send(t, changed.SyncFrame(2), nil)
	return n
}

const postCollection = "app.bsky.feed.post"

// posts counts those that a backfill has, by account.
func (n *doubtful) posts(t *testing.T) (map[string]int, error) {
	blocks, _, err := consumer.Snapshot{Collections: []string{postCollection}, Kinds: []string{"commit"}}.Plan(t.Context(), n.URL)
	got := map[string]int{}
	for _, block := range blocks {
		rows, err := consumer.FetchBlock(t.Context(), n.URL, block)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			got[row.DID]++
		}
	}
	return got, err
}

func (n *doubtful) awaitPosts(t *testing.T, want map[string]int) {
	t.Helper()
	harness.Await(t, func() error {
		got, err := n.posts(t)
		if err == nil && !maps.Equal(got, want) {
			return fmt.Errorf("a backfill has %v, and should have %v", got, want)
		}
		return err
	})
}

func TestASyncHidesTheSixthReleasesImportUnlessThatMakesUpItsTree(t *testing.T) {
	t.Parallel()
	n := newDoubtful(t, "all")
	n.awaitPosts(t, map[string]int{n.same: 3})
}

var unkept = atptest.Write{Path: "org.example.like/k", Record: atptest.Record("not kept")}

func TestASyncOfTheSameTreeHidesNoneOfTheSixthReleasesList(t *testing.T) {
	t.Parallel()
	n := newDoubtful(t, postCollection, unkept)
	var got map[string]int
	harness.Await(t, func() (err error) {
		const withARecall = 4
		refused := n.refused.Load()
		if got, err = n.posts(t); err == nil && (got[n.changed] > 0 || got[n.same] < 3 && refused < withARecall) {
			return fmt.Errorf("a backfill has %v, after %d exports have failed", got, refused)
		}
		return err
	})
	var hidden error
	if got[n.same] < 3 {
		hidden = fmt.Errorf("a backfill has %d of 3 records", got[n.same])
	}
	testkit.OpenBug(t, "records from 0.6", hidden)
}

func TestWhatASyncHasHiddenStaysSoThroughANewImport(t *testing.T) {
	t.Parallel()
	n := newDoubtful(t, postCollection, unkept)
	n.awaitPosts(t, map[string]int{})
	n.Stop(t)
	n.Flags = []string{"--keep-records=all"}
	n.Start(t)
	harness.Await(t, func() error {
		_, _, err := consumer.Snapshot{Kinds: []string{"commit"}}.Plan(t.Context(), n.URL)
		return err
	})
	got, err := n.posts(t)
	require.NoError(t, err)
	require.Empty(t, got)
	n.failing.Store(false)
	n.awaitPosts(t, map[string]int{n.same: 3, n.changed: 2})
}
