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

func (n *Row) hasSay() bool { return n.Roles.Has(model.Sequencer) && (n.Voter || n.Voted) }

func (m *Machine) wantedRetention() (wanted time.Duration) {
	for _, n := range m.nodes {
		if n.hasSay() {
			wanted = max(wanted, n.Retention)
		}
	}
	return wanted
}

// succeedsVoter reports whether a node that joins takes the address of one that has had a vote,
// or is the only one with the retention that is in force, as after a restore has forgotten who voted.
func (m *Machine) succeedsVoter(joining *model.Node) bool {
	for _, n := range m.nodes {
		if n.hasSay() && n.Addr != "" && n.Addr == joining.Addr {
			return true
		}
	}
	kept := m.Totals.Retention.Kept
	return joining.Retention == kept && m.wantedRetention() < kept
}

func (m *Machine) reviewRetention(elapsed time.Duration) {
	wanted, r := m.wantedRetention(), &m.Totals.Retention
	switch {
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
