package triage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

func TestACommitSentAgainUnderNewSeqsIsNotStored(t *testing.T) {
	w, h := twoAccounts()
	h.commitAt(alice, 20)
	w.settle()
	h.commitAt(alice, 20)
	w.settle()
	require.Equal(t, []string{"1", "2"}, w.take(), "until it is relayed, it may yet be needed")

	w.relayed(alice, model.Relayed{Host: h.source.ID, Seq: 1, Rev: 20})
	for range 100 {
		h.commitAt(alice, 20)
	}
	h.commitAt(alice, 30)
	w.settle()
	require.Equal(t, []string{"103"}, w.take())
	require.EqualValues(t, 103, h.settled.Cursor)
	require.Zero(t, h.owed)
}

func TestAnOldRevInANewEventStillMarksItsAccount(t *testing.T) {
	w, h := twoAccounts()
	h.commitAt(alice, 20)
	w.settle()
	w.relayed(alice, model.Relayed{Host: h.source.ID, Seq: 1, Rev: 20})
	h.commitAt(alice, 10)
	fork := &event.Event{Kind: event.Commit, DID: alice, Rev: 20}
	fork.Commit[5] = 1
	h.send(fork, nil)
	w.settle()
	require.Equal(t, []string{"1", "!2", "!3"}, w.take())
}

func TestAnOldHostsCommitIsReportedThoughTheNewHostsCameFirst(t *testing.T) {
	w, h := twoAccounts()
	h.commitAt(alice, 20)
	w.settle()
	w.relayed(alice, model.Relayed{Host: h.source.ID, Seq: 1, Rev: 20})
	w.host("old").commitAt(alice, 10)
	w.pass(2 * patience)
	require.Len(t, w.claims, 2)
	require.Equal(t, model.ClaimRefusal, w.claims[1].Kind)
	require.EqualValues(t, 10, w.claims[1].Head.Rev)
}

func TestRewindGivesBackEverythingAndNamesWhereToReadAgain(t *testing.T) {
	w, h := twoAccounts()
	w.down = true
	h.commitAt(alice, 10)
	h.commitAt("did:plc:new", 10)
	h.commitAt(alice, 20)
	w.settle()
	require.Positive(t, h.held)
	finished, read := w.core.Drop(h.source)
	w.pass(TickInterval)
	require.EqualValues(t, []int64{1, 3}, []int64{finished.Cursor, read.Cursor})
	require.Zero(t, h.held)
}

// After a rewind and a lost activation, it is the only sign that the account is active.
func TestAnOldRevAfterAResetMarksOnlyAnInactiveAccount(t *testing.T) {
	for name, c := range map[string]struct {
		statuses []bool
		want     []string
	}{
		"active":       {nil, []string{"1"}},
		"inactive":     {[]bool{false}, []string{"1", "2", "!3"}},
		"active again": {[]bool{false, true}, []string{"1", "2", "3"}},
	} {
		t.Run(name, func(t *testing.T) {
			w, h := twoAccounts()
			h.commitAt(alice, 20)
			w.settle()
			w.relayed(alice, model.Relayed{Host: h.source.ID, Seq: 1, Rev: 20})
			h.epoch++
			for _, active := range c.statuses {
				h.send(event.NewAccount(alice, active, ""), nil)
			}
			h.commitAt(alice, 10)
			w.settle()
			require.Equal(t, c.want, w.take())
		})
	}
}
