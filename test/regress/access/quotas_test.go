//go:build regress

package access

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// requireResumes checks that a stream ends for its quota, with a cursor from which the rest follows.
func (w *world) requireResumes(cut *stream, quota string) {
	w.t.Helper()
	cursor := regexp.MustCompile(`^QuotaExceeded: .*` + quota + `.*go on from cursor (\d+)$`).FindStringSubmatch(cut.awaitEnd())
	require.NotNil(w.t, cursor, cut.ending)
	key := "key=" + w.do("keys", "add", "unlimited")
	rest, _ := w.subscribe(w.nodes[0], key+"&cursor="+cursor[1]).awaitHead(w.account)
	whole, _ := w.subscribe(w.nodes[0], key+"&cursor=0").awaitHead(w.account)
	require.Equal(w.t, whole, slices.Concat(cut.events, rest))
}

func TestAReplayEndsWithItsHistoryAndSkipsNothing(t *testing.T) {
	w := newWorld(t, 1)
	n, key := w.nodes[0], w.key("acme", "--history", "100kB/day")
	w.write(400)
	time.Sleep(pastLive)
	cut := w.subscribe(n, "cursor=0&key="+key)
	w.requireResumes(cut, "bytes of history")
	require.Less(t, cut.bytes, int64(1_500_000))
	for _, target := range []string{repos + "?cursor=0", "/subscribe?cursor=0", syncAPI + "listRepos"} {
		refused := w.get(n, target, key)
		require.Equal(t, http.StatusTooManyRequests, refused.status, refused.body)
		require.Greater(t, len(refused.header.Get("Retry-After")), 1)
	}

	// The live feed goes on, and so does a consumer that was away for a moment.
	live := w.subscribe(n, "key="+key)
	w.write(1)
	events, _ := live.awaitHead(w.account)
	w.write(1)
	w.subscribe(n, fmt.Sprint("key=", key, "&cursor=", events.Last().Seq)).awaitHead(w.account)
}

func TestAReplayMayBeginOnlyAsFarBackAsItsPlanSays(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 1)
	n, key := w.nodes[0], w.key("acme", "--replay", "1m")
	w.write(2)
	old, _ := w.subscribe(n, "cursor=0&key="+key).awaitHead(w.account)
	time.Sleep(time.Minute)
	w.write(2)
	time.Sleep(30 * time.Second)
	var refused answer
	for _, target := range []string{"/subscribe?cursor=0", archiveAPI + "subscribeEvents?cursor=1000000000000001", repos + "?cursor=0", fmt.Sprint(repos, "?cursor=", old.Last().Seq-1)} {
		refused = w.get(n, target, key)
		require.Equal(t, http.StatusForbidden, refused.status, target)
		require.Contains(t, refused.body, "QuotaExceeded")
	}
	for _, from := range []string{regexp.MustCompile(`fromTime=\d+`).FindString(refused.body), fmt.Sprint("cursor=", old.Last().Seq)} {
		events, _ := w.subscribe(n, from+"&key="+key).awaitHead(w.account)
		require.Len(t, events, 2)
	}
}

func TestARateSlowsItsConsumerAndNobodyElse(t *testing.T) {
	harness.NeedsSimulation(t)
	w := newWorld(t, 1)
	n, key := w.nodes[0], w.key("acme", "--rate", "20kB/s")
	slowed := []*stream{w.subscribe(n, "key="+key), w.subscribe(n, "key="+key)}
	began := time.Now()
	for range 20 { // they are the only consumers, and fall ever further behind
		sent := time.Now()
		w.write(10)
		require.Less(t, time.Since(sent), 2*time.Second, "the window stays open")
		time.Sleep(time.Second)
	}
	require.Contains(t, w.do("consumers"), "limited by its plan's rate")
	require.Contains(t, n.Metrics(t), `driftwood_edge_consumers{state="live"} 0`, "their delays acknowledge nothing")
	var total int64
	for _, s := range slowed {
		s.await("half", func() bool { return len(s.events) >= 100 })
	}
	for _, s := range slowed {
		events, bytes := s.awaitHead(w.account)
		require.NoError(t, events.Check())
		require.Len(t, events.Of(w.account.DID, harness.Commit), 200)
		total += bytes
	}
	require.InDelta(t, float64(total)/20_000-4, time.Since(began).Seconds(), 3)

	w.write(100)
	began = time.Now()
	w.do("plans", "set", "acme", "--rate", "unlimited")
	slowed[0].awaitHead(w.account)
	require.Less(t, time.Since(began), 3*time.Second)
}

