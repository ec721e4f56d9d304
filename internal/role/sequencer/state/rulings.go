package state

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

var ruledActions = map[model.RulingKind]control.Action{
	model.RuledTakedown: control.TakeDownAccount, model.RuledHostBan: control.BanHost,
	model.RuledDomainBan: control.BanDomain, model.RuledConsumerBan: control.BanConsumer,
}

// Ruled returns the rulings that an operator's command makes, without their stamps.
func (c *Command) Ruled() (rulings []model.Ruling) {
	switch {
	case c.Redact != nil:
		rulings = []model.Ruling{{Kind: model.RuledRedaction, Subjects: c.Redact.DIDs, Host: c.Redact.Host}}
	case c.TakeDown != nil:
		rulings = []model.Ruling{{Kind: model.RuledHostTakedown, Subjects: c.TakeDown.DIDs, Host: c.TakeDown.Host, Undo: c.TakeDown.Undo}}
	case c.Moderate != nil:
		for kind, action := range ruledActions {
			if action == c.Moderate.Action {
				rulings = []model.Ruling{{Kind: kind, Subjects: []string{c.Moderate.Subject}, Undo: c.Moderate.Undo}}
			}
		}
	case c.Import != nil:
		rulings = []model.Ruling{{Kind: model.RuledHostBan}, {Kind: model.RuledDomainBan, Subjects: c.Import.BannedDomains}, {Kind: model.RuledTakedown, Subjects: c.Import.Takedowns}}
		for _, host := range c.Import.Hosts {
			if host.Banned {
				rulings[0].Subjects = append(rulings[0].Subjects, host.Name)
			}
		}
	}
	return slices.DeleteFunc(rulings, func(r model.Ruling) bool { return len(r.Subjects) == 0 })
}

func (m *Machine) recordRulings(c *Command) {
	for _, r := range c.Ruled() {
		if t := &m.ledger.Totals; m.ledger.Reached(model.Version6) {
			r.Stamp = model.RulingStamp{Head: max(t.Head, t.Rulings.Last.Head), Number: max(t.Rulings.Count, t.Rulings.Last.Number) + 1}
			for i := 0; i < len(r.Subjects) && r.Kind == model.RuledRedaction; i++ {
				r.Revs = append(r.Revs, m.accounts.Standing(r.Subjects[i]).Head.Rev)
			}
			m.storeRuling(&r)
		}
	}
}

func (m *Machine) storeRuling(r *model.Ruling) {
	m.ledger.Write.Visible.Set(append(ledger.Rulings.Key(), r.Stamp.Key()...), codec.Marshal(r))
	m.ledger.Totals.Rulings.Add(r.Stamp)
}

// recoverRulings applies those that the state lacks. One that turns up late leaves out the subjects for which a later one has reversed it.
func (m *Machine) recoverRulings(rulings []model.Ruling) {
	for _, r := range rulings {
		known, reversed := false, map[string]bool{}
		m.ledger.Check(ledger.EachRow(m.ledger.Write.Reader, ledger.Rulings.Key(), r.Stamp.Key(), func(_ []byte, later *model.Ruling) bool {
			if known = later.Stamp == r.Stamp; later.Reverses(&r) {
				for _, subject := range later.Subjects {
					reversed[subject] = true
				}
			}
			return !known
		}))
		if !known {
			m.applyRuling(&r, reversed)
			m.storeRuling(&r)
		}
	}
}

func (m *Machine) applyRuling(r *model.Ruling, reversed map[string]bool) {
	subjects := slices.DeleteFunc(slices.Clone(r.Subjects), func(subject string) bool { return reversed[subject] })
	switch r.Kind {
	case model.RuledRedaction: // it covers all up to now, since the hosts have sent the same events again
		m.storage.Redact(model.Redaction{Host: r.Host, DIDs: r.Subjects, Ruled: r.Stamp.Head, Revs: r.Revs})
		for i, rev := range r.Revs {
			m.accounts.RedactAgain(r.Subjects[i], rev, reversed[r.Subjects[i]])
		}
	case model.RuledHostTakedown:
		m.accounts.TakeDownWithHost(&HostTakedown{DIDs: subjects, Host: r.Host, Undo: r.Undo})
	default:
		for _, subject := range subjects {
			_ = m.moderate(&control.Moderation{Action: ruledActions[r.Kind], Subject: subject, Undo: r.Undo}) // it fails for a ban that is not there to lift
		}
	}
}

// RulingsAfter returns a page of them.
func (m *Machine) RulingsAfter(after model.RulingStamp) (page []model.Ruling, err error) {
	if err := m.ledger.Flush(); err != nil {
		return nil, err
	}
	subjects := 0
	err = ledger.EachRow(m.ledger.DB.Reader, ledger.Rulings.Key(), append(after.Key(), 0), func(_ []byte, r *model.Ruling) bool {
		page, subjects = append(page, *r), subjects+len(r.Subjects)
		return subjects < model.RulingPage
	})
	return page, err
}
