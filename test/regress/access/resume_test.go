//go:build regress

package access

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/harness"
)

// simulated is newWorld with default flags.
func simulated(t *testing.T, count int, env ...string) *world {
	harness.NeedsSimulation(t)
	return newWorld(t, count, append(env, "DRIFTWOOD_PLC_UNLIMITED=false")...)
}

func withBucket(t *testing.T) (*world, *fakebucket.Server) {
	harness.NeedsSimulation(t)
	bucket := fakebucket.Start(t)
	return simulated(t, 1, append(fakebucket.Env(bucket.URL), "DRIFTWOOD_ARCHIVE=s3://"+fakebucket.Name+"/relay")...), bucket
}

// follower has a key with those quotas.
func (w *world) follower(quotas ...string) *harness.Node {
	f := harness.NewFollower(w.t, w.nodes[0])
	w.do(append([]string{"plans", "set", "partner", "--connections", "unlimited"}, quotas...)...)
	require.NoError(w.t, os.WriteFile(f.KeyFile(), []byte(w.do("keys", "add", "partner", "--follow", "--plan", "partner")), 0o600))
	f.Start(w.t)
	harness.AwaitHealth(w.t, f)
	return f
}

// chatter writes a small commit each second.
func (w *world) chatter(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
		w.writeSized(1, 100)
	}
}

// saver reads the records feed, and keeps the time of its last message.
type saver struct {
	micros, commits atomic.Int64
	close           func() error
}

func (w *world) save(n *harness.Node, query string) *saver {
	w.t.Helper()
	conn, early, _, err := ws.Dial(w.t.Context(), "ws://"+n.Listen+"/subscribe?"+query)
	require.NoError(w.t, err, query)
	w.t.Cleanup(func() { conn.Close() })
	if early == nil {
		early = bufio.NewReader(conn)
	}
	s := &saver{close: conn.Close}
	go func() {
		for {
			var m struct {
				Kind   string
				Micros int64 `json:"time_us"`
			}
			if text, err := wsutil.ReadServerText(bufio.NewReadWriter(early, bufio.NewWriter(conn))); err != nil || json.Unmarshal(text, &m) != nil {
				return
			}
			if s.micros.Store(m.Micros); m.Kind == "commit" {
				s.commits.Add(1)
			}
		}
	}()
	return s
}

// requireShortBreak has a consumer of each kind of cursor miss an event, and come back.
func (w *world) requireShortBreak(n *harness.Node, key string) {
	w.t.Helper()
	bySeq, byTime := w.subscribe(n, "key="+key), w.save(n, "key="+key)
	w.write(1)
	events, _ := bySeq.awaitHead(w.account)
	time.Sleep(time.Second)
	cursor := byTime.micros.Load() + 1
	w.write(1)
	w.subscribe(n, fmt.Sprint("key=", key, "&cursor=", events.Last().Seq)).awaitHead(w.account)
	byTime = w.save(n, fmt.Sprint("key=", key, "&cursor=", cursor))
	time.Sleep(time.Second)
	require.EqualValues(w.t, 1, byTime.commits.Load())
}

func TestAResumeNeedsNoBucketThoughItsPlanReachesThere(t *testing.T) {
	w, bucket := withBucket(t)
	n := w.nodes[0]
	w.chatter(200 * time.Second)
	harness.AwaitCluster(t, n, func(c wire.Cluster) bool { return c.Window.Archived > 0 })
	w.requireShortBreak(n, w.key("spent", "--replay", "150s", "--bucket-requests", "0"))
	key := w.key("acme", "--replay", "150s")
	bucket.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "ServiceUnavailable"))
	w.requireShortBreak(n, key)
}

func TestACutOffFollowerReplaysItsOwnCopiesWithinAPlansReach(t *testing.T) {
	w := simulated(t, 1)
	w.write(1)
	key, f := w.key("acme", "--replay", "1h"), w.follower()
	live := w.subscribe(f, "key="+key)
	w.write(3)
	events, _ := live.awaitHead(w.account)
	time.Sleep(time.Second) // for the origin's next word
	harness.Cut(t, f.Listen, w.nodes[0].Listen)
	time.Sleep(time.Minute)
	w.subscribe(f, fmt.Sprint("key=", key, "&cursor=", events[0].Seq)).awaitHead(w.account)
}

