package upkeep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

func TestAnErasureWaitsForAStoreThatIsSilentSinceARestore(t *testing.T) {
	w := &window{tb: t, dir: t.TempDir()}
	w.open()
	defer w.Close()
	w.fill(segmentEvents, false)
	silent := model.Node{ID: 7, Addr: "silent:2471"}
	w.apply(state.Command{Disband: true, Awaited: []model.Node{silent}})
	for _, id := range storeIDs {
		w.apply(state.Command{SetNodes: []model.Node{{ID: id, Roles: model.Store}}})
	}
	erasureWaitsFor := func() string { return new(Erasure).stillOnDisk(w, w.Summary(), &Archiving{}, new(Orphans), noVitals) }
	lossWaitsFor := func() error { return (&Leader{State: w.Machine, Vitals: noVitals}).unheard(w.Summary()) }

	for _, elapsed := range []time.Duration{time.Minute, time.Hour, 70 * time.Hour} {
		w.apply(state.Command{Tick: &state.Tick{Elapsed: elapsed, Retention: 72 * time.Hour}})
		require.Contains(t, erasureWaitsFor(), silent.Addr)
		require.ErrorContains(t, lossWaitsFor(), silent.Addr)
	}
	w.apply(state.Command{Tick: &state.Tick{Elapsed: time.Hour, Retention: 72 * time.Hour, Trim: segmentEvents}})
	require.NoError(t, lossWaitsFor(), "all that it can have has expired")
	require.Contains(t, erasureWaitsFor(), silent.Addr, "its disk still has the bytes")
	w.apply(state.Command{RemoveNode: &state.RemoveNode{ID: silent.ID}})
	require.NotContains(t, erasureWaitsFor(), silent.Addr)
}
