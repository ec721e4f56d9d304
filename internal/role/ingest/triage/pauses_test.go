package triage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

// pauseBehindANewKey has carol's commit fail with the directory's key, at seq 1. Her inactive status follows an hour later.
func pauseBehindANewKey(meanwhile func(*world)) (*world, *testHost) {
	w, h := twoAccounts()
	w.know(carol, h, key2)
	h.commitAt(carol, 1)
	w.pass(time.Hour)
	meanwhile(w)
	h.notice(carol, event.Account)
	w.pass(time.Second)
	return w, h
}

func TestAStatusStaysBehindACommitWhoseKeyComesWithinAMinute(t *testing.T) {
	for name, show := range map[string]func(*world, *testHost){
		"in the change feed": func(w *world, h *testHost) { w.know(carol, h, key1) },
		"only in a lookup":   func(w *world, h *testHost) { w.publish(carol, h, key1) },
		"to the next reader": func(w *world, h *testHost) { h.handOver(); w.pass(time.Second); w.publish(carol, h, key1) },
	} {
		t.Run(name, func(t *testing.T) {
			w, h := pauseBehindANewKey(func(*world) {})
			require.EqualValues(t, 2, h.settled.Cursor, "the cursor is held back")
			w.pass(keyPatience - 5*time.Second)
			show(w, h)
			w.pass(keyPatience + 5*time.Second)
			require.Equal(t, []int64{1, 2}, w.accepted(carol))
			w.requireIdle(t, h)
		})
	}
}

func TestAStatusWaitsOnlySoLongForAKey(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*world)
		within time.Duration
	}{
		"that never comes":     {func(*world) {}, keyPatience},
		"if the lookup fails":  {func(w *world) { w.down = true }, keyPatience},
		"if the lookup hangs":  {func(w *world) { w.roundTrip = time.Hour }, keyPatience + patience},
		"that no commit needs": {func(w *world) { s := w.stored[carol]; s.Relayed = model.Relayed{Rev: 1}; w.stored[carol] = s }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := pauseBehindANewKey(c.before)
			w.pass(c.within)
			require.Equal(t, []int64{2}, w.accepted(carol))
		})
	}
}

func TestALaterCommitUnderThePresentKeyEndsAStatusesWait(t *testing.T) {
	w, h := pauseBehindANewKey(func(*world) {})
	h.send(&event.Event{Kind: event.Account, DID: carol, Active: true}, nil)
	h.commit(carol, key2)
	w.pass(time.Second)
	require.Equal(t, []int64{2, 3, 4}, w.accepted(carol))
}
