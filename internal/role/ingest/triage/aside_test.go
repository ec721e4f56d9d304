package triage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const carol, site = "did:plc:carol", "did:web:carol.example"

// accepted lists the host seqs of an account's claims since the last take, without refusals.
func (w *world) accepted(did string) (seqs []int64) {
	for _, claim := range w.claims {
		if claim.DID == did && claim.Kind != model.ClaimRefusal {
			seqs = append(seqs, claim.HostSeq)
		}
	}
	return seqs
}

func (w *world) requireIdle(t *testing.T, h *testHost) {
	t.Helper()
	w.pass(time.Second)
	require.Empty(t, h.aside)
	require.Empty(t, w.core.lines)
	require.Zero(t, w.core.asides.len())
	require.Zero(t, w.core.Waiting())
	require.Zero(t, h.held)
	require.Zero(t, h.owed)
}

// X3.
func TestEventsGoOutInOrderHoweverLateTheDirectoryBearsThemOut(t *testing.T) {
	for name, c := range map[string]struct {
		did    string
		before func(*world, *testHost)
	}{
		"a move":              {carol, func(w *world, _ *testHost) { w.know(carol, w.host("old.example"), key1) }},
		"a new key":           {carol, func(w *world, h *testHost) { w.know(carol, h, key2) }},
		"a late record":       {carol, func(*world, *testHost) {}},
		"no answer":           {carol, func(w *world, _ *testHost) { w.failsFor = carol }},
		"a site that is away": {site, func(w *world, _ *testHost) { w.failsFor = site }},
	} {
		for _, late := range []time.Duration{5 * time.Second, 2 * patience, time.Hour} {
			for _, handOver := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", late, " ", handOver), func(t *testing.T) {
					w, h := twoAccounts()
					c.before(w, h)
					for rev := range tid.TID(3) {
						h.commitAt(c.did, rev+1)
						h.commitAt(alice, rev+1)
					}
					w.pass(time.Second)
					require.EqualValues(t, 6, h.settled.Cursor, "the cursor is held back")
					require.Equal(t, []int64{2, 4, 6}, w.accepted(alice))
					if handOver {
						h.handOver()
					}
					w.pass(late)
					require.Empty(t, w.accepted(c.did))

					w.failsFor = ""
					w.know(c.did, h, key1)
					h.commitAt(c.did, 4)
					w.pass(2 * longestRetry)
					require.Equal(t, []int64{1, 3, 5, 7}, w.accepted(c.did))
					require.LessOrEqual(t, h.reread, 1)
					w.requireIdle(t, h)
				})
			}
		}
	}
}

func TestAReturnWithANewKeyWaitsForNoCommitThatWasRefusedThere(t *testing.T) {
	w, h := twoAccounts()
	w.know(carol, w.host("other.example"), key1)
	h.commitAt(carol, 1)
	w.pass(2 * patience)
	w.know(carol, h, key2)
	h.notice(carol, event.Account)
	w.pass(time.Second)
	require.Equal(t, []int64{2}, w.accepted(carol))

	w.know(carol, h, key1)
	w.pass(longestProbe)
	require.Equal(t, []int64{2, 1}, w.accepted(carol), "the directory may yet name its key")
}

func TestASilentAccountIsReadAgainWithinAMinuteOfTheAnswer(t *testing.T) {
	w, h := twoAccounts()
	h.notice(carol, event.Account)
	h.commitAt(carol, 1)
	w.pass(5 * time.Hour)
	require.Less(t, w.lookups[carol], 400)
	w.publish(carol, h, key1)
	w.pass(longestProbe + time.Second)
	require.Equal(t, []int64{1, 2}, w.accepted(carol))
	w.requireIdle(t, h)
}

// S2, and N01.
func TestAccountsThatGetNoAnswerNeitherStopTheirHostNorLoseAnEvent(t *testing.T) {
	w, h := twoAccounts()
	w.failsFor, h.cost = "did:plc:odd", 1<<20
	sent := map[string][]int64{}
	for i := range 200 {
		if h.paused {
			w.pass(patience + time.Second)
			require.False(t, h.paused)
		}
		did := fmt.Sprint(w.failsFor, i%10)
		w.publish(did, h, key1)
		h.commitAt(did, tid.TID(i+1))
		sent[did] = append(sent[did], h.seq)
		w.pass(TickInterval)
	}
	require.Equal(t, h.seq, h.settled.Cursor)
	w.failsFor = ""
	w.pass(5 * time.Minute)
	for did, seqs := range sent {
		require.Equal(t, seqs, w.accepted(did))
	}
	require.Empty(t, h.refused)
	w.requireIdle(t, h)
}

