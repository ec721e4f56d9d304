//go:build regress

package followers

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/test/harness"
)

const listRepos = "/xrpc/com.atproto.sync.listRepos"

func (w *world) addKey(args ...string) string {
	return regexp.MustCompile(`dwk_\w+`).FindString(w.origin.Do(w.t, append([]string{"keys", "add"}, args...)...))
}

func TestAFollowerIsNoWayRoundAPrivateRelay(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.follow(w.origin, "first"), "second")
	stranger := w.tap(f, whole, "")
	w.origin.Do(t, "plans", "set", "one", "--connections", "1")
	key := w.addKey("acme", "--plan", "one")
	w.origin.Do(t, "plans", "set", "anonymous", "--connections", "0")
	time.Sleep(time.Second)
	_, ended := stranger.now()
	require.Error(t, ended)
	for _, path := range []string{whole, records, recordsV2, listRepos, "/xrpc/network.bsky.jetstream.getBlock", follow.Prefix + listRepos} {
		requireAnswer(t, f.URL+path, http.StatusUnauthorized, "")
		requireAnswer(t, f.URL+path+"?key=dwk_wrong", http.StatusUnauthorized, "")
	}
	requireAnswer(t, f.URL+listRepos+"?key="+key, http.StatusOK, "repos")
	for _, path := range []string{"/xrpc/_follow%2F1%2Fgrants", "/xrpc/x%2F..%2F..%2Fgrants", "/xrpc/%2E%2E"} {
		status, body := call(t, http.MethodPost, f.URL+path, key, codec.Marshal(control.None{}))
		require.NotEqual(t, http.StatusOK, status, body)
	}
	customer := w.tap(f, whole, "key=%s", key)
	requireAnswer(t, f.URL+whole+"?key="+key, http.StatusTooManyRequests, "")
	w.write(w.alice, "test.often.post", "for the customer", 0)
	customer.await("for the customer")
	w.origin.Do(t, "keys", "revoke", "acme")
	time.Sleep(time.Second)
	_, ended = customer.now()
	require.Error(t, ended)
	require.NotContains(t, f.Output()+w.origin.Output(), key)
}

func TestBansAndDailyQuotasHoldOnAFollower(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.origin, "partner", "--trusted-proxies", "127.0.0.1/32")
	w.post(50)
	w.origin.Do(t, "plans", "set", "small", "--history", "1KB")
	key := w.addKey("acme", "--plan", "small")
	w.origin.Do(t, "consumers", "ban", "192.0.2.7")
	time.Sleep(time.Minute)
	for _, path := range []string{whole, listRepos} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.URL+path, nil)
		require.NoError(t, err)
		request.Header.Set("X-Forwarded-For", "192.0.2.7")
		answer, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, http.StatusForbidden, answer.StatusCode)
	}
	for range 10 {
		get(t, f.URL+listRepos+"?key="+key)
	}
	requireAnswer(t, f.URL+listRepos+"?key="+key, http.StatusTooManyRequests, "QuotaExceeded")
	time.Sleep(10 * time.Second)
	w.origin.Kill() // the follower starts over, and keeps its book
	w.origin.Start(t)
	f.AwaitOutput(t, "seq has jumped")
	harness.AwaitHealth(t, f)
	requireAnswer(t, f.URL+listRepos+"?key="+key, http.StatusTooManyRequests, "QuotaExceeded")
}

func TestOneAddressCannotTakeAllTheRequestsThatAFollowerPassesOn(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.origin, "partner", "--trusted-proxies", "127.0.0.1/32")
	for range 200 {
		conn, err := net.Dial("tcp", f.Listen)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, "POST /xrpc/network.bsky.jetstream.planSnapshot HTTP/1.1\r\nHost: x\r\nX-Forwarded-For: 203.0.113.9\r\nContent-Length: 100\r\n\r\n{")
		require.NoError(t, err)
	}
	time.Sleep(time.Second)
	requireAnswer(t, f.URL+listRepos, http.StatusOK, "repos")
}

func TestAFollowerWithAFastClockDoesNotTakeLiveEventsForHistory(t *testing.T) {
	w := newWorld(t, 1)
	w.post(1)
	w.origin.Do(t, "plans", "set", "anonymous", "--history", "0")
	f := harness.NewFollower(t, w.origin)
	f.Machine(t).SetClock(time.Hour)
	f.GetKey(t, w.origin, "partner")
	f.Start(t)
	harness.AwaitHealth(t, f)
	live := w.tap(f, records, "")
	for _, text := range []string{"the first", "the second"} {
		w.write(w.alice, "test.often.post", text, 0)
		live.await(text)
	}
}

