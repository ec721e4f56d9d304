//go:build regress

package followers

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// requireRedacted compares every feed with the origin's.
func (w *world) requireRedacted(followers ...*harness.Node) {
	for _, path := range []string{whole, records, recordsV2} {
		want := w.tap(w.origin, path, "cursor=0").settled()
		require.NotContains(w.t, strings.Join(want, ""), "of alice")
		require.Contains(w.t, strings.Join(want, ""), "of bob")
		for _, f := range followers {
			require.Equal(w.t, want, w.tap(f, path, "cursor=0").settled())
		}
	}
}

func TestARedactionLeavesEveryFollowerBeforeRedactReturns(t *testing.T) {
	w := newWorld(t, 1, "--rewrite-after=1s")
	first := w.follow(w.origin, "first")
	second := w.follow(first, "second")
	w.write(w.bob, "test.often.like", "long before", 0)
	time.Sleep(5 * time.Second)
	w.post(5)
	for _, f := range []*harness.Node{first, second} {
		w.tap(f, records, "cursor=0").settled()
		w.awaitFiled(f)
		require.True(t, holds(t, f, "of alice"))
	}
	require.NotContains(t, w.origin.Do(t, "accounts", "redact", w.alice.DID, "--yes"), "not confirmed")
	for _, f := range []*harness.Node{first, second} {
		require.False(t, holds(t, f, "of alice"))
		require.True(t, holds(t, f, "long before"), "the other copies stay")
	}
	w.requireRedacted(second, first)
}

func TestAConsumerThatConnectsJustAfterARedactionDoesNotGetItsEvents(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.follow(w.origin, "first"), "second")
	w.post(5)
	w.tap(f, whole, "cursor=0").settled()
	require.NoError(t, w.origin.Redact(t.Context(), w.alice.DID))
	require.NotContains(t, strings.Join(w.tap(f, whole, "cursor=0").settled(), ""), "of alice")
}

func TestANarrowReplayOnAFollowerShowsARedactionThatIsNotYetErased(t *testing.T) {
	w := newWorld(t, 1, "--rewrite-after=1s")
	w.post(20)
	time.Sleep(70 * time.Second)
	f := w.follow(w.origin, "partner")
	targets := map[string]string{whole: "wantedDids=" + w.alice.DID, records: "wantedCollections=test.often.post"}
	for path, filter := range targets {
		require.Len(t, w.tap(f, path, "cursor=0&%s", filter).settled(), 20)
	}
	require.NoError(t, w.origin.Redact(t.Context(), w.alice.DID))
	var taps [][2]*tap
	for path, filter := range targets {
		taps = append(taps, [2]*tap{w.tap(f, path, "cursor=0&%s", filter), w.tap(w.origin, path, "cursor=0&%s", filter)})
	}
	for _, pair := range taps {
		got := pair[0].settled()
		require.Equal(t, pair[1].settled(), got)
		require.Len(t, got, 21)
		require.NotContains(t, strings.Join(got, ""), "of alice")
	}
}

func TestRedactNamesTheFollowersThatAreCutOffAndTheyApplyItOnReturning(t *testing.T) {
	w := newWorld(t, 1, "--rewrite-after=1s")
	first, near := w.follow(w.origin, "first"), w.follow(w.origin, "near")
	second := w.follow(first, "second")
	w.post(5)
	w.awaitFiled(second)
	w.cut(first)
	output := w.origin.Do(t, "accounts", "redact", w.alice.DID, "--yes")
	require.Contains(t, output, "erased")
	require.Contains(t, output, "the follower first, at 127.0.0.1, has not confirmed")
	require.Contains(t, output, "the follower second behind first, at 127.0.0.1, has not confirmed")
	require.NotContains(t, output, "near")
	harness.Mend(t)
	harness.AwaitHealth(t, first, second)
	w.requireRedacted(second, first, near)
	require.False(t, holds(t, second, "of alice"))
}

func TestANewLeaderNamesAFollowerThatWasCutOffBeforeItsTerm(t *testing.T) {
	w := newWorld(t, 1, "--rewrite-after=1s")
	w.origin.KeepsMemory = true
	lost, near := w.follow(w.origin, "lost"), w.follow(w.origin, "near")
	w.post(1)
	w.cut(lost)
	w.origin.Stop(t)
	w.origin.Start(t)
	harness.AwaitHealth(t, w.origin, near)
	output := w.origin.Do(t, "accounts", "redact", w.alice.DID, "--yes", "--no-wait")
	require.Contains(t, output, "the follower lost, at an unknown address, has not confirmed")
	require.NotContains(t, output, "near")
	time.Sleep(lease)
	require.NotContains(t, w.origin.Do(t, "accounts", "redact", w.bob.DID, "--yes", "--no-wait"), "not confirmed")
}

func TestAfterARestoreNoFollowerServesTheLostEvents(t *testing.T) {
	for name, cut := range map[string]bool{"in touch": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			first := w.follow(w.origin, "first")
			followers := []*harness.Node{first, w.follow(first, "second")}
			saved, backup := w.post(2), filepath.Join(t.TempDir(), "backup")
			w.origin.Do(t, "backup", backup)
			taps := []*tap{w.tap(followers[0], whole, "cursor=0"), w.tap(followers[1], whole, "cursor=0")}
			lost := w.post(2)
			lostTime := timesOf(w.tap(followers[1], records, "cursor=0").settled())[len(lost)-1]
			if cut {
				w.cut(first)
			}
			w.origin.Stop(t)
			require.NoError(t, os.RemoveAll(filepath.Join(w.origin.Data, "sequencer")))
			_, err := harness.Run(t, w.origin.Env, "restore", backup, "--data", w.origin.Data)
			require.NoError(t, err)
			w.origin.Start(t)
			harness.AwaitHealth(t, w.origin)
			now := w.post(1)
			require.Equal(t, saved, now[:len(saved)])
			require.Greater(t, now[len(saved)].Seq, lost.Last().Seq+1)
			harness.Mend(t)
			for i, f := range followers {
				messages, ended := taps[i].awaitEnd()
				require.Equal(t, frames(lost), events(messages), "no event of the new history may follow those of the old")
				require.ErrorContains(t, ended, "1001")
				harness.AwaitHealth(t, followers...)
				harness.Follow(t, f.URL, lost.Last().Seq).AwaitRefusal(t, "OutdatedCursor")
				requireAnswer(t, f.URL+fmt.Sprint(recordsV2, "?cursor=", lostTime), http.StatusBadRequest, "CursorTooOld")
				require.Equal(t, frames(now), w.tap(f, whole, "cursor=0").settled())
			}
		})
	}
}

func TestAConsumerOfAFollowerMissesNothingAtAJumpThatLosesNothing(t *testing.T) {
	w := newWorld(t, 1)
	f := w.follow(w.follow(w.origin, "first"), "second")
	feed, before := harness.Follow(t, f.URL, 0), w.post(2)
	w.origin.Kill()
	w.origin.Start(t)
	harness.AwaitHealth(t, w.origin)
	f.AwaitOutput(t, "seq has jumped")
	time.Sleep(3 * time.Second)
	require.NoError(t, f.Health(t.Context()))
	waiting := w.tap(f, whole, "cursor=%d", before.Last().Seq-1) // no event follows the jump yet
	require.Len(t, waiting.settled(), 1)
	after := w.post(2)
	require.Greater(t, after[len(before)].Seq, before.Last().Seq+1, "the seq has jumped")
	require.Equal(t, after, feed.AwaitHead(t, after.Last().DID, after.Last().Head.CID))
	require.Equal(t, frames(after[len(before)-1:]), waiting.settled())
}
