package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func (r *rig) advance(to model.StreamPosition) {
	b := r.batch()
	b.Progress = []model.HostProgress{{Host: hostA, Assignment: 1, Position: to}}
	r.must(Command{Batch: b})
}

// The sweep after the reset may have passed over the account, if the directory then named no host for it.
func TestACommitThatAResetHasOvertakenHasItsAccountChecked(t *testing.T) {
	for epoch, checked := range []bool{false, true} {
		r := newRig(t)
		waited := r.commit(alice, 0, minute(0))
		r.advance(model.StreamPosition{Epoch: uint32(epoch), Cursor: waited.HostSeq + 1})
		r.submit(waited)
		r.expect(label(waited))
		require.Equal(t, checked, r.get(alice).Mark != 0)
	}
}

// Refusals leave no trace by which a replay of their events would be known.
func TestANewStatusFromBehindTheCursorIsChecked(t *testing.T) {
	for name, c := range map[string]struct {
		status          string
		passed, checked bool
	}{
		"behind the cursor": {status: "deactivated", passed: true, checked: true},
		"in its turn":       {status: "deactivated"},
		"no change":         {passed: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.submit(r.commit(alice, 0, minute(0)))
			status := r.statusAt(c.status, minute(1))
			if c.passed {
				r.advance(model.StreamPosition{Cursor: status.HostSeq + 1})
			}
			r.submit(status)
			require.Equal(t, c.checked, r.get(alice).Mark != 0)
		})
	}
}
