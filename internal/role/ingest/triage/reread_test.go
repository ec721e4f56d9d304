package triage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (h *testHost) commitAt(did string, rev tid.TID) {
	ev := &event.Event{Kind: event.Commit, DID: did, Rev: rev}
	copy(ev.Commit[:], key1[:2])
	h.send(ev, nil)
}

func (w *world) relayed(did string, relayed model.Relayed) {
	stored := w.stored[did]
	stored.Relayed = relayed
	w.stored[did] = stored
}

func TestANewReaderClaimsOnlyWhatWasNotRelayed(t *testing.T) {
	w, h := twoAccounts()
	h.source.claimed.Cursor = 7
	w.relayed(alice, model.Relayed{Host: h.source.ID, Seq: 7, Rev: 70})
	w.relayed(bob, model.Relayed{Host: h.source.ID, Seq: 1, Rev: 10})
	h.commitAt(bob, 10)
	h.commitAt(bob, 20) // it waited for the directory
	h.commitAt(alice, 30)
	w.settle()
	h.commitAt(alice, 40) // her identity is cached by now
	h.notice(alice, event.Account)
	h.commitAt(bob, 5) // a rewind that the sequencer has yet to see
	h.commitAt(alice, 70)
	w.settle()
	h.commitAt(alice, 80)
	w.settle()
	require.ElementsMatch(t, []string{"2", "5", "!6", "8"}, w.take())
	require.EqualValues(t, 8, h.settled.Cursor)
	require.Zero(t, h.owed)
	require.Empty(t, w.core.lines)
}

func TestARereadCommitIsClaimedUnlessItIsOldInEveryWay(t *testing.T) {
	for name, relayed := range map[string]model.Relayed{
		"another host":  {Host: 2, Seq: 9, Rev: 90},
		"another epoch": {Host: 1, Epoch: 1, Seq: 9, Rev: 90},
		"a later seq":   {Host: 1, Rev: 90},
		"a higher rev":  {Host: 1, Seq: 9, Rev: 9},
	} {
		w, h := twoAccounts()
		h.source.claimed.Cursor = 9
		w.relayed(alice, relayed)
		h.commitAt(alice, 10)
		w.settle()
		require.Equal(t, []string{"1"}, w.take(), name)
	}
}

func TestRelayedCommitsOfAnAccountThatHasSinceMovedHoldNoCursor(t *testing.T) {
	w, h := twoAccounts()
	h.source.claimed.Cursor = 1
	w.know(alice, w.host("new.example"), key1)
	w.relayed(alice, model.Relayed{Host: h.source.ID, Seq: 1, Rev: 10})
	h.commitAt(alice, 10)
	w.settle()
	require.EqualValues(t, 1, h.settled.Cursor)
	require.Empty(t, w.lookups)
}
