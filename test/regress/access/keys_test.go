//go:build regress

package access

import (
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/harness"
)

const (
	syncAPI, archiveAPI = "/xrpc/com.atproto.sync.", "/xrpc/network.bsky.jetstream."
	keepRecords         = "DRIFTWOOD_KEEP_RECORDS=a.b.c"
)

// segment returns the name of one that has the account's records.
func (w *world) segment() string {
	var plan jetstream.Plan
	harness.Await(w.t, func() error {
		return harness.Call(w.t, w.nodes[0].URL, "", "network.bsky.jetstream.planSnapshot", map[string]any{"collections": []string{"a.b.c"}}, &plan)
	})
	return url.QueryEscape(plan.Segments[0].Name)
}

func TestEveryRouteHasTheSameAdmission(t *testing.T) {
	w := newWorld(t, 1, keepRecords, "DRIFTWOOD_LOG_LEVEL=debug")
	n := w.nodes[0]
	w.write(3)
	did, segment := "?did="+w.account.DID, w.segment()
	routes := map[string]int{
		repos + "?": 426, "/subscribe?": 426, archiveAPI + "subscribeEvents?": 426,
		archiveAPI + "planSnapshot?": 200, archiveAPI + "getBlock?blockIndex=0&segment=" + segment: 200, archiveAPI + "getSegment?name=" + segment: 200,
		syncAPI + "listHosts?": 200, syncAPI + "listRepos?": 200, syncAPI + "listReposByCollection?collection=a.b.c": 200, "/xrpc/_backfill?": 200,
		syncAPI + "getHostStatus?hostname=" + w.host.Name: 200, syncAPI + "getRepoStatus" + did: 200, syncAPI + "getLatestCommit" + did: 200, syncAPI + "getRepo" + did: 200,
	}
	repo := "?repo=" + w.account.DID + "&collection=a.b.c"
	routes["/xrpc/com.atproto.repo.listRecords"+repo] = 200
	routes["/xrpc/com.atproto.repo.getRecord"+repo+"&rkey=absent"] = 400
	routes[syncAPI+"getRecord?did=none"] = 400
	// A want of 0 is the route's own answer.
	requireAll := func(key string, want int) {
		t.Helper()
		for route, served := range routes {
			method, body := http.MethodGet, ""
			if route == archiveAPI+"planSnapshot?" {
				method, body = http.MethodPost, `{"collections":["a.b.c"]}`
			}
			if want != 0 {
				served = want
			}
			inHeader, inQuery := w.ask(n, method, route, key, body), w.ask(n, method, route+"key="+key, "", body)
			if route[len(route)-1] != '?' {
				inQuery = w.ask(n, method, route+"&key="+key, "", body)
			}
			require.Equal(t, []int{served, served}, []int{inHeader.status, inQuery.status}, "%s: %.200s", route, inQuery.body)
		}
		require.Equal(t, http.StatusOK, w.get(n, "/xrpc/_health", key).status)
	}
	requireAll("any", 0)
	key, revoked, follower := w.do("keys", "add", "acme"), w.do("keys", "add", "gone"), w.do("keys", "add", "site", "--follow")
	w.do("keys", "revoke", "gone")
	requireAll("", 0)
	requireAll("any", http.StatusUnauthorized)
	requireAll(revoked, http.StatusUnauthorized)
	requireAll(follower, http.StatusForbidden)
	w.do("plans", "set", "anonymous", "--connections", "0")
	requireAll("", http.StatusUnauthorized)
	requireAll(key, 0)
	require.NoError(t, n.RequestCrawl(t.Context(), w.host.Name))
	require.Contains(t, w.ask(n, http.MethodOptions, archiveAPI+"planSnapshot", "", "").header.Get("Access-Control-Allow-Headers"), "Authorization")
	require.Equal(t, http.StatusUnauthorized, w.get(n, "/admin/keys", key).status)

	_, err := n.Try(t, "tail", "--cursor", "0", "-n", "1")
	require.ErrorContains(t, err, "needs a key")
	n.Env = append(n.Env, "DRIFTWOOD_KEY="+key)
	require.Contains(t, w.do("tail", "--cursor", "0", "-n", "1"), w.account.DID)
	require.Contains(t, w.do("backfill", "a.b.c"), w.account.DID)

	w.do("consumers", "ban", "127.0.0.1")
	time.Sleep(time.Second)
	requireAll(key, http.StatusForbidden)
	require.NotContains(t, w.do("keys", "--json"), key)
	n.Stop(t)
	require.NotContains(t, n.Output(), key)
	require.NoError(t, filepath.WalkDir(n.Data, func(path string, _ os.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // a folder has none
		require.NotContains(t, string(content), key, path)
		return err
	}))
}

