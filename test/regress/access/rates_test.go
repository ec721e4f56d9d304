//go:build regress

package access

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/test/harness"
)

// scale multiplies the sizes.
const scale = 1

func bytesOf(streams ...*stream) (bytes int64) {
	for _, s := range streams {
		s.mu.Lock()
		bytes += s.bytes
		s.mu.Unlock()
	}
	return bytes
}

// requirePrompt has a stream get a small event each second.
func (w *world) requirePrompt(live *stream, length time.Duration) {
	w.t.Helper()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
		w.writeSized(1, 100)
		sent := time.Now()
		live.awaitHead(w.account)
		require.Less(w.t, time.Since(sent), time.Second)
	}
}

func TestAReplayKeepsToItsRateAndDelaysNoLiveEvent(t *testing.T) {
	for _, payer := range []string{"a consumer", "a follower"} {
		t.Run(payer, func(t *testing.T) {
			const rate, seconds = 200_000, 60
			w := simulated(t, 1)
			w.writeSized(800*scale, 50_000)
			time.Sleep(pastLive)
			n, key := w.nodes[0], "key=anonymous"
			if payer == "a follower" {
				n = w.follower("--rate", "200kB/s")
			} else {
				key = "key=" + w.key("acme", "--rate", "200kB/s")
			}
			live, replay := w.subscribe(n, key), w.subscribe(n, key+"&cursor=0")
			w.requirePrompt(live, seconds*time.Second)
			require.Less(t, bytesOf(replay), int64(rate*(seconds+10)))
			time.Sleep(800 * scale * 50_000 / rate * time.Second)
			events, _ := replay.awaitHead(w.account)
			require.NoError(t, events.Check())
		})
	}
}

func TestARateChargesNothingThatWasSentBeforeIt(t *testing.T) {
	for _, before := range []time.Duration{0, 15 * time.Second} {
		t.Run(before.String(), func(t *testing.T) {
			w := simulated(t, 3)
			key := "key=" + w.key("acme", "--rate", "20kB/s")
			live := w.subscribe(w.nodes[0], key)
			time.Sleep(5 * time.Second)
			w.do("plans", "set", "acme", "--rate", "unlimited")
			elsewhere := w.subscribe(w.nodes[1], key)
			w.writeSized(100*scale, 50_000)
			elsewhere.awaitHead(w.account)
			live.awaitHead(w.account)
			time.Sleep(before)
			w.do("plans", "set", "acme", "--rate", "20kB/s")
			w.requirePrompt(live, 15*time.Second)
		})
	}
}

func TestAnAddressKeepsToOneRateThroughAnElection(t *testing.T) {
	const rate, seconds = 20_000, 100 * scale
	w := simulated(t, 3)
	w.write(1500 * scale)
	w.do("plans", "set", "anonymous", "--rate", "20kB/s")
	status := harness.AwaitCluster(t, w.nodes[0], func(c wire.Cluster) bool { return c.Leader != "" })
	leader := w.nodes[slices.IndexFunc(w.nodes, func(n *harness.Node) bool { return n.ClusterAddr == status.Leader })]
	var replays []*stream
	for _, n := range w.nodes {
		if n != leader {
			replays = append(replays, w.subscribe(n, "cursor=0"))
		}
	}
	time.Sleep(seconds * time.Second)
	before, began := bytesOf(replays...), time.Now()
	leader.Stop(t)
	leader.KeepsMemory = true
	leader.Start(t)
	time.Sleep(seconds * time.Second)
	require.InDelta(t, time.Since(began).Seconds(), float64(bytesOf(replays...)-before)/rate, 2*8, "the manual's bound")
}

func TestManyConnectionsOverdrawARateByNoMoreThanTheManualSays(t *testing.T) {
	const rate, size, connections = 1_000_000, 5000, 200 * scale
	w := simulated(t, 1)
	key := w.key("paid", "--connections", "unlimited", "--rate", "1MB/s")
	var streams []*stream
	for range connections {
		streams = append(streams, w.subscribe(w.nodes[0], "key="+key))
	}
	began := time.Now()
	w.writeSized(400, size)
	for range 20 {
		require.LessOrEqual(t, float64(bytesOf(streams...))-rate*time.Since(began).Seconds(), float64(8*rate+connections*2*size))
		time.Sleep(time.Second)
	}
	require.Greater(t, bytesOf(streams...), int64(18*rate))
}

func TestAClientThatObeysRetryAfterIsServedAtMidnight(t *testing.T) {
	w := simulated(t, 1)
	n, key, query := w.nodes[0], w.key("daily", "--history", "100B/day"), syncAPI+"listHosts"
	midnight := time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)
	harness.Leap(t, time.Until(midnight)-10*time.Minute, time.Until(midnight)-10*time.Minute, n)
	harness.AwaitHealth(t, n)
	w.subscribe(n, "key="+key) // so the node keeps its account
	time.Sleep(time.Duration(harness.Seed()*137%1000) * time.Millisecond)
	got := w.get(n, query, key)
	for got.status == http.StatusOK {
		got = w.get(n, query, key)
	}
	for ; got.status != http.StatusOK; got = w.get(n, query, key) {
		seconds, err := strconv.Atoi(got.header.Get("Retry-After"))
		require.NoError(t, err)
		require.Less(t, time.Since(midnight)+time.Duration(seconds)*time.Second, 5*time.Second)
		time.Sleep(time.Duration(seconds) * time.Second)
	}
}