// K24.
func TestACommitThatAMoveOvertookIsReadAgainAfterTheMoveBack(t *testing.T) {
	w, h := twoAccounts()
	w.verdict = model.WrongHost
	h.commitAt(alice, 1)
	w.settle()
	w.verdict, w.claims = "", nil
	w.know(alice, w.host("new.example"), key1)
	w.pass(time.Hour)
	require.Zero(t, h.reread)

	w.know(alice, h, key1)
	barrier := &Barrier{Source: h.source, DID: alice, UpTo: h.settled}
	for start := w.now; !w.core.Passed(barrier); w.pass(TickInterval) {
		require.Less(t, w.now.Sub(start), 2*time.Second)
	}
	require.Equal(t, []int64{1}, w.accepted(alice), "repair must not get ahead of it")
}

func TestABarrierPassesEventsThatTheDirectoryIsStillAgainst(t *testing.T) {
	w, h := twoAccounts()
	h.commit(alice, forged)
	w.pass(time.Hour)
	barrier := &Barrier{Source: h.source, DID: alice, UpTo: h.settled}
	require.False(t, w.core.Passed(barrier))
	w.settle()
	w.core.Passed(barrier)
	w.pass(time.Second)
	require.True(t, w.core.Passed(barrier))

	h.commit(alice, key1)
	w.requireIdle(t, h)
}

func TestAnOlderCommitUnderTheOldKeyDoesNotDisproveANewOne(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 2 * patience} {
		w, h := twoAccounts()
		early := &event.Event{Kind: event.Commit, DID: alice, Rev: 9}
		copy(early.Commit[:], key2[:2])
		h.send(early, nil)
		w.pass(gap)
		h.commitAt(alice, 5)
		w.pass(time.Second)
		w.know(alice, h, key2)
		w.pass(longestProbe)
		require.Equal(t, []int64{2, 1}, w.accepted(alice))
	}
}

func TestAnEventIsReadAgainThoughItsRefusalIsStillInLine(t *testing.T) {
	w, h := twoAccounts()
	h.commitAt(alice, 1)
	w.answerQuery(w.core.NextQuery(w.now))
	slow := w.core.NextChecks(1)[0]
	early := &event.Event{Kind: event.Commit, DID: alice, Rev: 2}
	copy(early.Commit[:], key2[:2])
	h.send(early, nil)
	w.pass(2 * patience)
	w.know(alice, h, key2)
	w.pass(longestProbe)
	require.Equal(t, 1, h.reread)
	w.verified(slow)
	w.pass(time.Second)
	require.Equal(t, []string{"1", "!2", "2"}, w.take())
	w.requireIdle(t, h)
}

func TestWhatAFormerHostSaidOfAnAccountIsNotRepeatedAfterItsReturn(t *testing.T) {
	for returned, want := range map[bool][]int64{false: {1, 3, 4}, true: {1, 4}} {
		w, h := twoAccounts()
		w.know(alice, w.host("new.example"), key1)
		h.commitAt(alice, 1)
		h.send(event.NewAccount(alice, false, "deleted"), nil)
		sync := &event.Event{Kind: event.Sync, DID: alice, Rev: 2}
		copy(sync.Commit[:], key1[:2])
		h.send(sync, nil)
		h.commitAt(alice, 3)
		w.pass(2 * patience)
		w.returned = map[string]bool{alice: returned}
		w.know(alice, h, key1)
		w.pass(longestProbe)
		require.Equal(t, want, w.accepted(alice))
	}
}

func TestAnAccountIsCheckedIfItsEventsCannotBeReadAgain(t *testing.T) {
	for name, lose := range map[string]func(*testHost){
		"no second connection": func(h *testHost) { h.replays = false },
		"erased":               func(h *testHost) { h.log[0].DID = bob },
		"a reset":              func(h *testHost) { h.log[0].Rev++; h.epoch++; h.send(nil, nil) },
		"a dropped backlog":    func(h *testHost) { h.source.oldest++; h.epoch++; h.send(nil, nil) },
	} {
		w, h := twoAccounts()
		h.commitAt(carol, 7)
		w.pass(2 * patience)
		lose(h)
		w.claims = nil
		w.know(carol, h, key1)
		h.commitAt(carol, 8)
		if w.pass(patience); !h.replays {
			require.Empty(t, w.claims, "it may yet take one")
			w.pass(rereadPatience)
		}
		require.Len(t, w.claims, 2, name)
		require.Equal(t, model.ClaimRefusal, w.claims[0].Kind, name)
		require.EqualValues(t, 7, w.claims[0].Head.Rev, name)
		require.Equal(t, []int64{h.seq}, w.accepted(carol), name)
		w.requireIdle(t, h)
	}
}

