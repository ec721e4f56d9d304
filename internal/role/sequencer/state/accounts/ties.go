package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// The directory dates a return by its millisecond, so a rev from that one is tied: it may be from before or after.
// It counts as from the absence unless the host had shown by then that it knew of the return:
// it had announced the account as active, or it signed with a key under which the account has never left a host.

// back is the lowest rev that is dated after the return.
func (v *move) back() tid.TID { return v.Since + v.Tie }

func (v *move) tied(rev tid.TID) bool { return rev >= v.Since && v.datedAway(rev) }

// activation is a host's announcement of an account as active: its date, and the lowest rev that did not come before it.
type activation struct{ At, From tid.TID }

// noteActivation ends the tie for the commits that follow in the host's stream. If the move has no date yet, it does so then.
func (m *Machine) noteActivation(a open, c *model.Claim) {
	if v, at := &a.Move, c.Activated(); at != 0 && (v.Tie != 0 || v.Since != 0 && !v.Dated) {
		m.change(a)
		v.Activation = activation{revAt(time.UnixMicro(at)), max(a.Parked.Rev, v.Denied.Rev) + 1}
		v.endTie()
	}
}

func (v *move) endTie() {
	if !v.Dated {
		return
	}
	if v.Activation.At >= v.Since {
		v.Tie = min(v.Tie, max(v.Since, v.Activation.From)-v.Since)
	}
	v.Activation = activation{}
}
