package state

import "driftwood.example/driftwood/internal/cluster/model"

// imported, as account.Resolved, marks an identity that only the import has stated. While
// the import runs it may be years old, so nobody is shown it.
const imported = 1

// Import is how far the directory's whole feed has been read.
type Import struct {
	Cursor string `cbor:",omitempty"`
	Done   int64  `cbor:",omitempty"` // Unix seconds
}

func (m *Machine) installIdentities(ids *Identities) {
	resolved := m.at.Unix()
	if ids.Cursor != "" {
		m.totals.DirectoryCursor = ids.Cursor
	}
	if ids.Import != nil {
		resolved = imported
		if *ids.Import != (Import{}) {
			m.totals.Import = *ids.Import
		}
	}
	for i := range ids.Changes {
		change := &ids.Changes[i]
		if change.FromFeed {
			m.noteChange(change)
		}
		a := m.account(change.DID)
		// A mirror keeps tombstones too, so that the import does not undo one.
		create := change.Create && (change.Identity.Exists() || change.FromFeed && m.upgraded())
		if a.Resolved == 0 && !create || ids.Import != nil && a.Resolved > imported {
			continue
		}
		// An operation that leaves host and key alone has changed something else, such as the handle.
		changed := change.FromFeed || change.Identity != a.Identity
		m.setIdentity(a, change.Identity, resolved, changed)
	}
}

func (m *Machine) setIdentity(a open, identity model.Identity, resolved int64, changed bool) {
	moved := a.Identity.Host != identity.Host || a.Identity.Deleted() != identity.Deleted()
	m.change(a)
	a.Identity, a.Resolved = identity, resolved
	a.OwesIdentity = a.OwesIdentity || changed && a.relayed() && m.reached(model.Version3)
	if moved && (a.Home != 0 || a.relayed() || a.Missed && m.upgraded()) {
		m.followMove(a)
	}
	if changed && a.OwesIdentity && a.Mark == 0 {
		m.mark(a, "its identity has changed")
	}
	if a.TakenDown {
		m.announce(a)
	}
	if m.upgraded() && !a.status().Inactive {
		m.releaseParked(a)
	}
}

// date gives an imported identity the time of the import's end, and hides it until then.
func (i Import) date(a *model.Account) {
	if a.Resolved.Unix() != imported {
		return
	}
	a.Resolved = unixOrZero(i.Done)
	if i.Done == 0 {
		a.Identity = model.Identity{}
	}
}

// judgeDisputed parks a commit until the directory has confirmed the account's identity. Any other
// event is refused, and the account's check makes up for it if the host was the right one.
func (m *Machine) judgeDisputed(from model.NodeID, c model.Claim, at spot) model.Verdict {
	const trouble = "another host spoke for the account while the directory was unreachable"
	if c.Kind != model.ClaimCommit {
		c.Kind, c.Reason = model.ClaimRefusal, trouble
		if verdict := m.judge(from, &c, at); verdict != model.Noted {
			return verdict
		}
		return model.WrongHost
	}
	h, a := m.assigned(from, c.Host, c.Assignment), m.account(c.DID)
	if h == nil || a.Identity != (model.Identity{Host: h.Name, Key: c.Key}) || a.TakenDown || c.Head.Rev <= a.Head.Rev {
		return m.judge(from, &c, at) // which sequences none of these
	}
	m.noteClaimed(h, &c)
	m.moveHome(a, h)
	if a.Held {
		return m.judgeHeld(a, &c)
	}
	m.park(a, &c, at)
	m.mark(a, trouble)
	return model.Parked
}
