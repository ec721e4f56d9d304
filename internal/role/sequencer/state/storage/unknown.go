package storage

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A file that the state does not name was retired by one of its commands, unless its id is unknown: another history
// can have issued it, such as the one that a restore went back from. The list is replaced, never edited.

// disown makes the ids above after, up to last, unknown from now on.
func (m *Machine) disown(after, last model.ExtentID) {
	if last <= after {
		return
	}
	unknown := append(slices.Clone(m.Totals.Unknown), ledger.UnknownIDs{After: after, Last: last, Since: m.Totals.Now})
	if len(unknown) > model.MaxJumps { // to take a retired file for an unknown one only keeps it longer
		unknown[1].After, unknown[1].Last = min(unknown[0].After, unknown[1].After), max(unknown[0].Last, unknown[1].Last)
		unknown = unknown[1:]
	}
	m.Totals.Unknown = unknown
}

// DisownOpen is for a restore. The history that is lost may have gone on writing to these extents.
func (m *Machine) DisownOpen(open []model.ExtentID) {
	for _, id := range open {
		m.disown(id-1, id)
	}
}

// forgetUnknown lets go of the files whose events would have expired in any history.
func (m *Machine) forgetUnknown(retention time.Duration) {
	for t := &m.Totals; len(t.Unknown) > 0 && t.Now-t.Unknown[0].Since > retention; {
		t.Unknown = t.Unknown[1:]
	}
}
