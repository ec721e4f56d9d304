package operator_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

// newIndigo answers in the shapes of the reference relay.
func newIndigo(t *testing.T, answers map[string]string) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); (password == "old") != (r.URL.Path[:6] == "/admin") {
			w.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprint(w, answers[r.URL.Path+r.URL.Query().Get("cursor")])
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestImportWithThePasswordBringsSettingsAndCursors(t *testing.T) {
	t.Parallel()
	directory := harness.NewDirectory(t)
	alice, spammer := newAuthor(t, directory, "alice"), newAuthor(t, directory, "spammer")
	alice.post(t)
	alice.post(t)
	old := newIndigo(t, map[string]string{
		"/xrpc/com.atproto.sync.listHosts":  `{"cursor":"7","hosts":[{"hostname":"` + alice.host.Name + `","seq":1,"status":"active"}]}`,
		"/xrpc/com.atproto.sync.listHosts7": `{"hosts":[]}`,
		"/admin/pds/list": `[{"Host":"` + alice.host.Name + `","Cursor":1,"RepoLimit":100,"PerSecondEventRate":{"Max":50}},` +
			`{"Host":"` + spammer.host.Name + `","Cursor":-1,"Blocked":true,"PerSecondEventRate":{"Max":-1}}]`,
		"/admin/subs/listDomainBans":    `{"banned_domains":["spam.test"]}`,
		"/admin/repo/takedowns":         `{"dids":["did:web:a.test"],"cursor":12345678}`,
		"/admin/repo/takedowns12345678": `{"dids":["did:web:b.test"]}`,
	})
	n := harness.StartRelay(t, directory.URL, 1)[0]
	n.Env = append(n.Env, "DRIFTWOOD_OLD_ADMIN_PASSWORD=wrong")
	_, err := n.Try(t, "hosts", "import", old, "--yes")
	require.ErrorContains(t, err, "refused the password")

	n.Env = append(n.Env, "DRIFTWOOD_OLD_ADMIN_PASSWORD=old")
	require.Contains(t, n.Do(t, "hosts", "import", old, "--dry-run"), "1 domains to ban, and 2 accounts to take down")
	_, err = n.Try(t, "hosts", "import", old)
	require.ErrorContains(t, err, "add --yes")
	require.Empty(t, decode[[]wire.Host](t, n, "hosts", "list"))

	n.Do(t, "hosts", "import", old, "--yes")
	history := harness.Subscribe(t, n.URL, 0).AwaitHead(t, alice.DID, alice.Head.Commit.String())
	require.Len(t, history.Of(alice.DID, harness.Commit), 2, "all after the old relay's cursor")
	require.Equal(t, "spam.test\n", n.Do(t, "domains", "list"))
	require.Equal(t, "did:web:a.test\ndid:web:b.test\n", n.Do(t, "accounts", "takedowns"))

	n.Do(t, "hosts", "limit", alice.host.Name, "--accounts=500")
	n.Do(t, "hosts", "import", old, "--yes")
	hosts := decode[[]wire.Host](t, n, "hosts", "list")
	require.Equal(t, []any{2, int64(500), 50.0, "banned"}, []any{len(hosts), hosts[0].AccountLimit, hosts[0].RateLimit, hosts[1].Status})
}

func TestIndigosLimitOfZeroAdmitsNobody(t *testing.T) {
	t.Parallel()
	directory := harness.NewDirectory(t)
	alice := newAuthor(t, directory, "alice")
	alice.post(t)
	n := harness.StartRelay(t, directory.URL, 1)[0]
	n.Env = append(n.Env, "DRIFTWOOD_OLD_ADMIN_PASSWORD=old")
	n.Do(t, "hosts", "import", "--yes", newIndigo(t, map[string]string{
		"/xrpc/com.atproto.sync.listHosts": `{"hosts":[{"hostname":"` + alice.host.Name + `"}]}`,
		"/admin/pds/list":                  `[{"Host":"` + alice.host.Name + `","Cursor":1,"RepoLimit":0,"EventsSeenSinceStartup":0}]`,
		"/admin/subs/listDomainBans":       `{}`,
		"/admin/repo/takedowns":            `{}`,
	}))
	alice.post(t)
	n.AwaitCursor(t, alice.host.URL, alice.host.Sent().Last().Seq)
	host := decode[[]wire.Host](t, n, "hosts", "list")[0]
	require.Equal(t, []int64{wire.Nobody, 1}, []int64{host.AccountLimit, host.Held})
	require.Contains(t, n.Do(t, "hosts", "limits"), "nobody")
	awaitOutput(t, n, "newer ones are held", "hosts", "list", "--status=throttled")

	n.Do(t, "hosts", "limit", alice.host.Name, "--accounts=0")
	harness.Subscribe(t, n.URL, 0).AwaitHead(t, alice.DID, alice.Head.Commit.String())
}

func TestImportWaitsForANodeThatHasJustStarted(t *testing.T) {
	t.Parallel()
	ready := sync.OnceValue(func() time.Time { return time.Now().Add(400 * time.Millisecond) })
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Now().Before(ready()) {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(w, `{"error":%q,"message":"no leader yet"}`, wire.Unavailable)
			return
		}
		fmt.Fprint(w, `{"added":1}`)
	}))
	t.Cleanup(relay.Close)
	old := newIndigo(t, map[string]string{"/xrpc/com.atproto.sync.listHosts": `{"hosts":[{"hostname":"pds.example.com"}]}`})

	output, err := harness.Run(t, []string{"DRIFTWOOD_ADMIN_PASSWORD=new"}, "hosts", "import", old, "--yes", "--url", relay.URL)
	require.NoError(t, err)
	require.Contains(t, output, "added 1 hosts")
}

func TestImportGoesOnPastAnEmptyPage(t *testing.T) {
	t.Parallel()
	const list = "/xrpc/com.atproto.sync.listHosts"
	n := harness.StartRelay(t, harness.NewDirectory(t).URL, 1)[0]
	last := harness.NewHost(t).Name
	n.Do(t, "hosts", "import", "--yes", newIndigo(t, map[string]string{list: `{"cursor":"1","hosts":[]}`, list + "1": `{"hosts":[{"hostname":"` + last + `"}]}`}))
	require.Contains(t, n.Do(t, "hosts", "list"), last)

	_, err := n.Try(t, "hosts", "import", "--yes", newIndigo(t, map[string]string{
		list: `{"cursor":"1","hosts":[]}`, list + "1": `{"cursor":"2","hosts":[]}`, list + "2": `{"cursor":"1","hosts":[]}`,
	}))
	require.ErrorContains(t, err, "empty pages")
}

func TestAPrivateRelayIsImportedWithItsPassword(t *testing.T) {
	t.Parallel()
	directory, host := harness.NewDirectory(t), harness.NewHost(t)
	old, n := harness.StartRelay(t, directory.URL, 1)[0], harness.StartRelay(t, directory.URL, 1)[0]
	old.Do(t, "hosts", "add", host.Name)
	old.Do(t, "plans", "set", "anonymous", "--connections", "0")
	_, err := n.Try(t, "hosts", "import", old.URL, "--yes")
	require.ErrorContains(t, err, "give its admin password in DRIFTWOOD_OLD_ADMIN_PASSWORD")
	n.Env = append(n.Env, "DRIFTWOOD_OLD_ADMIN_PASSWORD="+old.Password)
	n.Do(t, "hosts", "import", old.URL, "--yes")
	require.Contains(t, n.Do(t, "hosts", "list"), host.Name)
}
