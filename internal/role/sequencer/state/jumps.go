package state

import (
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// The list of jumps is replaced, never edited, because summaries hand it out.
// No rule reads it, so it may differ between voters until an upgrade brings the leader's.

// jump makes the next seq at least next.
func (m *Machine) jump(next model.Seq) {
	t := &m.totals
	// Stores may have extents that a state from a backup has yet to issue.
	t.LastExtent = max(t.LastExtent, model.ExtentID(next))
	if next <= t.Head+1 {
		return
	}
	jump := model.Jump{After: t.Head, Next: next}
	if m.upgraded() {
		jump.FromMicros, jump.UntilMicros = t.NextMicros, m.at.UnixMicro()
	}
	// Two jumps in a row stay two, since nodes and consumers have seen the head between them.
	t.Head, t.Jumps = next-1, append(slices.Clip(t.Jumps), jump)
	if excess := len(t.Jumps) - model.MaxJumps; excess > 0 && m.reached(model.Version3) {
		t.UpgradedAfter, t.Jumps = max(t.UpgradedAfter, t.Jumps[excess-1].Next-1), t.Jumps[excess:]
	}
	if m.upgraded() {
		// An open session may have gone on in a part of the log that is lost.
		for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
			m.endSession(m.nodes[id])
		}
		m.doubtPinned()
	}
}

// doubtPinned has the stores show again that they hold the parked commits. A lost part of
// the log may have deleted them, and one that is released without its bytes stops the feed.
func (m *Machine) doubtPinned() {
	for _, e := range m.extents {
		if e.Pins > 0 {
			e.Stores, e.Whole, e.Doubted, e.ReportsDue = e.Holders(), nil, true, m.totals.Now+reportTime
			m.changeExtent(e)
		}
	}
}

// confirmTime is how long after a jump the stores have to show that. A resync then goes on without the commits.
const confirmTime = 2 * time.Minute

func (e *extentRow) unconfirmed() bool { return e != nil && e.Doubted && len(e.Whole) == 0 }

func (m *Machine) awaitsStores() bool {
	jumps := m.totals.Jumps
	return len(jumps) > 0 && m.at.Sub(time.UnixMicro(jumps[len(jumps)-1].UntilMicros)) < confirmTime
}

// trimJumps forgets the jumps whose cursors have expired anyway.
func (m *Machine) trimJumps() {
	for t := &m.totals; len(t.Jumps) > 0 && t.Jumps[0].Next <= t.Trimmed; {
		t.Jumps = t.Jumps[1:]
	}
}
