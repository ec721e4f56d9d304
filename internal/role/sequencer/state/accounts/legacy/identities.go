package legacy

import (
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// imported, as account.Resolved, marks an identity that only the import has stated. While
// the import runs it may be years old, so nobody is shown it.
const imported = 1

// Change is what the directory said of one account.
type Change struct {
	DID                                        string
	Identity                                   model.Identity
	Create, FromFeed, Repeats, WasAway, Import bool
	Since                                      int64
	Refused                                    tid.TID
}

func (m *Machine) Install(change Change) {
	a, resolved := m.account(change.DID), m.At.Unix()
	if change.Import {
		resolved = imported
	}
	// A mirror keeps tombstones too, so that the import does not undo one.
	create := change.Create && (change.Identity.Exists() || change.FromFeed && m.Upgraded())
	if a.Resolved == 0 && !create || change.Import && a.Resolved > imported {
		return
	}
	// An operation that leaves host and key alone has changed something else, such as the handle.
	changed := change.FromFeed && !change.Repeats || change.Identity != a.Identity
	if change.WasAway && !change.Repeats && a.Home != 0 && a.Parked == 0 && change.Identity.Host == a.Identity.Host {
		m.noteReturn(a)
	}
	m.setIdentity(a, change.Identity, resolved, changed)
	m.dateReturn(a, change.Since)
	if change.Refused != 0 && !a.hasHead() {
		m.noteUnheard(a, &model.Claim{Head: model.Head{Rev: change.Refused}})
	}
}

func (m *Machine) setIdentity(a open, identity model.Identity, resolved int64, changed bool) {
	moved := a.Identity.Host != identity.Host || a.Identity.Deleted() != identity.Deleted()
	m.change(a)
	a.Identity, a.Resolved = identity, resolved
	if changed && (a.relayed() && m.Reached(model.Version3) || m.onlyListed(a)) {
		m.oweIdentity(a)
	}
	if moved && (a.Home != 0 || a.relayed() || a.Missed && m.Upgraded() || m.onlyListed(a)) {
		m.followMove(a)
	}
	if changed && a.OwesIdentity && a.Mark == 0 && !m.Reached(model.Version5) {
		m.mark(a, "its identity has changed")
	}
	if a.TakenDown {
		m.announce(a)
	}
	if m.Upgraded() && !a.status().Inactive {
		m.releaseParked(a)
	}
}
