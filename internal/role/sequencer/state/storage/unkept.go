package storage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// This file has what the budget for kept records has left out. All of it begins with Version8.

// noteUnkept lists the accounts that a change has left records out of. One that owes its records anew leaves the list.
func (m *Machine) noteUnkept(c *control.KeptChange) {
	k := &m.kept
	k.unlisted = map[string]bool{}
	for _, did := range c.Owed {
		if k.Unkept > 0 && m.isUnkept(did) {
			m.Write.Visible.Delete(ledger.Unkept.ByName(did))
			k.Unkept--
			k.unlisted[did] = true
			k.LostAccounts, k.LostThrough = k.LostAccounts+1, k.Through
		}
	}
	for _, did := range c.Unkept {
		if !m.isUnkept(did) {
			m.Write.Visible.Set(ledger.Unkept.ByName(did), nil)
			k.Unkept++
		}
	}
}

// WasUnkept reports whether the change that has just been applied took an account off the list.
func (m *Machine) WasUnkept(did string) bool { return m.kept.unlisted[did] }

func (m *Machine) isUnkept(did string) (found bool) {
	m.Check(m.Write.Get(ledger.Unkept.ByName(did), func([]byte) error { found = true; return nil }))
	return found
}

// forgetUnkept comes when no file is left.
func (m *Machine) forgetUnkept() {
	if m.kept.Unkept > 0 {
		m.Write.Visible.DeleteRange(ledger.Unkept.Key(), (ledger.Unkept + 1).Key())
		m.kept.Unkept = 0
	}
}

// changeScopes follows the operator's wish, and notes whether its import can be taken back.
func (m *Machine) changeScopes(patterns model.Patterns) {
	k := &m.kept
	_, importing := k.Patterns()
	sound := k.Widens || len(importing) == 0
	m.setScopes(patterns, k.Scopes, m.Reached(model.Version7))
	if patterns.CoverAll(k.Refused.Patterns) {
		k.Refused = model.KeptRefusal{}
	}
	kept, importing := k.Patterns()
	k.Widens = m.Reached(model.Version8) && sound && len(importing) > 0 && len(kept)+len(k.Former) > len(importing)
}

// beforeWidening returns the scopes that were whole when it began.
func (k *keeping) beforeWidening() (patterns model.Patterns, whole []model.Scope) {
	whole = slices.DeleteFunc(slices.Concat(k.Former, k.Scopes), func(s model.Scope) bool { return !s.Whole })
	for _, s := range whole {
		patterns = append(patterns, s.Pattern)
	}
	return patterns.Disjoint(), whole
}

// losesRows reports a change after which a widening could not go back to the former scopes.
func (k *keeping) losesRows(c *control.KeptChange) bool {
	removes := len(c.Add) == 0 && slices.ContainsFunc(c.Remove, func(f model.KeptFile) bool { return f.Tier == 0 })
	return k.Widens && len(k.Former) > 0 && (c.Gap != 0 || removes)
}

// refuseWidening goes back to the scopes that were whole. It takes the size of the files that the import could not add.
func (m *Machine) refuseWidening(unwritten int64) {
	k := &m.kept
	_, refused := k.Patterns()
	patterns, whole := k.beforeWidening()
	before := k.size - k.digestSize
	m.setScopes(patterns, whole, true)
	k.Narrowed = k.Epoch // the log's files have rows of the refused ones
	// The next try needs a quarter more than this one came to, so that a budget which creeps up causes few.
	reached := before - (k.size - k.digestSize) + unwritten
	k.Refused = model.KeptRefusal{Patterns: refused, Need: reached + reached/4}
}

// ListUnkept pages through the accounts that lack records for the budget's sake, by DID.
func (q Queries) ListUnkept(page *control.Page) (dids []string, err error) {
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	err = q.m.DB.Scan(ledger.Unkept.Key(), append([]byte(page.After), 0), func(did, _ []byte) (bool, error) {
		dids = append(dids, string(did))
		return len(dids) < control.PageLimit(page.Limit), nil
	})
	return dids, err
}

// AreUnkept answers in the order asked.
func (q Queries) AreUnkept(dids []string) ([]bool, error) {
	unkept := make([]bool, len(dids))
	q.m.Mu.RLock()
	none := q.m.kept.Unkept == 0
	q.m.Mu.RUnlock()
	if none {
		return unkept, nil
	}
	err := q.m.Flush()
	for i := 0; i < len(dids) && err == nil; i++ {
		err = q.m.DB.Get(ledger.Unkept.ByName(dids[i]), func([]byte) error { unkept[i] = true; return nil })
	}
	return unkept, err
}
