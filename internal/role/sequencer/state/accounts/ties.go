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

// noteActivation ends the tie for the commits that follow in the host's stream.
func (m *Machine) noteActivation(a open, c *model.Claim) {
	if v := &a.Move; v.Tie != 0 && c.Kind == model.ClaimAccount && !c.Status.Inactive && revAt(time.UnixMicro(c.Time)) >= v.Since {
		m.change(a)
		v.Tie = min(v.Tie, max(v.Since, a.Parked.Rev+1, v.Denied.Rev+1)-v.Since)
	}
}
