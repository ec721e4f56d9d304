package triage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

const alice, bob = "did:plc:alice", "did:plc:bob"

// twoAccounts returns a host with alice and bob, whom the sequencer knows.
func twoAccounts() (*world, *testHost) {
	w := newWorld()
	h := w.host("pds.example")
	w.know(alice, h, key1)
	w.know(bob, h, key1)
	return w, h
}

func TestKnownAccountsAreNotLookedUp(t *testing.T) {
	w, h := twoAccounts()
	for range 3 {
		h.commit(alice, key1)
		w.settle()
	}
	require.Equal(t, []string{"1", "2", "3"}, w.take())
	require.Empty(t, w.lookups)
	require.Equal(t, 1, w.queried)
	require.EqualValues(t, 3, h.settled.Cursor)
}

func TestUnknownAccountWaitsOutAnOutageAlone(t *testing.T) {
	w, h := twoAccounts()
	w.publish("did:plc:new", h, key1)
	w.down = true
	h.commit(alice, key1)
	h.commit("did:plc:new", key1)
	h.commit(alice, key1)
	w.pass(time.Hour)
	require.Equal(t, []string{"1", "3"}, w.take())
	require.EqualValues(t, 3, h.settled.Cursor)
	require.Zero(t, h.owed, "a waiting event is not in the reader's window")

	w.down = false
	w.pass(longestRetry)
	require.Equal(t, []string{"2"}, w.take())
	require.EqualValues(t, 3, h.settled.Cursor)
}

func TestForgeryDoesNotBlockTheRealCommit(t *testing.T) {
	w, h := twoAccounts()
	w.down = true
	h.commit(alice, forged)
	h.notice(alice, event.Account)
	w.pass(time.Second)
	require.Empty(t, w.take())
	h.commit(alice, key1)
	w.settle()
	require.Equal(t, []string{"!1", "2", "3"}, w.take())
}

func TestTheOldKeyDoesNotDisproveANewOneBeforeTheDirectoryIsAsked(t *testing.T) {
	w, h := twoAccounts()
	h.commit(alice, key1)
	w.settle()
	w.take()
	w.roundTrip = 50 * time.Millisecond
	w.publish(alice, h, key2)
	h.commit(alice, key2)
	h.commit(alice, key1)
	w.pass(time.Second)
	require.Equal(t, []string{"2", "3"}, w.take(), "the sequencer refuses the last, whose claim names its key")
}

func TestEventsKeepTheirOrderAcrossALaggingRotation(t *testing.T) {
	w, h := twoAccounts()
	h.commit(alice, key2)
	h.notice(alice, event.Account)
	h.commit(alice, key2)
	h.commit(bob, key1)
	w.pass(20 * time.Second)
	require.Equal(t, []string{"4"}, w.take())
	w.publish(alice, h, key2)
	w.pass(longestRetry)
	require.Equal(t, []string{"1", "2", "3"}, w.take())
}

func TestEventIsRefusedAfterThirtySecondsOfDenial(t *testing.T) {
	w, h := twoAccounts()
	stranger := w.host("other.example")
	w.down = true
	h.commit(alice, forged)
	h.commit("did:plc:nobody", key1)
	stranger.commit(bob, key1)
	w.pass(time.Minute)
	w.down = false
	w.pass(patience - time.Second)
	require.Empty(t, w.take())
	w.pass(3 * longestRetry)
	require.ElementsMatch(t, []string{"!1", "!2", "!1"}, w.take())
	require.Equal(t, map[string]int{"signature": 1, "unknown_did": 1}, h.refused)
	require.Equal(t, map[string]int{"wrong_host": 1}, stranger.refused)
	require.Zero(t, w.core.Waiting())
}

func TestAForeignEventCostsFewLookups(t *testing.T) {
	w, _ := twoAccounts()
	stranger := w.host("other.example")
	stranger.commit(alice, key1)
	stranger.commit(bob, key1)
	w.pass(time.Second)
	w.know(bob, stranger, key1)
	w.pass(time.Second)
	require.Equal(t, []string{"2"}, w.take(), "the change feed ends the wait")
	w.pass(patience)
	require.Equal(t, []string{"!1"}, w.take())
	require.Equal(t, map[string]int{alice: 1, bob: 1}, w.lookups)
}

func TestInvalidEventWaitsUntilItsAccountCanBeMarked(t *testing.T) {
	w, h := twoAccounts()
	w.publish("did:plc:new", h, key1)
	h.send(&event.Event{Kind: event.Commit, DID: "did:plc:new"}, event.ErrInvalid)
	w.settle()
	require.Equal(t, []string{"!1"}, w.take())
	require.Contains(t, w.stored, "did:plc:new")
}

