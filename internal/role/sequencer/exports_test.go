package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
)

// K47.
func TestATotalOfExportsOutlivesItsLeader(t *testing.T) {
	r := newRig(t, Config{})
	const fetched = 100 << 30
	for range 2 {
		call(r, control.ShareExports, []control.ExportCharge{{Total: "greedy", Bytes: fetched / 2}})
	}
	r.eventually(func() bool {
		saved, err := r.state.ExportTallies()
		return err == nil && saved["greedy"].Bytes > fetched/2
	})
	r.restart()
	debts := call(r, control.ShareExports, []control.ExportCharge{{Total: "greedy"}, {Total: "other"}})
	require.InEpsilon(t, fetched, debts[0].Bytes, 0.01)
	require.Zero(t, debts[1].Bytes)
}
