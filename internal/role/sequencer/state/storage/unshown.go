package storage

import (
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Pieces take seqs that the whole feed does not show, so its newest cursor can lie below all that has expired.
// Only a run of them that ends the log at a tick is kept, since the event after any other is as old as the run.

// Unshown notes that the whole feed leaves the newest event out.
func (m *Machine) Unshown() {
	run, head := &m.Totals.Unshown, m.Totals.Head
	if run.Last != head-1 {
		run.After = head - 1
	}
	run.Last = head
}

// tendUnshown keeps the run that ends the log, and forgets those that trimming has passed since a seq.
func (m *Machine) tendUnshown(since model.Seq) {
	if run := m.Totals.Unshown; run.Last > 0 && run.Last == m.Totals.Head {
		m.Write.Visible.Set(ledger.Unshown.ByNumber(uint64(run.Last)), codec.Marshal(&run))
	}
	if since == m.Totals.Trimmed {
		return
	}
	m.Check(ledger.EachRow(m.Write.Reader, ledger.Unshown.Key(), ledger.Number(uint64(since)), func(_ []byte, run *model.SeqRange) bool {
		passed := run.Last < m.Totals.Trimmed
		if passed {
			m.Write.Visible.Delete(ledger.Unshown.ByNumber(uint64(run.Last)))
		}
		return passed
	}))
}

// UnshownAt counts the events that end with the last expired one, and that the whole feed leaves out. It may count too few.
func (q Queries) UnshownAt(expired model.Seq) (count int64, err error) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	err = ledger.EachRow(q.m.DB.Reader, ledger.Unshown.Key(), ledger.Number(uint64(expired)), func(_ []byte, run *model.SeqRange) bool {
		count = max(expired-run.After, 0)
		return false
	})
	return count, err
}