func TestAnIdentityEventPromptsOneLookupUnlessTheChangeFeedHasTheNews(t *testing.T) {
	const site = "did:web:site.test"
	w, h := twoAccounts()
	w.know(site, h, key1)
	w.down = true
	h.notice(alice, event.Identity)
	h.notice(site, event.Identity)
	h.commit(alice, key1)
	w.settle()
	require.ElementsMatch(t, []string{"1", "2", "3"}, w.take())
	require.Equal(t, map[string]int{site: 1}, w.lookups)

	w.down, w.lookups = false, map[string]int{}
	w.publish("did:plc:new", h, key1)
	h.notice("did:plc:new", event.Identity)
	w.pass(time.Minute)
	require.Equal(t, map[string]int{"did:plc:new": 1}, w.lookups)

	w.core.SetFollowed(false)
	w.down = true
	h.notice(alice, event.Identity)
	w.settle()
	w.down, w.lookups = false, map[string]int{}
	w.pass(time.Minute)
	require.Equal(t, map[string]int{alice: 1}, w.lookups, "the lookup that failed is made again")
}

func TestIdentityEventsPauseNoHost(t *testing.T) {
	w, h := twoAccounts()
	for i := range 100_000 {
		did := fmt.Sprint("did:plc:", i)
		w.know(did, h, key1)
		if h.notice(did, event.Identity); i%1000 == 0 {
			w.settle()
			require.False(t, h.paused, "after %d", i)
		}
	}
}

// The reference PDS sends a #sync under the former key for each account that moves in.
func TestAnOldKeysEventsHoldUpNoLaterOnesForLong(t *testing.T) {
	const count = 2000
	w, h := twoAccounts()
	w.roundTrip = time.Second
	for i := range count {
		did := fmt.Sprint("did:plc:", i)
		w.know(did, h, key2)
		h.commit(did, key1)
		h.commit(did, key2)
	}
	w.pass(6 * time.Second)
	require.Equal(t, 2*count, len(w.take()))
}

func TestReceiptEvictsAStaleIdentity(t *testing.T) {
	w, h := twoAccounts()
	w.verdict = model.WrongKey
	h.commit(alice, key1)
	w.settle()
	h.commit(alice, key1)
	w.settle()
	require.Equal(t, 2, w.queried)
	require.Equal(t, 2, h.refused["wrong_key"])
}

func TestHandOverIsNoRefusal(t *testing.T) {
	w, h := twoAccounts()
	w.verdict = model.StaleAssignment
	h.commit(alice, key1)
	w.settle()
	require.Len(t, w.claims, 1)
	require.Empty(t, h.refused)
}

func TestSlowDirectoryPausesAHostAndLosesNothing(t *testing.T) {
	w, h := twoAccounts()
	h.commit("did:plc:signup", key1)
	w.settle() // the directory denies it, for now
	w.roundTrip = 2 * time.Minute
	w.publish("did:plc:busy", h, key1)
	for h.cost = 100_000; !h.paused; w.settle() {
		h.commit("did:plc:busy", key1)
	}
	w.publish("did:plc:signup", h, key1)
	w.pass(time.Minute)
	require.True(t, h.paused)
	w.pass(2 * time.Minute)
	require.Empty(t, h.refused)
	require.Len(t, w.claims, int(h.seq))
}

func TestFloodsDoNotKeepAHostPaused(t *testing.T) {
	for name, accounts := range map[string]int{"one account": 1, "some": 100, "more than the lookup budget": 5000} {
		t.Run(name, func(t *testing.T) {
			w, h := twoAccounts()
			elsewhere := w.host("new.example")
			w.roundTrip = 50 * time.Millisecond
			h.cost = 20_000
			for i := range 5000 {
				did := fmt.Sprint("did:plc:", i%accounts)
				w.know(did, h, key2)
				if i%accounts%2 == 0 {
					w.know(did, elsewhere, key1)
				}
				h.commit(did, key1)
				if h.paused {
					w.pass(time.Second)
					require.False(t, h.paused)
				} else if i%100 == 0 {
					w.settle()
				}
			}
			w.pass(3 * time.Minute)
			require.Len(t, w.lookups, accounts, "no lookup is dropped")
			require.Equal(t, h.seq, h.settled.Cursor)
			require.Zero(t, w.core.Waiting())
		})
	}
}

