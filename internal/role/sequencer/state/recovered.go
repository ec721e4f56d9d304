package state

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// This file takes the rulings of a history that was lost.

// recoverRulings applies those that the state lacks. One that turns up late leaves out the subjects for which a later one has reversed it.
func (m *Machine) recoverRulings(rulings []model.Ruling, repeatLate bool) {
	last, repeat := m.ledger.Totals.Rulings.Last, model.Ruling{Kind: model.RuledLate}
	for _, r := range rulings {
		known, reversed := false, map[string]bool{}
		// An account that was never looked up has nothing to lose, and no status to tell.
		announced := slices.DeleteFunc(slices.Clone(r.Reversed), m.accounts.IsUnresolved)
		for _, subject := range announced {
			reversed[subject] = true
		}
		r.Reversed = nil
		from := r.Stamp
		if r.AsOf != nil {
			from = model.RulingStamp{}
		}
		m.ledger.Check(ledger.EachRow(m.ledger.Write.Reader, ledger.Rulings.Key(), from.Key(), func(_ []byte, later *model.Ruling) bool {
			known = later.Stamp == r.Stamp
			if later.Reverses(&r) {
				for _, subject := range later.Subjects {
					reversed[subject] = true
				}
			}
			return !known
		}))
		if known {
			continue
		}
		if !m.isOutdated(&r) {
			m.applyRuling(&r, reversed)
			for _, did := range announced {
				m.accounts.AnnounceReversal(did)
			}
		}
		m.storeRuling(&r)
		if repeatLate && r.Kind != model.RuledLate && r.Stamp.Compare(last) < 0 {
			repeat.Late = append(repeat.Late, r)
		}
	}
	m.stampRuling(repeat)
}

func (m *Machine) applyRuling(r *model.Ruling, reversed map[string]bool) {
	subjects := slices.DeleteFunc(slices.Clone(r.Subjects), func(subject string) bool { return reversed[subject] })
	for _, withheld := range r.Withheld {
		m.accounts.WithholdAgain(withheld.DID, withheld.Revs)
	}
	switch r.Kind {
	case model.RuledGrant: // it takes effect as it is stored
	case model.RuledAct:
		m.storeAct(r.Act)
	case model.RuledHostLimits, model.RuledDomainLimits:
		m.limitAgain(r)
	case model.RuledRedaction:
		m.redactAgain(r, reversed)
	case model.RuledHost, model.RuledDrop:
		for i, name := range r.Subjects {
			if !reversed[name] {
				m.ruleHostAgain(r, i)
			}
		}
	case model.RuledHostTakedown:
		m.accounts.TakeDownWithHost(&HostTakedown{DIDs: subjects, Host: r.Host, Undo: r.Undo})
	default:
		for _, subject := range subjects {
			if r.Kind == model.RuledTakedown && r.Undo && m.ledger.Reached(model.Version7) {
				m.accounts.RestoreAgain(subject)
				continue
			}
			_ = m.moderate(&control.Moderation{Action: ruledActions[r.Kind], Subject: subject, Undo: r.Undo}) // it fails for a ban that is not there to lift
		}
	}
	for i := 0; i < len(r.Subjects) && r.TakesDown() && m.ledger.Reached(model.Version7); i++ {
		if _, ahead := slices.BinarySearch(r.Ahead, i); !ahead {
			m.accounts.AnnounceAgain(r.Subjects[i])
		}
	}
}

// redactAgain also covers what the hosts have sent again, since a ruling may turn up late.
func (m *Machine) redactAgain(r *model.Ruling, reversed map[string]bool) {
	redaction := model.Redaction{Host: r.Host, DIDs: r.Subjects, Ruled: r.Stamp.Head, Revs: r.Revs}
	if r.Restated != nil {
		var own model.Redaction
		m.ledger.Check(m.ledger.Write.Get(ledger.Redactions.ByNumber(r.Restated.Number), ledger.Into(&own)))
		if own.Number != 0 && own.Revs == nil && own.Through == r.Restated.Through {
			return
		}
		redaction.Ruled = r.Restated.Through
	}
	if m.ledger.Reached(model.Version7) {
		redaction.Notices = make([]model.Noticed, len(r.Subjects))
		copy(redaction.Notices, r.Notices)
	}
	m.storage.Redact(redaction)
	m.storage.NoteNewRedaction() // it may be from this relay's own branch
	m.accounts.EraseShelf(m.hosts.Named(r.Host))
	for i, noticed := range redaction.Notices {
		m.accounts.NoticeAgain(r.Subjects[i], noticed)
	}
	for i, rev := range r.Revs {
		m.accounts.RedactAgain(r.Subjects[i], rev, reversed[r.Subjects[i]] || r.Restated != nil)
	}
}

func (m *Machine) ruleHostAgain(r *model.Ruling, i int) {
	switch name, span := r.Subjects[i], *cmp.Or(r.Drop, new(model.DroppedSpan)); { // a restated takedown has none
	case r.Kind == model.RuledHost && r.Undo:
		m.hosts.RemoveAgain(name, span)
	case r.Kind == model.RuledHost:
		was := m.hosts.Ruled(name)
		m.hosts.Import([]control.ImportedHost{{Name: name, Cursor: r.Cursors[i]}})
		m.hosts.SetStranger(name, r.Strangers && (was.Stranger || !was.Added))
		m.accounts.Rehome([]string{name})
	case r.Undo:
		m.hosts.DropAgain(name, span)
	default:
		m.hosts.TakeDownAgain(name, span)
	}
}

// LackedRulings returns those of some rulings that the state does not have.
func (m *Machine) LackedRulings(rulings []model.Ruling) (lacked []model.Ruling, err error) {
	if err := m.ledger.Flush(); err != nil {
		return nil, err
	}
	keys := make([][]byte, len(rulings))
	for i := range rulings {
		keys[i] = rulingKey(rulings[i].Stamp)
	}
	err = m.ledger.DB.GetEach(keys, func(i int, value []byte) error {
		if value == nil {
			lacked = append(lacked, rulings[i])
		}
		return nil
	})
	return lacked, err
}

func (m *Machine) rejectRulings(end model.BranchEnd) {
	m.ledger.Write.Visible.Set(ledger.Rejected.ByNumber(end.Branch), codec.Marshal(end.Last))
}

// LastRejected is the stamp up to which an operator has rejected a branch's rulings, or zero.
func (m *Machine) LastRejected(branch uint64) (last model.RulingStamp, err error) {
	if err := m.ledger.Flush(); err != nil {
		return last, err
	}
	err = m.ledger.DB.Get(ledger.Rejected.ByNumber(branch), ledger.Into(&last))
	return last, err
}
