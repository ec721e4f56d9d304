package operator_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	comatproto "github.com/bluesky-social/indigo/api/atproto"
	"github.com/bluesky-social/indigo/atproto/atclient"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// author is an account with a host of its own, which has sent one commit.
type author struct {
	*atptest.Account
	host *harness.Host
}

func newAuthor(t *testing.T, directory *harness.Directory, name string) author {
	a := author{atptest.NewAccount(name), harness.NewHost(t)}
	directory.Publish(a.DID, a.Document(a.host.URL))
	a.post(t)
	return a
}

func (a author) post(t *testing.T) {
	frame := a.Post().Frame(a.host.Sent().Last().Seq + 1)
	a.host.Send(t, frame, a.Export(0))
}

func awaitOutput(t *testing.T, n *harness.Node, text string, args ...string) {
	t.Helper()
	harness.Await(t, func() error {
		if output := n.Do(t, args...); !strings.Contains(output, text) {
			return fmt.Errorf("%v lacks %q:\n%s", args, text, output)
		}
		return nil
	})
}

func decode[T any](t *testing.T, n *harness.Node, args ...string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(n.Do(t, append(args, "--json")...)), &value))
	return value
}

func TestOperatingAClusterFromAnyNode(t *testing.T) {
	t.Parallel()
	directory := harness.NewDirectory(t)
	alice, bob := newAuthor(t, directory, "alice"), newAuthor(t, directory, "bob")
	nodes := harness.StartRelay(t, directory.URL, 3)
	n, other := nodes[0], nodes[1]
	require.Contains(t, n.Do(t, "explain", alice.host.URL), "is unknown to this relay")

	n.Do(t, "hosts", "add", alice.host.URL, bob.host.Name)
	feed := harness.Subscribe(t, nodes[2].URL, 0)
	feed.AwaitHead(t, alice.DID, alice.Head.Commit.String())
	feed.AwaitHead(t, bob.DID, bob.Head.Commit.String())
	require.Equal(t, nodes[2].ClusterAddr, decode[[]wire.Consumer](t, n, "consumers")[0].Node)
	require.Regexp(t, "commit +"+bob.DID+" +"+bob.Head.Rev.String()+" +create ", other.Do(t, "tail", "--cursor=0", "-n1", "--did", bob.DID))
	awaitOutput(t, other, "is coming through", "explain", "at://"+alice.DID+"/app.bsky.feed.post/1")
	require.Len(t, decode[wire.Cluster](t, other, "cluster", "status").Nodes, 3)
	requirePagedByIndigo(t, other, alice, bob)

	n.Do(t, "accounts", "takedown", alice.DID)
	require.Equal(t, alice.DID+"\n", other.Do(t, "accounts", "takedowns"))
	n.Do(t, "accounts", "restore", alice.DID)
	require.Empty(t, decode[[]string](t, other, "accounts", "takedowns"))

	n.Do(t, "hosts", "limit", bob.host.Name, "--rate=2.5")
	n.Do(t, "hosts", "ban", bob.host.Name)
	banned := decode[[]wire.Host](t, other, "hosts", "list", "--status=banned")
	require.Equal(t, []any{1, bob.host.Name, 2.5}, []any{len(banned), banned[0].Hostname, banned[0].RateLimit})
	bob.post(t)
	n.Do(t, "domains", "ban", bob.host.Name)
	require.Contains(t, n.Do(t, "hosts", "unban", bob.host.Name), "stays banned, since the domain")
	require.Contains(t, other.Do(t, "explain", bob.DID), "domains unban")
	n.Do(t, "domains", "unban", bob.host.Name)
	feed.AwaitHead(t, bob.DID, bob.Head.Commit.String())

	n.Do(t, "hosts", "remove", bob.host.Name)
	require.NotContains(t, other.Do(t, "hosts", "list"), bob.host.Name)
	bob.post(t)
	n.Do(t, "hosts", "add", bob.host.Name)
	feed.AwaitHead(t, bob.DID, bob.Head.Commit.String())

	newcomer := &comatproto.SyncRequestCrawl_Input{Hostname: harness.NewHost(t).Name}
	n.Do(t, "crawl", "close")
	require.Equal(t, "closed\n", other.Do(t, "crawl", "status"))
	require.ErrorContains(t, comatproto.SyncRequestCrawl(t.Context(), atclient.NewAPIClient(other.URL), newcomer), "takes no new hosts")
	n.Do(t, "crawl", "open")
	require.NoError(t, comatproto.SyncRequestCrawl(t.Context(), atclient.NewAPIClient(other.URL), newcomer))
}

