package triage

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// unfollowed runs the world for a time as a sequencer does that has no change feed.
func (w *world) unfollowed(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(10 * time.Millisecond) {
		for busy := true; busy; {
			for did, stored := range w.stored {
				w.stored[did] = control.StoredIdentity{Identity: stored.Identity}
			}
			if q := w.core.NextQuery(w.now); q != nil {
				w.answerQuery(q)
			} else {
				busy = w.answerLookups()
			}
		}
		w.settle()
		w.core.Tick(w.now)
	}
}

func TestWithNoFeedAnEventWaitsForALookupThatBeganAfterIt(t *testing.T) {
	w, h := twoAccounts()
	w.roundTrip = 100 * time.Millisecond
	h.commit(alice, key1)
	w.unfollowed(50 * time.Millisecond)
	h.commit(alice, key1)
	h.commit(alice, key1)
	w.unfollowed(10 * time.Millisecond)
	require.Len(t, w.asked, 1, "one lookup at a time")
	w.unfollowed(60 * time.Millisecond)
	require.Equal(t, []string{"1"}, w.take())

	w.publish(alice, w.host("new.example"), key1)
	w.unfollowed(patience + 2*longestRetry)
	require.Equal(t, []string{"!2", "!3"}, w.take())
}

func TestAFailingSiteOnlyDelays(t *testing.T) {
	const did = "did:web:alice.example"
	for name, fail := range map[string]func(*world){
		"no answer":   func(w *world) { w.down = true },
		"no document": func(w *world) { w.directory[did] = model.Unusable },
	} {
		w, h := twoAccounts()
		w.know(did, h, key1)
		fail(w)
		for range 3 {
			h.commit(did, key1)
			w.unfollowed(time.Second)
		}
		require.Empty(t, w.take(), name)
		w.down = false
		w.publish(did, h, key1)
		w.unfollowed(longestRetry)
		require.Equal(t, []string{"1", "2", "3"}, w.take(), name)
	}
}

func TestAccountsUnderASecondNameCostOneLookup(t *testing.T) {
	w, _ := twoAccounts()
	alias := w.host("alias.example")
	for i := range 20 {
		alias.commit(alice, key1)
		w.pass(time.Duration(i) * 5 * time.Second)
	}
	require.Len(t, w.take(), 20)
	require.Equal(t, map[string]int{"wrong_host": 20}, alias.refused)
	require.Equal(t, map[string]int{alice: 1}, w.lookups)
}

func TestWhileTheFeedIsDownNoStoredIdentityRefusesOrIsCached(t *testing.T) {
	w, h := twoAccounts()
	next := w.host("new.example")
	h.commit(alice, key1)
	next.commit(alice, key1)
	w.pass(time.Second)
	require.Equal(t, []string{"1"}, w.take())

	w.down = true
	w.core.SetFollowed(false)
	w.now = w.now.Add(longestRetry)
	w.core.Tick(w.now)
	q := w.core.NextQuery(w.now)
	require.Equal(t, []string{alice}, q.Disputed)
	w.stored[alice] = control.StoredIdentity{Identity: w.stored[alice].Identity}
	w.answerQuery(q)
	h.commit(alice, key1)
	h.commit(bob, key1)
	w.pass(time.Hour)
	require.Equal(t, []string{"3"}, w.take())

	w.down = false
	w.know(alice, next, key1)
	w.core.SetFollowed(true)
	w.pass(patience + 3*longestRetry)
	require.Equal(t, "[1 !2]", fmt.Sprint(w.take()))
}

func TestEventsThatAwaitLookupsFlowSoonAfterTheSequencerGivesUpOnTheDirectory(t *testing.T) {
	const accounts = 3000
	w := newWorld()
	h := w.host("a")
	h.cost, w.down, w.roundTrip = 1000, true, 10*time.Second
	w.core.SetFollowed(false)
	for i := range accounts {
		h.commit(fmt.Sprint("did:plc:", i), key1)
	}
	w.pass(time.Second)
	require.Empty(t, w.take())
	for i := range accounts {
		w.know(fmt.Sprint("did:plc:", i), h, key1)
	}
	w.pass(2 * time.Second)
	require.Len(t, w.take(), accounts)
}

func TestADeletionThatTookItsDocumentGoesToTheSequencer(t *testing.T) {
	w, h := twoAccounts()
	h.send(event.NewAccount("did:web:gone.example", false, "deleted"), nil)
	h.send(event.NewAccount("did:web:gone.example", true, ""), nil)
	w.pass(2 * patience)
	require.Equal(t, []string{"1", "!2"}, w.take())
}

func TestABarrierWaitsOnlyForItsOwnAccount(t *testing.T) {
	w, h := twoAccounts()
	w.failsFor = "did:plc:odd"
	h.commit(w.failsFor, key1)
	h.commit(alice, key1)
	upTo := model.StreamPosition{Cursor: 2}
	odd, sound := &Barrier{Source: h.source, DID: w.failsFor, UpTo: upTo}, &Barrier{Source: h.source, DID: alice, UpTo: upTo}
	require.False(t, w.core.Passed(sound))
	for range 3 {
		require.False(t, w.core.Passed(odd))
		w.core.Passed(sound)
		w.pass(time.Second)
	}
	require.True(t, w.core.Passed(sound))
}

func TestALookupThatHangsKeepsNoFrameOfAHostThatWasDropped(t *testing.T) {
	w := newWorld()
	w.roundTrip = time.Hour
	h := w.host("new.example")
	var frames []weak.Pointer[event.Event]
	for _, did := range []string{alice, bob, alice} {
		ev := &event.Event{Kind: event.Commit, DID: did}
		frames = append(frames, weak.Make(ev))
		h.send(ev, nil)
	}
	w.pass(time.Second)
	require.Len(t, w.asked, 2)
	w.core.Drop(h.source)
	runtime.GC()
	for i, frame := range frames {
		require.Nil(t, frame.Value(), "event %d is charged to nobody, and is still in memory", i+1)
	}
	w.roundTrip = 0
	w.pass(time.Second)
	require.Empty(t, w.take())
	require.Zero(t, h.held+h.owed)
}

func TestABatchKnowsOfAWatermarkOnlyIfAllItsEventsWereJudgedAfterIt(t *testing.T) {
	w, h := twoAccounts()
	var watermarks []int64
	w.onBatch = func(b *Batch) { watermarks = append(watermarks, b.Watermark) }
	h.commit(alice, key1)
	w.settle()
	h.commit(alice, key1)
	w.core.SetWatermark(7, w.now.Add(time.Microsecond))
	w.settle()
	h.commit(alice, key1)
	w.settle()
	require.Equal(t, []int64{0, 0, 7}, watermarks)
	require.Equal(t, 2, w.queried)
}
