//go:build regress

package backfill

import (
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func (a *account) hasNotes() bool {
	for name := range a.records {
		if path.Dir(name) == notes {
			return !a.hidden
		}
	}
	return false
}

// flip creates a note, or deletes it.
func (a *account) flip(key int) atptest.Write {
	if gone := remove(notes, key); a.records[gone.Path] != 0 {
		return gone
	}
	return a.put(notes, key)
}

func TestAnAccountKeepsItsPlaceForAsLongAsItHasAnyRecord(t *testing.T) {
	w, chance := newWorld(t), rand.New(rand.NewPCG(harness.Seed(), 1))
	for range 8 {
		w.old(2, notes, likes)
	}
	w.start(1, "--keep-records=all")
	w.requireFirstAnswer()
	joined, _ := w.members("", 100)
	// One listing takes a page at each step. It owes the accounts that have been members ever since it began.
	var cursor string
	var owed, given []string
	for step := range 300 {
		a, key := w.accounts[chance.IntN(len(w.accounts))], chance.IntN(2)
		switch turn := chance.IntN(10); {
		case a.hidden:
			a.setStatus("")
		case turn == 0:
			a.setStatus("deactivated")
		case turn < 3:
			a.unseen(a.flip(key))
			a.write(a.put(likes, key))
		case turn < 5:
			a.write(a.flip(0), a.flip(1))
		case turn < 8:
			a.write(a.flip(key))
		default:
			a.write(a.put(notes, key))
		}
		time.Sleep(promised)
		w.awaitTruth()
		if isIt := func(did string) bool { return did == a.DID }; !a.hasNotes() {
			joined, owed, given = slices.DeleteFunc(joined, isIt), slices.DeleteFunc(owed, isIt), slices.DeleteFunc(given, isIt)
		} else if !slices.Contains(joined, a.DID) {
			joined = append(joined, a.DID)
		}
		listed, _ := w.members("", 100)
		require.True(t, slices.Equal(joined, listed), "step %d, of %s:\n%v\n%v", step, a.DID, joined, listed)

		if cursor == "" {
			owed, given = slices.Clone(joined), nil
		}
		listed, cursor = w.members(cursor, 1)
		for _, did := range listed {
			require.NotContains(t, given, did)
		}
		if given = append(given, listed...); cursor == "" {
			require.Subset(t, given, owed)
		}
		if step%50 == 49 { // which brings a purge, and has the node forget the listing
			harness.Leap(t, 130*time.Minute, 65*time.Minute, w.nodes...)
			w.restart()
		}
	}
}

func TestASavedCursorGivesTheAccountsThatJoinAgain(t *testing.T) {
	w := newWorld(t)
	for range 6 {
		w.old(1, notes, likes)
	}
	w.keepAll()
	w.requireFirstAnswer()
	first, cursor := w.members("", 5)
	deletes, pauses, syncs, stays := w.byDID[first[0]], w.byDID[first[1]], w.byDID[first[2]], w.byDID[first[3]]
	deletes.write(remove(notes, 0))
	pauses.setStatus("deactivated")
	syncs.unseen(remove(notes, 0))
	syncs.sync()
	stays.write(stays.put(notes, 1), remove(notes, 0))
	time.Sleep(promised)
	w.awaitTruth()
	deletes.write(deletes.put(notes, 1))
	pauses.setStatus("")
	syncs.write(syncs.put(notes, 1))
	w.awaitTruth()
	all, _ := w.members("", 100)
	rest, _ := w.members(cursor, 100)
	require.Len(t, rest, 4)
	require.Equal(t, all[2:], rest)
}
