package ledger

import (
	"cmp"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Lineage is the history that the last jump began. Those that follow it with no jump have all its events.
func (t *Totals) Lineage() model.History { return cmp.Or(t.Forebear, t.History) }

// BeginHistory keeps the lineage unless the seq jumps.
func (l *Ledger) BeginHistory(next model.History, jumps bool) {
	t, forebear := &l.Totals, model.History{}
	if !jumps && l.Reached(model.Version9) {
		forebear = t.Lineage()
	}
	t.History, t.Forebear = next, forebear
}
