package accounts

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// imported, as account.Resolved, marks an identity that only the import has stated. While
// the import runs it may be years old, so nobody is shown it.
const imported = 1

// Identities installs what the directory said, and moves its change feed's cursor if one is given.
type Identities struct {
	Changes []IdentityChange
	// Repeats has the indexes, in rising order, of changes from the feed that may have been applied before. It needs Version5.
	Repeats []int `cbor:",omitempty"`
	// Since, if set, has for each change the Unix milliseconds from which the directory has named its host, or 0. It needs Version5.
	Since []int64 `cbor:",omitempty"`
	// WasAway has the indexes, in rising order, of changes that stand for operations of which one named another host. It needs Version5.
	WasAway []int `cbor:",omitempty"`
	// Kept is set if the directory may have lost the changes after that Unix time, and Rechecked once they have been looked up. They need Version5.
	Kept      int64 `cbor:",omitempty"`
	Rechecked bool  `cbor:",omitempty"`
	Cursor    string
	// Import is set if the changes are a page of the import. Its zero value leaves the progress as it is.
	Import *ledger.Import `cbor:",omitempty"`
	// Refused goes with a single change. It is the rev of a commit that the host sent before the directory knew the account. It needs Version5.
	Refused tid.TID `cbor:",omitempty"`
}

// IdentityChange is ignored for an unknown DID unless Create is set.
type IdentityChange struct {
	_        struct{} `cbor:",toarray"`
	DID      string
	Identity model.Identity
	Create   bool
	FromFeed bool // it comes from the change feed
}

func (m *Machine) InstallIdentities(ids *Identities) {
	resolved := m.At.Unix()
	if ids.Cursor != "" {
		m.Totals.DirectoryCursor = ids.Cursor
	}
	if ids.Kept != 0 {
		m.forgetChanges()
		m.Totals.DirectoryKept = min(ids.Kept, cmp.Or(m.Totals.DirectoryKept, ids.Kept))
	}
	if ids.Rechecked {
		m.Totals.DirectoryKept = 0
	}
	if ids.Import != nil {
		resolved = imported
		if *ids.Import != (ledger.Import{}) {
			m.Totals.Import = *ids.Import
		}
	}
	for i := range ids.Changes {
		change := &ids.Changes[i]
		if change.FromFeed {
			m.noteChange(change)
		}
		a := m.account(change.DID)
		// A mirror keeps tombstones too, so that the import does not undo one.
		create := change.Create && (change.Identity.Exists() || change.FromFeed && m.Upgraded())
		if a.Resolved == 0 && !create || ids.Import != nil && a.Resolved > imported {
			continue
		}
		// An operation that leaves host and key alone has changed something else, such as the handle.
		_, repeats := slices.BinarySearch(ids.Repeats, i)
		changed := change.FromFeed && !repeats || change.Identity != a.Identity
		if _, wasAway := slices.BinarySearch(ids.WasAway, i); wasAway && !repeats && a.Home != 0 && a.Parked == 0 && change.Identity.Host == a.Identity.Host {
			m.noteReturn(a)
		}
		m.setIdentity(a, change.Identity, resolved, changed)
		if i < len(ids.Since) {
			m.dateReturn(a, ids.Since[i])
		}
		if ids.Refused != 0 && !a.hasHead() {
			m.noteUnheard(a, &model.Claim{Head: model.Head{Rev: ids.Refused}})
		}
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

// date gives an imported identity the time of the import's end, and hides it until then.
func date(a *model.Account, i ledger.Import) {
	if a.Resolved.Unix() != imported {
		return
	}
	a.Resolved = unixOrZero(i.Done)
	if i.Done == 0 {
		a.Identity = model.Identity{}
	}
}
