package triage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/beat"
)

func TestABusyNodeKeepsTheLeadersBeatAndItsPromise(t *testing.T) {
	w, h := twoAccounts()
	h.notice(alice, event.Account)
	w.pass(time.Second)
	var phase beat.Phase
	first := w.now.Add(-7 * time.Millisecond)
	phase.Hear(w.now.Sub(first), w.now)
	w.core.SetPace(3, false)
	w.core.SetPhase(phase)

	var batches []*Batch
	for step := 10; step < 800; step++ {
		if w.now = first.Add(time.Duration(step) * time.Millisecond); step < 400 {
			h.notice(alice, event.Account)
		}
		if batch, _ := w.core.NextBatch(w.now); batch != nil {
			if batches = append(batches, batch); len(batches) > 2 {
				require.Zero(t, step%20, "a batch closed off the beat")
			}
		}
	}
	require.InDelta(t, 31, len(batches), 1)
	require.False(t, batches[0].Steady, "a lone event promises nothing")
	last, before := batches[len(batches)-1], batches[len(batches)-2]
	require.True(t, before.Steady)
	require.True(t, !last.Steady && len(last.Items) == 0, "an empty batch ends the promise")
}
