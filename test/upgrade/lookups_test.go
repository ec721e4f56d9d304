//go:build upgrade

package upgrade

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// The last release had no lookups, so its files have no index.
func TestLookupsGiveWhatTheSeventhReleaseKept(t *testing.T) {
	t.Parallel()
	directory, host := harness.NewDirectory(t), harness.NewLister(t)
	writer, banned := atptest.NewAccount("writer"), atptest.NewAccount("banned")
	post := func(key string) atptest.Write {
		return atptest.Write{Path: postCollection + "/" + key, Record: atptest.Record(key)}
	}
	for _, a := range []*atptest.Account{writer, banned} {
		directory.Publish(a.DID, a.Document(host.URL))
		a.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
		host.Omit(t, a.Commit(post("a"), post("b"), post("c")).Frame(1), a.Export(0))
		a.Now = time.Now
	}
	n := &doubtful{Node: harness.NewNode(t, directory.URL)}
	n.Program, n.Flags = seventh.program, []string{"--keep-records=all"}
	n.Start(t)
	harness.AwaitHealth(t, n.Node)
	require.NoError(t, n.RequestCrawl(t.Context(), host.Name))
	n.awaitPosts(t, map[string]int{writer.DID: 3, banned.DID: 3})
	host.Send(t, writer.Commit(atptest.Write{Path: post("a").Path}, post("d"), post("e")).Frame(1), writer.Export(0))
	n.Do(t, "accounts", "takedown", banned.DID)
	n.awaitPosts(t, map[string]int{writer.DID: 5}) // four records, and the delete

	restartAs(t, n.Node, "")
	feed := harness.Follow(t, n.URL, 0)
	host.Send(t, writer.Commit(atptest.Write{Path: post("b").Path}, atptest.Write{Path: post("d").Path}, post("f")).Frame(2), writer.Export(0))
	feed.AwaitHead(t, writer.DID, writer.Head.Commit.String())
	var page struct{ Records []struct{ URI string } }
	list := func(a *atptest.Account) error {
		return harness.Call(t, n.URL, "", fmt.Sprint("com.atproto.repo.listRecords?repo=", a.DID, "&collection=", postCollection), nil, &page)
	}
	harness.Await(t, func() error { return list(writer) })
	var keys []string
	for _, r := range page.Records {
		keys = append(keys, path.Base(r.URI))
	}
	require.Equal(t, []string{"f", "e", "c"}, keys)
	require.ErrorContains(t, list(banned), "RepoTakendown")
}
