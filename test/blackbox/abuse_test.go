package blackbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

// mint adds accounts to a host.
func (w *world) mint(host *harness.Host, count int) (minted []*author) {
	for i := range count {
		a := &author{Account: atptest.NewAccount(fmt.Sprint("minted", i)), host: host}
		w.directory.Publish(a.DID, a.Document(host.URL))
		minted = append(minted, a)
	}
	w.authors = append(w.authors, minted...)
	return minted
}

func awaitCommand(t *testing.T, n *harness.Node, text string, args ...string) {
	t.Helper()
	harness.Await(t, func() error {
		output, err := n.Try(t, args...)
		if err == nil && !strings.Contains(output, text) {
			err = fmt.Errorf("%v does not say %q: %s", args, text, output)
		}
		return err
	})
}

func TestSurplusAccountsAreHeldUntilTheLimitIsLifted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, user := w.startRelay(1)[0], w.authors[0]
	n.Do(t, "hosts", "limit", "default", "--accounts=1")
	n.Do(t, "hosts", "limit", "*.example.com", "--rate=5", "--accounts=0")
	require.JSONEq(t, `[{"host":"*","repo_limit":1},{"host":"*.example.com","repo_limit":0,"per_second":5}]`, n.Do(t, "hosts", "limits", "--json"))
	w.flow(n)
	minted := w.mint(user.host, 3)
	w.post()
	w.post()
	n.AwaitCursor(t, user.host.URL, user.host.Sent().Last().Seq)
	history := harness.Subscribe(t, n.URL, 0).AwaitHead(t, user.DID, user.Head.Commit.String())
	require.Equal(t, user.host.Sent().Of(user.DID).Contents(), history.Of(user.DID).Contents())

	awaitCommand(t, n, `"newAccounts":{"hosts":[{"host":"`+user.host.Name+`","count":4}`, "hosts", "top", "--json")
	awaitCommand(t, n, user.host.Name, "hosts", "list", "--refused=over_account_limit", "--status=throttled")
	require.Contains(t, n.Do(t, "explain", minted[0].DID), "The account is held")
	require.Contains(t, n.Do(t, "cluster", "status"), "3 are held")
	n.AwaitOutput(t, "over its limit of accounts")
	require.Contains(t, n.Metrics(t), `driftwood_cluster_host_new_accounts{host="`+user.host.Name+`"} 4`)

	n.Do(t, "hosts", "limit", user.host.Name, "--accounts=0")
	history = w.heads(n)
	for _, a := range minted {
		require.Len(t, history.Of(a.DID), 1)
		require.Equal(t, harness.Sync, history.Of(a.DID).Last().Type)
	}
	restart(t, n)
	require.Contains(t, n.Do(t, "explain", user.host.Name), "the account is held", "the last refusal outlasts the host's reader and the leader")
}

func TestAHostGoesDownWithItsAccountsAndItsBacklog(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, host := w.startRelay(1)[0], w.authors[0].host
	minted := w.mint(host, 3)
	w.post()
	feed := harness.Subscribe(t, n.URL, 0)
	w.heads(n)
	_, err := n.Try(t, "hosts", "takedown", host.Name)
	require.ErrorContains(t, err, "--yes")
	require.Contains(t, n.Do(t, "hosts", "takedown", host.Name, "--yes"), "4 of its accounts")
	for _, a := range minted {
		feed.AwaitStatus(t, a.DID, "takendown")
	}
	w.post()
	require.Contains(t, n.Do(t, "hosts", "restore", host.Name), "4 of its accounts")
	awaitCommand(t, n, "is connected", "explain", host.Name)
	require.Empty(t, n.Do(t, "accounts", "takedowns"))
	w.post()
	history := w.heads(n)
	backlog := host.Sent().Of(minted[0].DID)[1]
	require.NotContains(t, history.Contents(), backlog.Content)
	require.Len(t, history.Of(minted[0].DID, harness.Sync), 1)
}

func TestAConsumerIsDisconnectedAndBannedOnEveryNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	nodes := w.startRelay(3)
	subscribe := func() (feeds []*harness.Feed) {
		for _, n := range nodes {
			feeds = append(feeds, harness.Subscribe(t, n.URL, 0))
		}
		for _, n := range nodes {
			awaitCommand(t, nodes[0], "127.0.0.1", "consumers", "--search", n.ClusterAddr)
		}
		return feeds
	}
	feeds := subscribe()
	nodes[0].Do(t, "consumers", "ban", "192.0.2.0/24")
	require.Contains(t, nodes[0].Do(t, "consumers", "disconnect", "127.0.0.1"), "disconnected 3")
	for _, feed := range feeds {
		feed.AwaitRefusal(t, "Disconnected")
	}
	feeds = subscribe()
	nodes[1].Do(t, "consumers", "ban", "127.0.0.0/8")
	for i, feed := range feeds {
		feed.AwaitRefusal(t, "ConsumerBanned")
		_, err := nodes[i].Try(t, "tail")
		require.ErrorContains(t, err, "banned")
	}
	restart(t, nodes[2])
	_, err := nodes[2].Try(t, "tail")
	require.ErrorContains(t, err, "banned")
	require.Equal(t, "127.0.0.0/8\n192.0.2.0/24\n", nodes[0].Do(t, "consumers", "bans"))
	nodes[0].Do(t, "consumers", "unban", "127.0.0.0/8")
	w.post()
	awaitCommand(t, nodes[2], "commit", "tail", "--cursor=0", "-n1")
}
