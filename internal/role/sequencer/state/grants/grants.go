// Package grants is the part of the state that holds plans, keys and tokens. Only a ruling changes one.
package grants

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Machine keeps all grants in memory.
type Machine struct {
	ledger *ledger.Ledger
	byName map[model.GrantName]model.Grant
}

// New returns a Machine that must be loaded before use.
func New(l *ledger.Ledger) *Machine { return &Machine{ledger: l} }

// Load reads the grants from the store.
func (m *Machine) Load() error {
	m.byName = map[model.GrantName]model.Grant{}
	return ledger.EachRow(m.ledger.DB.Reader, ledger.Grants.Key(), nil, func(_ []byte, g *model.Grant) bool {
		m.byName[g.GrantName] = *g
		return true
	})
}

// Draft returns the ruling that an operator's change makes. A revocation gives only the name. The same change may come twice.
func (m *Machine) Draft(change model.Grant) (model.Ruling, error) {
	present, known := m.byName[change.GrantName]
	inForce := known && !present.Revoked
	var err error
	switch {
	case change.Revoked && !known:
		err = fmt.Errorf("%s: %w", change.GrantName, control.ErrNotFound)
	case change.Revoked:
		change, err = present, m.checkUnused(change.GrantName)
		change.Revoked = true
	case inForce && !bytes.Equal(change.Hash, present.Hash):
		err = fmt.Errorf("%w: the %s exists already: revoke it first, or choose another name", control.ErrUnsafe, change.GrantName)
	case inForce:
		change.Added, change.Quotas = present.Added, change.Quotas.Over(present.Quotas)
	case !known && len(m.byName) >= control.MaxGrants:
		err = fmt.Errorf("%w: there are %d plans, keys and tokens: use the name of a revoked one", control.ErrUnsafe, control.MaxGrants)
	default:
		change.Added, err = m.ledger.At, m.checkPlan(change.Plan)
	}
	change.Stamp = model.RulingStamp{}
	return model.Ruling{Kind: model.RuledGrant, Subjects: []string{change.String()}, Undo: change.Revoked, Grant: &change}, err
}

func (m *Machine) checkPlan(name string) error {
	if plan, known := m.byName[model.GrantName{Kind: model.PlanGrant, Name: name}]; name == "" || name == model.Anonymous || known && !plan.Revoked {
		return nil
	}
	return fmt.Errorf("plan %s: %w", name, control.ErrNotFound)
}

func (m *Machine) checkUnused(name model.GrantName) error {
	if name.Kind != model.PlanGrant || name.Name == model.Anonymous {
		return nil
	}
	for _, g := range m.byName {
		if g.Plan == name.Name && !g.Revoked {
			return fmt.Errorf("%w: some keys have the %s: revoke them first", control.ErrUnsafe, name)
		}
	}
	return nil
}

// Take applies a stamped ruling, unless a later one has come first. It changes the view, which is how every node hears of it.
func (m *Machine) Take(r *model.Ruling) {
	t, g := &m.ledger.Totals, *r.Grant
	t.Grants.Add(r.Stamp)
	t.ViewVersion = t.Applied
	if g.Stamp = r.Stamp; g.Stamp.Compare(m.byName[g.GrantName].Stamp) > 0 {
		m.byName[g.GrantName] = g
		m.ledger.Write.Blind.Set(ledger.Grants.ByName(g.String()), codec.Marshal(&g))
	}
}

// List is safe for concurrent use.
func (m *Machine) List() control.GrantList {
	m.ledger.Mu.RLock()
	defer m.ledger.Mu.RUnlock()
	return control.GrantList{Version: m.ledger.Totals.Grants, Grants: slices.AppendSeq(make([]model.Grant, 0, len(m.byName)), maps.Values(m.byName))}
}