// V35.
func TestAStrangersReplayStopsAtItsRequestsToTheBucket(t *testing.T) {
	bucket := fakebucket.Start(t)
	w := newWorld(t, 1, append(fakebucket.Env(bucket.URL), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay", "DRIFTWOOD_REWRITE_AFTER=1s")...)
	n := w.nodes[0]
	require.Regexp(t, `anonymous .* 20,000,000/day +50,000,000/day`, w.do("plans"))
	for range 4 {
		w.write(20)
		harness.AwaitCluster(t, n, func(c wire.Cluster) bool {
			return c.Window.Rewritten == c.Head && c.Window.Archived == c.Window.Segments
		})
	}
	w.do("plans", "set", "anonymous", "--bucket-requests", "3")
	n.Stop(t) // which empties its cache
	n.Start(t)
	harness.AwaitHealth(t, n)
	cut := w.subscribe(n, "cursor=0")
	cut.awaitEnd()
	require.Contains(t, n.Metrics(t), "driftwood_access_bucket_requests_total 3\n")
	w.requireResumes(cut, "requests to the bucket")
	harness.Await(t, func() error {
		if w.usage(n, "anonymous").BucketRequests != 3 || w.usage(n, "unlimited").BucketRequests == 0 {
			return errors.New(w.do("usage"))
		}
		return nil
	})
	require.NoError(t, n.HealthIs(t.Context(), http.StatusOK, `"ok"`))
}

func TestADownloadIsListedAndEndsAtABanOrADisconnect(t *testing.T) {
	w := newWorld(t, 1, keepRecords)
	n, key := w.nodes[0], w.do("keys", "add", "acme")
	w.writeSized(20, 500_000)
	segment := w.segment()
	for _, command := range []string{"disconnect", "ban"} {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.Listen)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.(*net.TCPConn).SetReadBuffer(4096))
		_, err = fmt.Fprintf(conn, "GET %sgetSegment?name=%s&key=%s HTTP/1.1\r\nHost: relay\r\n\r\n", archiveAPI, segment, key)
		require.NoError(t, err)
		harness.Await(t, func() error {
			if all := listed[wire.Consumer](t, n, "consumers"); len(all) != 1 || all[0].Key != "acme" || all[0].Form != "backfill" || all[0].Bytes == 0 {
				return fmt.Errorf("the consumers are %+v", all)
			}
			return nil
		})
		require.NotContains(t, w.do("consumers", command, "127.0.0.1"), "no consumer")
		time.Sleep(3 * time.Second)
		require.True(t, strings.HasPrefix(w.do("consumers"), "no consumers"))
	}
}

func TestTheReadsThatNarrowReplaysShareAreChargedToo(t *testing.T) {
	harness.NeedsSimulation(t)
	bucket := fakebucket.Start(t)
	w := newWorld(t, 1, append(fakebucket.Env(bucket.URL), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay", "DRIFTWOOD_REWRITE_AFTER=1s")...)
	n, key := w.nodes[0], w.do("keys", "add", "acme")
	for range 20 {
		w.write(4)
		time.Sleep(3 * time.Second)
	}
	harness.AwaitCluster(t, n, func(c wire.Cluster) bool {
		return c.Window.Rewritten == c.Head && c.Window.Archived == c.Window.Segments
	})
	harness.Leap(t, 15*time.Minute, 5*time.Minute, n) // only old segments are read by their guides
	n.Stop(t)
	n.Start(t)
	harness.AwaitHealth(t, n)
	time.Sleep(40 * time.Second)
	var reads atomic.Int64
	bucket.SetFault(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, ".segment") {
			reads.Add(1)
			time.Sleep(20 * time.Millisecond)
		}
		return false
	})
	var replays []*stream
	for range 8 {
		replays = append(replays, w.subscribe(n, "cursor=0&key="+key+"&wantedDids="+w.account.DID))
	}
	for _, s := range replays {
		s.awaitHead(w.account)
	}
	time.Sleep(5 * time.Second)
	require.Positive(t, reads.Load())
	require.Equal(t, reads.Load(), w.usage(n, "acme").BucketRequests)
}
