package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// needsNoSecondHead8 serves only logs of Version8. It reports an account that nothing shows to have moved,
// whose first commits a head has confirmed, and whose next is dated between its lookup and now.
func (m *Machine) needsNoSecondHead8(a open, rev tid.TID) bool {
	timely := rev >= revAt(time.Unix(a.Resolved, 0)) && rev <= revAt(m.At.Add(model.StreamLag))
	return !a.hasMoved() && a.Move.Named && !a.doubts(a.Parked.Rev) && timely
}