func TestAFollowersKeyAllowsFollowingAndNothingElse(t *testing.T) {
	w := newWorld(t, 1)
	follower, consumer := w.addKey("partner", "--follow"), w.addKey("acme")
	w.origin.Do(t, "tokens", "add", "olivia", "--role", "admin")
	for _, n := range []*harness.Node{w.origin, w.follow(w.origin, "first")} {
		_, grants := call(t, http.MethodPost, n.URL+follow.Prefix+"/grants", follower, codec.Marshal(control.None{}))
		require.Contains(t, grants, "acme")
		require.NotContains(t, grants, "olivia")
		require.NotContains(t, grants, consumer)
		status := func(method, path, key string, request any) int {
			status, _ := call(t, method, n.URL+path, key, codec.Marshal(request))
			return status
		}
		for _, name := range []string{"word", "live", "events", "seek", "redactions", "quiet", "grants", listRepos[1:]} {
			require.Equal(t, http.StatusUnauthorized, status(http.MethodPost, follow.Prefix+"/"+name, "", 0), name)
			require.Equal(t, http.StatusForbidden, status(http.MethodPost, follow.Prefix+"/"+name, consumer, 0), name)
		}
		for _, path := range []string{
			whole, records, listRepos, "/admin/cluster", "/admin/backup", follow.Prefix + whole, follow.Prefix + "/admin/backup", follow.Prefix + "/sequencer.Beat",
		} {
			require.GreaterOrEqual(t, status(http.MethodGet, path, follower, 0), 400, path)
			require.NotEqual(t, http.StatusUpgradeRequired, status(http.MethodGet, path, follower, 0), path)
		}
		require.Equal(t, http.StatusNotFound, status(http.MethodPost, follow.Prefix+"/xrpc/com.atproto.sync.requestCrawl", follower, 0))
		for name, request := range map[string]any{
			"word": follow.Report{}, "events": follow.Span{After: 5, Last: 2}, "seek": "text", "live": 1,
		} {
			require.Equal(t, http.StatusBadRequest, status(http.MethodPost, follow.Prefix+"/"+name, follower, request), name)
		}
		require.Equal(t, http.StatusBadRequest, status(http.MethodPost, follow.Prefix+"/events", follower, follow.Span{Last: 2, Selection: model.Selection{Cover: model.Cover{{Index: 3, Of: 2}}}}))
		require.Equal(t, http.StatusBadRequest, status(http.MethodPost, follow.Prefix+"/word", follower, follow.Report{Followers: []control.Follower{{}, {Keys: []string{"\x1b[2J"}}}}))
		require.Equal(t, http.StatusServiceUnavailable, status(http.MethodPost, follow.Prefix+"/live", follower, follow.Span{History: model.History{ID: 7}}))
		requireAnswer(t, n.URL+follow.Root+"2/word", http.StatusBadRequest, follow.UnsupportedVersion)
	}
}

func TestARevokedFollowerAndThoseBehindItStopServing(t *testing.T) {
	w := newWorld(t, 1)
	first := w.follow(w.origin, "first")
	second := w.follow(first, "second")
	taps := []*tap{w.tap(first, whole, ""), w.tap(second, whole, "")}
	w.origin.Do(t, "keys", "revoke", "first")
	time.Sleep(time.Second)
	_, ended := taps[0].now()
	require.Error(t, ended)
	requireAnswer(t, first.URL+whole+"?cursor=0", http.StatusServiceUnavailable, "")
	requireAnswer(t, first.URL+"/xrpc/_health", http.StatusServiceUnavailable, "401")
	w.post(1)
	require.Empty(t, events(taps[1].await("FeedHalted")))
}

func TestAFollowersPlanBoundsItsHistoryAndSparesItsLiveFeed(t *testing.T) {
	w := newWorld(t, 1)
	for range 2000 {
		w.write(w.alice, "test.often.post", "", 2000)
	}
	head := w.sequenced().Last().Seq
	w.origin.Do(t, "plans", "set", "small", "--history", "1MB")
	f := harness.NewFollower(t, w.origin)
	require.NoError(t, os.WriteFile(f.KeyFile(), []byte(w.addKey("partner", "--follow", "--plan", "small")), 0o600))
	f.Start(t)
	harness.AwaitHealth(t, f)
	live := w.tap(f, whole, "cursor=%d", head)
	messages, ended := w.tap(f, whole, "cursor=0").awaitEnd()
	require.ErrorContains(t, ended, "1011")
	require.Less(t, len(messages), 1500)
	requireAnswer(t, f.URL+listRepos, http.StatusTooManyRequests, "QuotaExceeded")
	w.post(2)
	require.Len(t, live.settled(), 4)
	require.NoError(t, f.Health(t.Context()))
}

func TestAFollowerRefusesWrongFlagsKeysAndFolders(t *testing.T) {
	w := newWorld(t, 1)
	f := harness.NewFollower(t, w.origin)
	refuses := func(text string, extra ...string) {
		t.Helper()
		_, err := harness.Run(t, nil, f.ServeArgs(extra...)...)
		require.ErrorContains(t, err, text)
	}
	for key, text := range map[string]string{"": "must hold only a key", "dwk_wrong": "keys add NAME --follow", w.addKey("acme"): "keys add NAME --follow"} {
		require.NoError(t, os.WriteFile(f.KeyFile(), []byte(key), 0o600))
		refuses(text)
	}
	f.GetKey(t, w.origin, "partner")
	refuses("--retention is not for a follower", "--retention", "1h")
	refuses("with no path", "--follow", w.origin.URL+whole)
	refuses("public port of a driftwood edge", "--follow", w.host.URL)
	w.origin.Stop(t)
	refuses("is a node's", "--data", w.origin.Data)
	_, err := harness.Run(t, w.origin.Env, w.origin.ServeArgs("--data", f.Data)...)
	require.ErrorContains(t, err, "is a follower's")

	record := filepath.Join(f.Data, "follower.json")
	text, err := os.ReadFile(record)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(record, []byte(strings.Replace(string(text), `"format": 1`, `"format": 2`, 1)), 0o600))
	refuses("run a newer driftwood")
}