func TestAQuietFilterResumesFromAnyProgressWithoutHistory(t *testing.T) {
	w := simulated(t, 1)
	n, query := w.nodes[0], "wantedCollections=com.example.rare&key="+w.key("live", "--history", "0")
	w.chatter(5 * time.Second)
	quiet, first := w.save(n, query), time.Now().UnixMicro()
	for range 50 {
		cursor := quiet.micros.Load() + 1
		w.chatter(3 * time.Second)
		if cursor > 1 {
			require.NoError(t, w.save(n, fmt.Sprint(query, "&cursor=", cursor)).close())
		}
	}
	require.Equal(t, http.StatusTooManyRequests, w.get(n, fmt.Sprint("/subscribe?", query, "&cursor=", first), "").status, "the filter may be widened")
}

func TestAConsumerThatStartsLiveOnACutOffFollowerNeedsNoHistory(t *testing.T) {
	w := simulated(t, 1)
	key, f := w.key("live", "--history", "0"), w.follower()
	w.write(3)
	early := w.subscribe(f, "key="+key)
	harness.Cut(t, f.Listen, w.nodes[0].Listen)
	w.write(3)
	time.Sleep(150 * time.Second)
	late := w.subscribe(f, "key="+key)
	harness.Mend(t)
	time.Sleep(5 * time.Second)
	w.write(3)
	early.awaitHead(w.account)
	late.awaitHead(w.account)
}

func TestAConsumerThatHasEveryEventResumesHoweverLongTheFeedHasStood(t *testing.T) {
	for _, last := range []string{"a commit", "a sync", "a jump"} {
		t.Run(last, func(t *testing.T) {
			w := simulated(t, 1)
			origin, key := w.nodes[0], w.key("live", "--history", "0")
			nodes := []*harness.Node{origin, w.follower()}
			bySeq, byTime := w.subscribe(origin, "key="+key), w.save(origin, "key="+key)
			w.write(3)
			if last == "a sync" {
				w.account.Post() // which the stream leaves out
			}
			w.write(1)
			events, _ := bySeq.awaitHead(w.account)
			time.Sleep(time.Second)
			inclusive := byTime.micros.Load()
			if last == "a jump" {
				origin.Stop(t)
				origin.Start(t)
			}
			time.Sleep(4 * time.Minute)
			harness.AwaitHealth(t, nodes...)
			var resumed []*stream
			var repeating []*saver
			for range 2 { // before the next event, and just after it
				for _, n := range nodes {
					resumed = append(resumed, w.subscribe(n, fmt.Sprint("key=", key, "&cursor=", events.Last().Seq)))
					if last != "a sync" {
						repeating = append(repeating, w.save(n, fmt.Sprint("key=", key, "&cursor=", inclusive)))
					}
					require.Equal(t, http.StatusTooManyRequests, w.get(n, fmt.Sprint(repos, "?cursor=", events[0].Seq), key).status)
				}
				w.write(1)
			}
			for _, s := range resumed {
				s.awaitHead(w.account)
			}
			time.Sleep(time.Second)
			for _, s := range repeating {
				require.EqualValues(t, 3, s.commits.Load(), "the last that it had, and two more")
			}
		})
	}
}

func TestAFollowerGoesLiveAgainWithoutTheBucket(t *testing.T) {
	for _, bucketIs := range []string{"spent", "down", "sound"} {
		t.Run(bucketIs, func(t *testing.T) {
			w, bucket := withBucket(t)
			f := w.follower(map[string][]string{"spent": {"--bucket-requests", "0"}, "sound": {"--history", "0"}}[bucketIs]...)
			stayed := w.subscribe(f, "")
			w.write(1)
			harness.Cut(t, f.Listen, w.nodes[0].Listen)
			w.chatter(4 * time.Minute)
			harness.AwaitCluster(t, w.nodes[0], func(c wire.Cluster) bool { return c.Window.Archived > 0 })
			if bucketIs == "down" {
				bucket.SetFault(fakebucket.Refuse(http.StatusServiceUnavailable, "ServiceUnavailable"))
			}
			harness.Mend(t)
			time.Sleep(8 * time.Second)
			w.requireShortBreak(f, "anonymous")
			if bucketIs == "sound" {
				events, _ := stayed.awaitHead(w.account)
				require.NoError(t, events.Check(), "what the follower missed is no history")
			}
		})
	}
}
