package state

import (
	"maps"
	"slices"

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
	jump, earlier := model.Jump{After: t.Head, Next: next}, t.Jumps
	if n := len(earlier); n > 0 && earlier[n-1].Next == t.Head+1 {
		jump.After, earlier = earlier[n-1].After, earlier[:n-1]
	}
	t.Head, t.Jumps = next-1, append(slices.Clip(earlier), jump)
	if m.upgraded() {
		// An open session may have gone on in a part of the log that is lost.
		for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
			m.endSession(m.nodes[id])
		}
	}
}

// trimJumps forgets the jumps whose cursors have expired anyway.
func (m *Machine) trimJumps() {
	for t := &m.totals; len(t.Jumps) > 0 && t.Jumps[0].Next <= t.Trimmed; {
		t.Jumps = t.Jumps[1:]
	}
}

// unrecorded is the seq up to which the order may have jumps that are not listed.
func (m *Machine) unrecorded() model.Seq {
	if m.upgraded() {
		return m.totals.UpgradedAfter
	}
	return m.totals.Head
}
