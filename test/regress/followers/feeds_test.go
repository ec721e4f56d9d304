//go:build regress

package followers

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/harness/load"
	"driftwood.example/driftwood/test/kernel"
)

const used = "driftwood_access_sent_bytes_total"

// Some events precede the followers, in segments and in extents, and the others reach them live.
func TestAChainOfFollowersGivesTheOriginsBytesOnEveryFeed(t *testing.T) {
	w := newWorld(t, 1, "--rewrite-after=2s")
	w.post(400)
	w.write(w.alice, "test.rare.kind", "at://"+w.bob.DID+"/test.often.like/1", 200_000)
	time.Sleep(70 * time.Second)
	w.post(5)
	first := w.follow(w.origin, "first")
	second := w.follow(first, "second")
	for range 5 {
		w.post(3)
		time.Sleep(150 * time.Millisecond)
	}
	all := w.sequenced()
	times := timesOf(w.tap(w.origin, records, "cursor=0").settled())
	targets := [][2]string{
		{whole, "cursor=0"}, {whole, "cursor=513"}, {whole, "cursor=0&wantedDids=" + w.bob.DID}, {whole, "cursor=0&shard=0/2"}, {whole, "cursor=0&shard=1/2"},
		{whole, fmt.Sprint("fromTime=", times[300])}, {whole, fmt.Sprint("cursor=", all.Last().Seq-7)},
		{records, "cursor=0"}, {records, "cursor=0&compress=true&wantedCollections=test.often.*"}, {records, "cursor=1&wantedCollections=test.rare.kind"},
		{records, "cursor=0&wantedSubjects=" + w.bob.DID}, {records, "cursor=0&wantedDids=" + w.alice.DID + "&maxMessageSizeBytes=2000"},
		{records, fmt.Sprint("cursor=", times[700]+1)}, {records, fmt.Sprint("cursor=", times[len(times)-14]+1)}, {records, fmt.Sprint("cursor=", times[len(times)-1])},
		{recordsV2, "cursor=0"}, {recordsV2, fmt.Sprint("kinds=commit&cursor=", times[len(times)-9])},
		{recordsV2, fmt.Sprint("cursor=0&kinds=commit&collections=test.rare.kind&zstdDictionary=", jetstream.DictionaryID)},
	}
	total := 0
	for _, target := range targets {
		taps := []*tap{w.tap(w.origin, target[0], "%s", target[1]), w.tap(second, target[0], "%s", target[1]), w.tap(first, target[0], "%s", target[1])}
		want := taps[0].settled()
		require.Equal(t, want, taps[1].settled(), "the second follower, for %s", target)
		require.Equal(t, want, taps[2].settled(), "the first follower, for %s", target)
		total += len(want)
	}
	require.Greater(t, total, 5000)
}

func TestTheOriginSendsEachLiveEventOnceAndIsNotAskedForRecentHistory(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.origin, "partner")
	var live []*tap
	for i := range 12 {
		live = append(live, w.tap(f, []string{whole, records, recordsV2}[i%3], ""))
	}
	const count, size = 100, 50_000
	for range count {
		w.write(w.alice, "test.often.post", "", size)
		time.Sleep(20 * time.Millisecond)
	}
	w.write(w.bob, "test.often.post", "the last", 0)
	for _, c := range live {
		require.Len(t, events(c.await("the last")), count+1)
	}
	w.awaitFiled(f)
	times := timesOf(events(live[1].await("the last")))
	require.Len(t, events(w.tap(f, whole, "cursor=0").await("the last")), count+1)
	require.Len(t, events(w.tap(f, records, "cursor=%d", times[40]).await("the last")), count+1-40)
	require.InDelta(t, count*size, w.metric(w.origin, used, "live"), count*size/20)
	require.Less(t, w.metric(w.origin, used, "replay"), float64(size))
}

func TestANarrowReplayBringsOnlyItsOwnEventsFromTheOrigin(t *testing.T) {
	w := newWorld(t, 1, "--rewrite-after=2s")
	const size = 10_000
	for i := range 1000 {
		if w.write(w.alice, "test.often.post", "", size); i%250 == 100 {
			w.write(w.bob, "test.rare.kind", fmt.Sprint("rare ", i), 10)
		}
	}
	w.sequenced()
	time.Sleep(70 * time.Second)
	f, before := w.follow(w.follow(w.origin, "first"), "second"), w.metric(w.origin, used, "")
	require.Len(t, events(w.tap(f, records, "cursor=0&wantedCollections=test.rare.kind").await("rare 850")), 4)
	require.Len(t, events(w.tap(f, whole, "cursor=0&wantedDids=%s", w.bob.DID).await("rare 850")), 4)
	require.Less(t, w.metric(w.origin, used, "")-before, float64(10*size))
}