func requirePagedByIndigo(t *testing.T, n *harness.Node, authors ...author) {
	want, got := map[string]string{}, map[string]string{}
	for _, a := range authors {
		want[a.DID] = a.Head.Commit.String()
	}
	for cursor := new(""); cursor != nil; {
		page, err := comatproto.SyncListRepos(t.Context(), atclient.NewAPIClient(n.URL), *cursor, 1)
		require.NoError(t, err)
		for _, repo := range page.Repos {
			got[repo.Did] += repo.Head
		}
		cursor = page.Cursor
	}
	require.Equal(t, want, got)
}

func TestImportStartsHostsAtTheirNewestEvent(t *testing.T) {
	t.Parallel()
	directory := harness.NewDirectory(t)
	alice, bob := newAuthor(t, directory, "alice"), newAuthor(t, directory, "bob")
	old, fresh := harness.StartRelay(t, directory.URL, 1)[0], harness.StartRelay(t, directory.URL, 1)[0]

	file := filepath.Join(t.TempDir(), "hosts.txt")
	require.NoError(t, os.WriteFile(file, []byte(alice.host.URL+"\r\n"+bob.host.Name), 0o600))
	old.Do(t, "hosts", "ban", bob.host.Name)
	require.Equal(t, wire.Imported{Added: 1, Skipped: 1, Invalid: []string{}}, decode[wire.Imported](t, old, "hosts", "import", file))
	_, err := fresh.Try(t, "hosts", "import", old.URL)
	require.ErrorContains(t, err, "nothing was imported yet")
	require.Equal(t, wire.Imported{Added: 1, Skipped: 1, Invalid: []string{}}, decode[wire.Imported](t, fresh, "hosts", "import", old.URL, "--yes"))
	require.Equal(t, bob.host.Name, decode[[]wire.Host](t, fresh, "hosts", "list", "--status=banned")[0].Hostname)

	awaitOutput(t, fresh, "is connected", "explain", alice.host.Name)
	alice.post(t)
	history := harness.Subscribe(t, fresh.URL, 0).AwaitHead(t, alice.DID, alice.Head.Commit.String())
	require.Len(t, history.Of(alice.DID), 1)
}

func TestMistakesSayWhatToDo(t *testing.T) {
	t.Parallel()
	n := harness.StartRelay(t, harness.NewDirectory(t).URL, 1)[0]
	for advice, args := range map[string][]string{
		"add --yes":                    {"cluster", "skip-recovery"},
		"add a node first":             {"cluster", "remove", "local"},
		"cluster status":               {"cluster", "drain", "relay7:2471"},
		"--rate, --accounts":           {"hosts", "limit", "pds.example.com"},
		"is not a DID":                 {"accounts", "takedown", "alice.example.com"},
		"--keep-records needs a value": {"serve", "--keep-records"},
		"--cursor needs a value":       {"tail", "--cursor", "--json"},
		"FutureCursor":                 {"tail", "--cursor=99"},
	} {
		_, err := n.Try(t, args...)
		require.ErrorContains(t, err, advice)
	}
	_, err := harness.Run(t, nil, "consumers", "--url", n.Listen)
	require.ErrorContains(t, err, "set DRIFTWOOD_ADMIN_PASSWORD")
	_, err = harness.Run(t, n.Env, "consumers", "--url", harness.NewHost(t).URL)
	require.ErrorContains(t, err, "check --url")
	n.Stop(t)
	_, err = n.Try(t, "consumers")
	require.ErrorContains(t, err, "start the node")
}
