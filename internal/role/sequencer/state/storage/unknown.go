package storage

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A file that the state does not name was retired by one of its commands, unless its id is unknown: another history
// can have issued it, such as the one that a restore went back from. The list is replaced, never edited.

// keptExpired ranges stay listed, to recognize the files of a history that still runs beside this one.
const keptExpired = 16

// disown makes ids unknown from now on.
func (m *Machine) disown(ids ledger.UnknownIDs) {
	ids.Since, ids.Redactions = m.Totals.Now, m.Totals.Redactions.Made
	ids.Restored = m.Totals.Head == m.Totals.RestoredHead
	if ids.After < m.Totals.RedactedExtents || m.Totals.Rivalled && !ids.Restored { // it was open at the last redaction, or may be a copy's, which was never given that
		ids.Redactions = m.Totals.Redactions.Erased
	}
	unknown := append(slices.Clone(m.Totals.Unknown), ids)
	if len(unknown) > model.MaxJumps {
		if oldest, next := unknown[0], &unknown[1]; !oldest.Expired && oldest.Redactions == next.Redactions { // to take a retired file for an unknown one only keeps it longer
			next.After, next.Last, next.At = min(oldest.After, next.After), max(oldest.Last, next.Last), time.Time{}
		}
		unknown = unknown[1:]
	}
	m.Totals.Unknown = unknown
}

// noteRival leaves to the erasure that is under way the ids which a copy may have used: those that were skipped already,
// if it started first, and those of the next jump. What a restore went back from stays, since a newer backup needs it.
func (m *Machine) noteRival() {
	t := &m.Totals
	t.Rivalled, t.Unknown = true, slices.Clone(t.Unknown)
	for i := range t.Unknown {
		if u := &t.Unknown[i]; !u.Restored {
			u.Redactions = min(u.Redactions, t.Redactions.Erased)
		}
	}
}

// DisownAtRestore notes the extents to which the history that is lost may have gone on writing.
func (m *Machine) DisownAtRestore(open []model.ExtentID) {
	for _, id := range open {
		m.disown(ledger.UnknownIDs{After: id - 1, Last: id})
	}
	m.disown(ledger.UnknownIDs{After: m.Totals.LastExtent, Last: m.Totals.LastExtent})
}

// expireUnknown lets go of the files whose events would have expired in any history.
func (m *Machine) expireUnknown(retention time.Duration) {
	t := &m.Totals
	due := model.Count(t.Unknown, func(u ledger.UnknownIDs) bool { return u.Expired || t.Now-u.Since > retention })
	if due == 0 || t.Unknown[due-1].Expired {
		return
	}
	unknown := slices.Clone(t.Unknown)
	for i := range unknown[:due] {
		unknown[i].Expired = true
	}
	t.Unknown = unknown[max(due-keptExpired, 0):]
}