func TestTheSequencerHearsOfAnOldHostsCommitThatAnEarlierReaderSetAside(t *testing.T) {
	w, h := twoAccounts()
	w.know(alice, w.host("new.example"), key1)
	h.commitAt(alice, 7)
	w.pass(time.Second)
	h.handOver()
	w.pass(time.Hour)
	require.EqualValues(t, 7, w.claims[0].Head.Rev)
	require.Equal(t, []string{"!1"}, w.take())
}

func TestWhatAHostSetsAsideIsBoundedAndExpires(t *testing.T) {
	w, h := twoAccounts()
	h.cost = 1000
	for i := range 2 * AsidePerHost {
		h.commit(fmt.Sprint("did:plc:nobody", i), key1)
	}
	w.pass(3 * patience)
	require.Len(t, h.aside, AsidePerHost)
	require.Equal(t, h.seq, h.settled.Cursor)

	clear(w.lookups)
	w.pass(time.Minute)
	lookups := 0
	for _, n := range w.lookups {
		lookups += n
	}
	require.LessOrEqual(t, lookups, int((time.Minute+probesAllowed)/probeCost))
	w.now = w.now.Add(model.ReplayWindow)
	w.requireIdle(t, h)
}

func TestARepeatOfAnEventThatWasSetAsideDoesNotLetItsSuccessorGoFirst(t *testing.T) {
	w, h := twoAccounts()
	h.commitAt(carol, 1)
	h.commitAt(carol, 2)
	w.pass(time.Second)
	h.handOver()
	w.know(carol, h, key1)
	h.owed += h.cost
	w.core.Arrive(&Item{Source: h.source, Event: new(h.log[0]), Position: h.settled, Read: w.now, Cost: h.cost}, w.now)
	w.pass(time.Second)
	require.Equal(t, []int64{1, 2, 1}, w.accepted(carol))
	w.requireIdle(t, h)
}

func TestAnswersThatCrossLetNoEventPassThoseThatWereSetAside(t *testing.T) {
	for name, denialFirst := range map[string]bool{"the denial comes first": true, "it comes last": false} {
		t.Run(name, func(t *testing.T) {
			w, h := twoAccounts()
			w.know(carol, w.host("old.example"), key1)
			w.failsFor = carol
			h.commitAt(carol, 1)
			w.pass(time.Second)
			h.handOver()
			w.failsFor, w.roundTrip = "", time.Hour
			h.commitAt(carol, 2)
			w.settle()
			h.commitAt(carol, 3)
			lookup, query, denial := w.asked[0], w.core.NextQuery(w.now), []control.StoredIdentity{w.stored[carol]}
			w.asked, w.roundTrip = nil, 0

			if w.publish(carol, h, key1); denialFirst {
				w.core.Stored(query, denial, w.now)
			}
			if w.answerLookup(lookup); !denialFirst {
				w.core.Stored(query, denial, w.now)
			}
			w.verified(w.core.NextChecks(1)[0])
			w.pass(2 * longestRetry)
			require.Equal(t, []int64{1, 2, 3}, w.accepted(carol))
			w.requireIdle(t, h)
		})
	}
}

// Repair waits for what the sequencer has as set aside.
func TestAnOvertakenCommitThatNobodyIsToReadAgainLeavesNoRecord(t *testing.T) {
	for name, stage := range map[string]func(*world, *testHost) (meanwhile func()){
		"there is no room": func(w *world, h *testHost) func() {
			for i := range AsidePerHost {
				h.commit(fmt.Sprint("did:plc:nobody", i), key1)
			}
			w.pass(3 * patience)
			return func() {}
		},
		"its reader has begun again": func(_ *world, h *testHost) func() { return h.handOver },
	} {
		t.Run(name, func(t *testing.T) {
			w, h := twoAccounts()
			meanwhile := stage(w, h)
			w.verdict = model.WrongHost
			w.onBatch = func(b *Batch) {
				if len(b.Items) > 0 && w.verdict != "" {
					meanwhile()
					w.verdict, h.aside[alice] = "", model.SetAside{DID: alice, From: h.seq, Through: h.seq}
				}
			}
			h.commitAt(alice, 1)
			w.pass(time.Second)
			require.Empty(t, w.verdict)
			require.Zero(t, h.aside[alice])
		})
	}
}