func TestOnlyFailedLookupsAreSlowed(t *testing.T) {
	w, honest := twoAccounts()
	w.roundTrip = 50 * time.Millisecond
	flooder := w.host("flood.example")
	for i := range 3000 {
		flooder.commit(fmt.Sprint("did:plc:fake", i), key1)
		w.publish(fmt.Sprint("did:plc:real", i), honest, key1)
		honest.commit(fmt.Sprint("did:plc:real", i), key1)
	}
	w.pass(3 * time.Second)
	require.EqualValues(t, 3000, honest.settled.Cursor)
	require.InDelta(t, 3000+500+3*100, len(w.lookups), 20)

	w.roundTrip = 0
	w.pass(time.Second)
	require.Len(t, w.lookups, 6000, "a near directory is asked faster")
}

func TestCrowdedBufferPausesEachHostAtAnEqualShare(t *testing.T) {
	w, healthy := twoAccounts()
	w.down = true
	for i := range 100 {
		h := w.host(fmt.Sprint("host", i))
		for h.cost = 500_000; !h.paused; w.settle() {
			h.commit(fmt.Sprint("did:plc:", i, "-", h.seq), key1)
		}
		require.Zero(t, h.owed, "it takes nothing from the budget for live events")
		require.LessOrEqual(t, h.held, buffered/(i+1)+h.cost+stallCost)
	}
	healthy.commit(alice, key1)
	w.settle()
	require.Equal(t, []string{"1"}, w.take())
}

func TestHostsAreVerifiedInTurn(t *testing.T) {
	w := newWorld()
	backlog, busy, quiet := w.host("backlog"), w.host("busy"), w.host("quiet")
	for _, h := range []*testHost{backlog, busy, quiet} {
		w.know(h.name, h, key1)
		h.commit(h.name, key1)
	}
	w.settle()
	for range 1000 {
		backlog.commit("backlog", key1)
		busy.commit("busy", key1)
	}
	quiet.commit("quiet", key1)
	turns := map[*Source]int{}
	for _, it := range w.core.NextChecks(1) {
		turns[it.Source]++
	}
	require.Equal(t, []int{1, groupItems/2 - 1, groupItems / 2}, []int{turns[quiet.source], turns[busy.source], turns[backlog.source]})
}

func TestBatchesAdaptToLoad(t *testing.T) {
	w, h := twoAccounts()
	h.notice(alice, event.Account)
	w.pass(time.Second)

	w.now = w.now.Add(batchGap)
	h.notice(alice, event.Account)
	batch, _ := w.core.NextBatch(w.now)
	require.Len(t, batch.Items, 1, "a lone event goes at once")

	h.notice(alice, event.Account)
	batch, wait := w.core.NextBatch(w.now)
	require.Nil(t, batch)
	require.InDelta(t, batchGap, wait, 1e4)

	for range batchBytes / h.cost {
		h.notice(alice, event.Account)
	}
	batch, _ = w.core.NextBatch(w.now)
	require.Len(t, batch.Items, batchBytes/h.cost+1, "a full batch does not wait")
}

func TestIdleCoreSendsAnEmptyBatchEverySecond(t *testing.T) {
	w, batches := newWorld(), 0
	w.onBatch = func(*Batch) { batches++ }
	w.pass(10 * time.Second)
	require.InDelta(t, 12, batches, 2)
}

func TestCacheKeepsWhatIsUsed(t *testing.T) {
	now := time.Now()
	c, id := newCache(100, now), model.Identity{Host: "pds.example", Key: key1}
	c.put(alice, id, now, time.Minute)
	c.put(bob, id, now, time.Minute)
	for i := range 1000 {
		c.put(fmt.Sprint(i), id, now, time.Minute)
		_, ok := c.get(alice, now)
		require.True(t, ok)
	}
	require.LessOrEqual(t, len(c.young)+len(c.old), 200)
	_, ok := c.get(bob, now)
	require.False(t, ok)
	_, ok = c.get(alice, now.Add(time.Minute))
	require.False(t, ok, "it has expired")
}

func TestABatchWaitsALittleForEventsThatAreBeingVerified(t *testing.T) {
	w, h := twoAccounts()
	h.notice(alice, event.Account)
	w.pass(time.Second)

	for _, stuck := range []bool{false, true} {
		w.now = w.now.Add(batchGap)
		h.notice(alice, event.Account)
		h.commit(alice, key1)
		group := w.core.NextChecks(1)
		batch, wait := w.core.NextBatch(w.now)
		require.True(t, batch == nil)
		require.InDelta(t, batchGap/2, wait, 1e4)

		want := 1
		if stuck {
			w.now = w.now.Add(wait)
		} else {
			w.verified(group[0])
			want++
		}
		batch, _ = w.core.NextBatch(w.now)
		require.Equal(t, want, len(batch.Items))
	}
}
