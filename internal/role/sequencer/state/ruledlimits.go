package state

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// This file lets the limits on hosts outlive a restore.

var limitActions = map[model.RulingKind]control.Action{model.RuledHostLimits: control.LimitHost, model.RuledDomainLimits: control.LimitDomain}

// limitRulings returns those that a command is about to make.
func (m *Machine) limitRulings(c *Command) (rulings []model.Ruling) {
	if c.Moderate == nil && c.Import == nil || !m.ledger.Reached(model.Version9) {
		return nil
	} else if c.Import != nil {
		return m.importedLimits(c.Import.Hosts)
	}
	for kind, action := range limitActions {
		if mod := c.Moderate; mod.Action == action {
			change := &model.LimitsChange{EventsPerSecond: mod.EventsPerSecond, Accounts: mod.Accounts}
			rulings = append(rulings, model.Ruling{Kind: kind, Subjects: []string{mod.Subject}, Undo: mod.Undo, Limits: change})
		}
	}
	return rulings
}

// importedLimits has one for all the new hosts whose limits are alike.
func (m *Machine) importedLimits(hosts []control.ImportedHost) (rulings []model.Ruling) {
	indexes := map[model.Limits]int{}
	for _, host := range hosts {
		if host.Limits == (model.Limits{}) || m.hosts.Ruled(host.Name).Added {
			continue
		}
		if _, known := indexes[host.Limits]; !known {
			indexes[host.Limits] = len(rulings)
			change := &model.LimitsChange{EventsPerSecond: ifSet(host.Limits.EventsPerSecond), Accounts: ifSet(host.Limits.Accounts)}
			rulings = append(rulings, model.Ruling{Kind: model.RuledHostLimits, Limits: change})
		}
		r := &rulings[indexes[host.Limits]]
		r.Subjects = append(r.Subjects, host.Name)
	}
	return rulings
}

func ifSet[T int64 | float64](limit T) *T {
	if limit == 0 {
		return nil
	}
	return &limit
}

// limitAgain follows a ruling by the state's later ones for the same subjects, since each may change only one of the limits.
func (m *Machine) limitAgain(r *model.Ruling) {
	steps := []model.Ruling{*r}
	m.ledger.Check(ledger.EachRow(m.ledger.Write.Reader, ledger.Rulings.Key(), r.Stamp.Key(), func(_ []byte, later *model.Ruling) bool {
		if later.Kind == r.Kind {
			step := *later
			step.Subjects = slices.DeleteFunc(slices.Clone(later.Subjects), func(subject string) bool { return !slices.Contains(r.Subjects, subject) })
			steps = append(steps, step)
		}
		return true
	}))
	for _, step := range steps {
		for _, subject := range step.Subjects {
			mod := control.Moderation{Action: limitActions[r.Kind], Subject: subject, Undo: step.Undo, EventsPerSecond: step.Limits.EventsPerSecond, Accounts: step.Limits.Accounts}
			_ = m.moderate(&mod) // it fails for a host that the state does not know
		}
	}
}
