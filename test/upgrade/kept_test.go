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
)

func TestASyncHidesTheSixthReleasesImportUnlessThatMakesUpItsTree(t *testing.T) {
	t.Parallel()
	directory, host := harness.NewDirectory(t), harness.NewLister(t)
	var failing atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		if failing.Load() && strings.HasSuffix(r.URL.Path, ".getRepo") {
			reply.WriteHeader(http.StatusInternalServerError)
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host.Name}).ServeHTTP(reply, r)
	}))
	t.Cleanup(server.Close)
	hostURL := strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	same, changed := atptest.NewAccount("same"), atptest.NewAccount("changed")
	posts := same.NewPosts(3)
	for _, a := range []*atptest.Account{same, changed} {
		directory.Publish(a.DID, a.Document(hostURL))
		a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
		host.Omit(t, a.Commit(posts...).Frame(1), a.Export(0))
		a.Now = time.Now
	}
	n := harness.NewNode(t, directory.URL)
	n.Program, n.Flags = sixth.program, []string{"--keep-records=all"}
	n.Start(t)
	harness.AwaitHealth(t, n)
	require.NoError(t, n.RequestCrawl(t.Context(), strings.TrimPrefix(hostURL, "http://")))
	awaitBackfill := func(want map[string]int) {
		harness.Await(t, func() error {
			blocks, _, err := consumer.Snapshot{Kinds: []string{"commit"}}.Plan(t.Context(), n.URL)
			got := map[string]int{}
			for _, block := range blocks {
				rows, err := consumer.FetchBlock(t.Context(), n.URL, block)
				require.NoError(t, err)
				for _, row := range rows {
					got[row.DID]++
				}
			}
			if err == nil && !maps.Equal(got, want) {
				return fmt.Errorf("a backfill has %v, and should have %v", got, want)
			}
			return err
		})
	}
	awaitBackfill(map[string]int{same.DID: 3, changed.DID: 3})

	n.Stop(t)
	n.Program, n.Flags = "", nil
	n.Start(t)
	requireUpgraded(t, n)
	failing.Store(true)
	host.Omit(t, same.Commit().Frame(1), same.Export(0))
	host.Omit(t, changed.Commit(atptest.Write{Path: posts[0].Path}).Frame(1), changed.Export(0))
	host.Host.Send(t, same.SyncFrame(1), nil)
	host.Host.Send(t, changed.SyncFrame(2), nil)
	awaitBackfill(map[string]int{same.DID: 3})
}
