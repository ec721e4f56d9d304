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

	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/kernel"
)

func TestACutOffFollowerHaltsServesItsCopiesAndThenGoesOnWithNoSkip(t *testing.T) {
	w := newWorld(t, 1)
	first := w.follow(w.origin, "first")
	followers := []*harness.Node{first, w.follow(first, "second")}
	taps := []*tap{w.tap(followers[0], whole, ""), w.tap(followers[1], whole, "")}
	before := w.post(5)
	times := timesOf(w.tap(w.origin, records, "cursor=0").settled())
	w.cut(first)
	during := w.post(5)
	for i, f := range followers {
		require.Equal(t, frames(before), events(taps[i].await("FeedHalted")))
		requireAnswer(t, f.URL+"/readyz", http.StatusServiceUnavailable, "cut off")
	}
	time.Sleep(time.Minute)
	for _, f := range followers {
		require.Equal(t, frames(before[3:]), events(w.tap(f, whole, "cursor=3").await("FeedHalted")))
		require.Equal(t, times[4:], timesOf(events(w.tap(f, records, "cursor=%d", times[3]+1).await("FeedHalted"))))
		for _, target := range []string{fmt.Sprint(whole, "?cursor=", during.Last().Seq), fmt.Sprint(records, "?cursor=", time.Now().UnixMicro()), whole + "?cursor=99999"} {
			requireAnswer(t, f.URL+target, http.StatusServiceUnavailable, "try again")
		}
	}
	harness.Mend(t)
	for i, f := range followers {
		taps[i].await("FeedResumed")
		require.Equal(t, frames(during), taps[i].settled())
		harness.AwaitHealth(t, f)
		harness.Subscribe(t, f.URL, 99999).AwaitRefusal(t, "FutureCursor")
	}
}

func TestACursorFromTheOriginIsNotInTheFutureOfADistantFollower(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.origin, "partner")
	harness.SetLinks(t, kernel.Link{Delay: 150 * time.Millisecond}, harness.Addresses(f), harness.Addresses(w.origin))
	time.Sleep(2 * time.Second)
	feed := harness.Subscribe(t, w.origin.URL, 0)
	for i := range 10 {
		w.write(w.alice, "test.often.post", "seen at the origin", 0)
		seen := feed.Await(t, "the commit", func(h harness.History) bool { return len(h) > 2*i })
		moved := w.tap(f, whole, "cursor=%d", seen.Last().Seq)
		w.write(w.bob, "test.often.post", "the next", 0)
		require.Len(t, moved.await("the next"), 1)
	}
}

func TestAFollowerServesNothingAfterFiveMinutesWithoutAWord(t *testing.T) {
	w := newWorld(t, 1)
	first := w.follow(w.origin, "first")
	followers := []*harness.Node{first, w.follow(first, "second")}
	saved := w.post(3)
	time.Sleep(time.Second)
	w.cut(first)
	time.Sleep(lease - 5*time.Second)
	var taps []*tap
	for _, f := range followers {
		taps = append(taps, w.tap(f, whole, "cursor=0"))
		require.Equal(t, frames(saved), events(taps[len(taps)-1].await("FeedHalted")))
	}
	time.Sleep(5*time.Second + 200*time.Millisecond)
	for i, f := range followers {
		_, ended := taps[i].now()
		require.ErrorContains(t, ended, "1001")
		requireAnswer(t, f.URL+whole+"?cursor=0", http.StatusServiceUnavailable, "Unavailable")
		require.Zero(t, w.metric(f, "driftwood_edge_cache_bytes", ""))
	}
	require.Contains(t, w.origin.Do(t, "consumers", "followers"), "no followers")
	harness.Mend(t)
	harness.AwaitHealth(t, followers...)
	harness.RequireReplay(t, w.post(1), followers...)
}

// The answer to its last request waits in its socket meanwhile.
func TestAFollowerThatWasPausedForFiveMinutesDropsItsCopiesOnWaking(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.origin, "partner")
	w.post(3)
	harness.SetOneWay(t, kernel.Link{Delay: 400 * time.Millisecond}, harness.Addresses(w.origin), harness.Addresses(f))
	time.Sleep(2100 * time.Millisecond)
	resume := f.Pause()
	time.Sleep(lease)
	w.cut(f)
	resume()
	requireAnswer(t, f.URL+whole+"?cursor=0", http.StatusServiceUnavailable, "Unavailable")
	f.AwaitOutput(t, "no word for 5 minutes")
}

func TestAFollowerThatTakesNothingHoldsNothingBackAtTheOrigin(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.origin, "partner")
	behind, prompt := w.tap(f, whole, ""), w.tap(w.origin, whole, "")
	resume := f.Pause()
	for i := range 200 {
		began := time.Now()
		w.write(w.alice, "test.often.post", fmt.Sprint("number ", i, "."), 100_000)
		prompt.await(fmt.Sprint("number ", i, "."))
		require.Less(t, time.Since(began), 500*time.Millisecond)
		time.Sleep(200 * time.Millisecond)
	}
	require.Zero(t, w.metric(w.origin, "driftwood_edge_children", ""), "it has been dropped")
	resume()
	require.Equal(t, frames(w.sequenced()), events(behind.await("number 199.")))
}

func TestAFollowerGoesOnAtTheHeadWhenWhatItLacksHasExpired(t *testing.T) {
	w := newWorld(t, 1, "--retention=10s", "--rewrite-after=1s")
	f := w.follow(w.origin, "partner")
	live := w.tap(f, whole, "")
	saved := w.post(1)
	time.Sleep(time.Second)
	w.cut(f)
	w.post(1)
	time.Sleep(2 * time.Minute)
	harness.Mend(t)
	messages, _ := live.awaitEnd()
	require.Equal(t, frames(saved), events(messages)[:2])
	require.Contains(t, events(messages)[2], "ConsumerTooSlow")
	harness.AwaitHealth(t, f)
	later := w.tap(f, whole, "")
	w.write(w.bob, "test.often.post", "afterwards", 0)
	require.Len(t, later.await("afterwards"), 1)
}

func TestAFollowersConsumersStayThroughARestartAndAnElectionAtTheOrigin(t *testing.T) {
	w := newWorld(t, 3)
	f := w.follow(w.origin, "partner")
	live := w.tap(f, whole, "")
	for _, n := range w.nodes {
		w.post(1)
		n.Kill()
		time.Sleep(3 * time.Second)
		n.Start(t)
		harness.AwaitHealth(t, w.nodes...)
	}
	all := w.post(1)
	harness.AwaitHealth(t, f)
	require.Equal(t, frames(all), live.settled())
}

// holds looks at a follower's files, which have no names, through those that its process has open.
func holds(t *testing.T, f *harness.Node, text string) bool {
	open, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	return slices.ContainsFunc(open, func(name string) bool {
		if target, _ := os.Readlink(name); !strings.HasPrefix(target, f.Data+"/renderings") {
			return false
		}
		content, _ := os.ReadFile(name)
		return strings.Contains(string(content), text)
	})
}