func TestAFollowerTellsOfExpiredAndLostEventsAsItsOriginDoes(t *testing.T) {
	w := newWorld(t, 1, "--rewrite-after=1s", "--retention=2m")
	segments := func() []string { names, _ := filepath.Glob(w.origin.Data + "/extents/*"); return names }
	w.post(2)
	time.Sleep(200 * time.Second)
	w.expired = 4
	w.post(2)
	time.Sleep(5 * time.Second)
	before := segments()
	w.post(2)
	time.Sleep(5 * time.Second)
	for _, name := range segments() {
		if !slices.Contains(before, name) {
			require.NoError(t, os.Remove(name))
		}
	}
	w.expired = 12
	w.post(2)
	harness.AwaitCluster(t, w.origin, func(c wire.Cluster) bool { return c.Window.Lost.Last > 0 })
	f := w.follow(w.origin, "partner")
	for cursor, count := range map[int]int{2: 0, 4: 4, 10: 0} {
		want, _ := w.tap(w.origin, whole, "cursor=%d", cursor).awaitEnd()
		got, _ := w.tap(f, whole, "cursor=%d", cursor).awaitEnd()
		require.Equal(t, want, got)
		require.Len(t, got, count+1)
		require.Contains(t, got[count], "OutdatedCursor")
	}
	require.Len(t, w.tap(f, whole, "cursor=12").settled(), 4)
	require.Len(t, w.tap(f, whole, "cursor=0").settled(), 8)
	requireAnswer(t, f.URL+recordsV2+fmt.Sprint("?cursor=", time.Now().Add(-time.Hour).UnixMicro()), http.StatusBadRequest, "CursorTooOld")
}

func TestAFollowerPassesTheOtherMethodsOn(t *testing.T) {
	w := newWorld(t, 1, "--keep-records=all")
	w.post(3)
	f := w.follow(w.follow(w.origin, "first"), "second")
	for _, query := range []string{"listRepos?limit=1", "getLatestCommit?did=" + w.bob.DID, "getRepo?did=" + w.bob.DID, "getRepoStatus?did=x", "noSuchMethod"} {
		status, body := get(t, w.origin.URL+"/xrpc/com.atproto.sync."+query)
		requireAnswer(t, f.URL+"/xrpc/com.atproto.sync."+query, status, body)
	}
	w.origin.Do(t, "backfill", "test.often.post") // which waits for the import
	want := w.origin.Do(t, "backfill", "test.often.post")
	require.Contains(t, want, "of alice")
	listRecords := "/xrpc/com.atproto.repo.listRecords?collection=test.often.post&repo=" + w.alice.DID
	status, body := get(t, w.origin.URL+listRecords)
	requireAnswer(t, f.URL+listRecords, status, body)
	require.Equal(t, strings.ReplaceAll(want, w.origin.URL, f.URL), f.Do(t, "backfill", "test.often.post"))

	added := harness.NewHost(t)
	require.NoError(t, harness.Call(t, f.URL, "", "com.atproto.sync.requestCrawl", map[string]string{"hostname": added.Name}, nil))
	require.Contains(t, w.origin.Do(t, "hosts", "list"), added.Name)
	requireAnswer(t, f.URL+"/admin/cluster", http.StatusNotImplemented, "no admin API")
	w.cut(f)
	requireAnswer(t, f.URL+"/xrpc/com.atproto.sync.listRepos", http.StatusServiceUnavailable, "cut off")
}

func TestThreeFollowersAreKilledAndCutOffWhileConsumersMoveAmongAllNodes(t *testing.T) {
	result := load.Run(t, `
network: {hosts: 5, accounts: 200}
load: {rate: 40, duration: 40s}
relay:
  nodes: [{count: 3}]
  flags: [--plc-unlimited, --rewrite-after=5s]
  followers: [{round_trip: 80ms}, {round_trip: 10ms}, {behind: 0, round_trip: 40ms}]
consumers:
  - {name: steady, on: cluster}
  - {name: whole, count: 6, reconnect_at: &moves [3s, 6s, 9s, 12s, 15s, 18s, 21s, 24s, 27s, 30s, 33s, 36s]}
  - {name: records, count: 6, records: true, compress: deflate, reconnect_at: *moves}
  - {name: shards, count: 2, shards: 2, on: followers, reconnect_at: *moves}
  - {name: narrow, count: 3, records: true, dids: 10, on: followers}
  - {name: posts, count: 3, records: true, compress: zstd, collections: [app.bsky.feed.post], on: followers}
  - {name: late, count: 3, join: 30s, behind: 25s, on: followers}
expect: {p99: 0s, replays: 6}
`, func(l *load.World) {
		far := func(i int, link kernel.Link) {
			harness.SetLinks(t, link, harness.Addresses(l.Followers[i]), []string{l.Followers[i].Follows})
		}
		for turn := int(harness.Seed()); time.Until(l.End) > 6*time.Second; turn++ {
			cut, killed := turn%3, l.Followers[(turn+1)%3]
			l.Strike(fmt.Sprint("follower ", cut, " is cut off, and the next is killed"), false, func() {
				far(cut, kernel.Link{Cut: true})
				killed.Kill()
				time.Sleep(time.Duration(1+turn%4) * time.Second)
				killed.Start(t)
				time.Sleep(time.Second)
				far(cut, kernel.Link{Delay: 20 * time.Millisecond})
			})
			time.Sleep(2 * time.Second)
		}
	})
	require.Empty(t, result.Violations)
}
