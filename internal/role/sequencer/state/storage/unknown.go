package storage

import (
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// A file that the state does not name was retired by one of its commands, unless its id is unknown: another history
// can have issued it, such as the one that a restore went back from. The list is replaced, never edited.

// disown makes ids unknown from now on.
func (m *Machine) disown(ids ledger.UnknownIDs) {
	ids.Since, ids.Redactions = m.Totals.Now, m.Totals.Redactions.Made
	if ids.After < m.Totals.RedactedExtents { // it was open at the last redaction
		ids.Redactions = m.Totals.Redactions.Erased
	}
	unknown := append(slices.Clone(m.Totals.Unknown), ids)
	if len(unknown) > model.MaxJumps {
		oldest, next := unknown[0], &unknown[1] // to take a retired file for an unknown one only keeps it longer
		next.After, next.Last, next.Redactions = min(oldest.After, next.After), max(oldest.Last, next.Last), min(oldest.Redactions, next.Redactions)
		unknown = unknown[1:]
	}
	m.Totals.Unknown = unknown
}

// reissue gives an id for what replaces an unknown file. It comes from the top of the file's own range, which no history has
// reached: ids count files, and a jump counts microseconds. An object of a later history lies in no range, and
// keeps its name but for an id that no history reaches before that object has expired.
func (m *Machine) reissue(id model.ExtentID) (model.ExtentID, error) {
	const farAbove = 1 << 32
	if file := m.replaced.File(id); file.Kept {
		return m.reissueReplaced(file), nil
	}
	t := &m.Totals
	if !t.IsUnknown(id) && id > min(t.LastExtent, model.ExtentID(t.History.Seq)) {
		return id + farAbove, nil
	}
	u := t.UnknownRange(id)
	if t.Reissued++; u.Last-u.After <= model.ExtentID(t.Reissued) {
		return 0, fmt.Errorf("file %d is not unknown, or its range has no id left", id)
	}
	return u.Last - model.ExtentID(t.Reissued), nil
}

// NoteContest adds to the contest of the archive. The zero value is an operator's word that no other relay needs it.
func (m *Machine) NoteContest(c model.Contest) {
	if known := m.Totals.Contest; c != (model.Contest{}) {
		c = model.Contest{Moved: c.Moved || known.Moved, Rival: max(c.Rival, known.Rival), Branch: known.Branch}
	} else {
		m.vouch()
	}
	m.Totals.Contest = c
}

// NoteMove contests the archive once the folders that were left behind may be those of most voters. Fewer can lead no feed.
func (m *Machine) NoteMove(id model.NodeID) {
	t := &m.Totals
	if t.Moved.History != t.History.ID {
		t.Moved = ledger.Moves{History: t.History.ID}
	}
	t.Moved.Nodes = append(model.Without(t.Moved.Nodes, id), id)
	voters := model.Count(m.Members(), func(n model.Node) bool { return n.Voter })
	if stayed := model.Count(m.Members(), func(n model.Node) bool { return n.Voter && !slices.Contains(t.Moved.Nodes, n.ID) }); 2*stayed <= voters {
		m.part()
	}
}

// NoteSetback comes with the history that follows it.
func (m *Machine) NoteSetback(s ledger.Setback) {
	m.Totals.Setback = s
	if s.Elsewhere {
		m.part()
	}
}

// part contests the archive for a history whose original may go on, and leaves any earlier branch to that.
func (m *Machine) part() { m.Totals.Contest.Moved, m.Totals.Contest.Branch = true, 0 }

// NameBranch gives one to a contest that has none.
func (m *Machine) NameBranch() {
	if c := &m.Totals.Contest; *c != (model.Contest{}) && c.Branch == 0 && m.Reached(model.Version7) {
		c.Branch = m.Totals.History.ID
	}
}

// DisownAtRestore notes the extents to which the history that is lost may have gone on writing.
func (m *Machine) DisownAtRestore(open []model.ExtentID) {
	for _, id := range open {
		m.disown(ledger.UnknownIDs{After: id - 1, Last: id})
	}
	m.disown(ledger.UnknownIDs{After: m.Totals.LastExtent, Last: m.Totals.LastExtent})
}

func (m *Machine) renewUnknown() {
	m.Totals.Unknown = slices.Clone(m.Totals.Unknown)
	for i := range m.Totals.Unknown {
		m.Totals.Unknown[i].Since = m.Totals.Now
	}
}

// expireUnknown lets go of the files whose events would have expired in any history.
func (m *Machine) expireUnknown(retention time.Duration) {
	t := &m.Totals
	for len(t.Unknown) > 0 && (t.Unknown[0].Expired || t.Now-t.Unknown[0].Since > retention) {
		t.Unknown = t.Unknown[1:]
	}
}
