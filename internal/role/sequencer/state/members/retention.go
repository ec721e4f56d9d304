package members

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// ReviewRetention follows the longest that any sequencer which has had a vote was started with.
// A longer one applies at once. A shorter one cannot be undone, so it must first stand for ledger.RetentionDelay.
func (m *Machine) ReviewRetention(elapsed time.Duration) {
	if m.Reached(model.Version5) {
		m.reviewRetention(elapsed)
	}
}

func (m *Machine) reviewRetention(elapsed time.Duration) {
	var wanted time.Duration
	for _, n := range m.nodes {
		if n.Roles.Has(model.Sequencer) && (n.Voter || n.Voted) {
			wanted = max(wanted, n.Retention)
		}
	}
	switch r := &m.Totals.Retention; {
	case wanted == 0: // nobody is left after a restore
		*r = ledger.Retention{Kept: r.Kept}
	case wanted >= r.Kept || wanted == r.Lower && r.Stood+elapsed >= ledger.RetentionDelay:
		*r = ledger.Retention{Kept: wanted}
	case wanted == r.Lower:
		r.Stood += elapsed
	default:
		r.Lower, r.Stood = wanted, 0
	}
}