func TestARevocationClosesAKeysConnectionsOnEveryNodeWithinASecond(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 3)
	key, other := w.do("keys", "add", "acme"), w.do("keys", "add", "other")
	var streams []*stream
	for _, n := range w.nodes {
		streams = append(streams, w.subscribe(n, "key="+key))
	}
	bystander := w.subscribe(w.nodes[1], "key="+other)
	w.write(1)
	bystander.awaitHead(w.account)
	require.Len(t, listed[wire.Consumer](t, w.nodes[0], "consumers", "--search", "acme"), 3)
	began := time.Now()
	w.do("keys", "revoke", "acme")
	for _, s := range streams {
		require.Contains(t, s.awaitEnd(), "InvalidKey")
	}
	require.Less(t, time.Since(began), time.Second)
	w.write(1)
	bystander.awaitHead(w.account)
}

func TestKeysPlansAndRevocationsOutliveARestore(t *testing.T) {
	w := newWorld(t, 1)
	n, backup := w.nodes[0], filepath.Join(t.TempDir(), "backup")
	w.write(1)
	early := w.do("keys", "add", "early")
	w.do("backup", backup)
	late := w.key("late", "--connections", "5")
	w.do("keys", "revoke", "early")
	w.do("plans", "set", "anonymous", "--connections", "0")
	keys, plans := w.do("keys", "--json"), w.do("plans", "--json")
	n.Stop(t)
	require.NoError(t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
	_, err := harness.Run(t, nil, "restore", "--data", n.Data, backup)
	require.NoError(t, err)
	n.Start(t)
	harness.AwaitHealth(t, n)
	for key, want := range map[string]int{early: 401, "": 401, late: 200} {
		require.Equal(t, want, w.get(n, syncAPI+"listHosts", key).status)
	}
	require.Equal(t, []string{keys, plans}, []string{w.do("keys", "--json"), w.do("plans", "--json")})
}

func TestUsageIsWhatWasSentThoughTheLeaderDies(t *testing.T) {
	w := newWorld(t, 3, keepRecords)
	status := harness.AwaitCluster(t, w.nodes[0], func(c wire.Cluster) bool {
		return len(c.Nodes) == 3 && c.Nodes[0].Voter && c.Nodes[1].Voter && c.Nodes[2].Voter
	})
	i := slices.IndexFunc(w.nodes, func(n *harness.Node) bool { return n.ClusterAddr == status.Leader })
	w.nodes[i], w.nodes[2] = w.nodes[2], w.nodes[i]
	key := w.do("keys", "add", "acme")
	live := w.subscribe(w.nodes[0], "key="+key)
	w.write(20)
	want := wire.Usage{Key: "acme"}
	_, want.LiveBytes = live.awaitHead(w.account)
	time.Sleep(pastLive)
	_, want.ReplayBytes = w.subscribe(w.nodes[1], "cursor=0&key="+key).awaitHead(w.account)
	want.BackfillBytes = int64(len(w.get(w.nodes[1], archiveAPI+"getSegment?name="+w.segment(), key).body))
	want.QueryBytes = int64(len(w.get(w.nodes[0], syncAPI+"listRepos", key).body))
	w.awaitUsage(w.nodes[0], want)
	require.Positive(t, w.usage(w.nodes[0], "anonymous").BackfillBytes)

	w.nodes[2].Kill()
	time.Sleep(10 * time.Second)
	harness.AwaitHealth(t, w.nodes[:2]...)
	w.awaitUsage(w.nodes[0], want)
	w.nodes[2].Start(t)
	harness.AwaitHealth(t, w.nodes...)
	want.QueryBytes += int64(len(w.get(w.nodes[0], syncAPI+"listRepos", key).body))
	for _, n := range w.nodes {
		n.Stop(t)
		n.Start(t)
		harness.AwaitHealth(t, w.nodes...)
	}
	w.awaitUsage(w.nodes[1], want)
}

func TestABadPlanOrKeyIsRefusedWithItsCause(t *testing.T) {
	w := newWorld(t, 1)
	w.key("acme", "--rate", "1MB/s", "--history", "5GB/day")
	w.do("plans", "set", "acme", "--replay", "1h", "--history", "unlimited")
	before := w.do("plans")
	require.Regexp(t, `acme +1 +- +1.0 MB/s +1.0h +unlimited`, before)
	for cause, args := range map[string][]string{
		"--rate must be like 1MB/s":   {"plans", "set", "acme", "--rate", "1MB/day"},
		"--history must be like":      {"plans", "set", "acme", "--history", "1,5GB"},
		"--connections must be like":  {"plans", "set", "acme", "--connections=-1"},
		"the rate must be from 1":     {"plans", "set", "acme", "--rate", "0"},
		"only the plan anonymous":     {"plans", "set", "acme", "--total-bucket-requests", "5"},
		"some keys have the plan":     {"plans", "remove", "acme"},
		"cannot name a key":           {"keys", "add", "192.0.2.1/32"},
		"the name anonymous":          {"keys", "add", "anonymous"},
		"the key acme exists already": {"keys", "add", "acme"},
		"plan acne":                   {"keys", "add", "other", "--plan", "acne"},
		"key acne":                    {"keys", "revoke", "acne"},
	} {
		_, err := w.nodes[0].Try(t, args...)
		require.ErrorContains(t, err, cause)
	}
	require.Equal(t, before, w.do("plans"))
}
