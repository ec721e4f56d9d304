package accounts

import (
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Queries read accounts without the ledger's lock, so they hold up Apply for a flush at most. They are safe for concurrent use.
type Queries struct{ m *Machine }

// Accounts returns accounts in the order asked. An unknown one has only its DID.
func (q Queries) Accounts(dids []string) ([]model.Account, error) {
	progress := q.m.published().Import
	accounts := make([]model.Account, len(dids))
	for i, did := range dids {
		accounts[i].DID = did
	}
	err := q.m.Read(dids, func(i int, row []byte) error {
		var stored account
		err := stored.decode(row)
		accounts[i] = stored.export(dids[i])
		date(&accounts[i], progress)
		return err
	})
	return accounts, err
}

// maxScanned bounds the work for one page when few accounts are of interest.
const maxScanned = 20_000

// scan visits some accounts after a DID, until visit returns false. It returns where to go on from, or nothing at the end.
func (q Queries) scan(after string, visit func(did string, a *account) bool) (next string, err error) {
	if err := q.m.Flush(); err != nil {
		return after, err
	}
	return q.m.scan(after, visit)
}

func (m *Machine) scan(after string, visit func(did string, a *account) bool) (next string, err error) {
	scanned := 0
	err = m.Scan(justAfter(after), func(key, row []byte) (bool, error) {
		var a account
		if err := a.decode(row); err != nil {
			return false, err
		}
		if scanned++; !visit(string(key), &a) || scanned >= maxScanned {
			next = string(key)
		}
		return next == "", nil
	})
	return next, err
}

// Marked pages through a host's marked accounts.
func (q Queries) Marked(r *control.AccountsOfHost) ([]model.Account, error) {
	return q.ofHost(ledger.Marks, r)
}

// Hosted pages through all the accounts that a host has spoken for.
func (q Queries) Hosted(r *control.AccountsOfHost) ([]model.Account, error) {
	return q.ofHost(ledger.Homes, r)
}

// HostedDIDs is Hosted without the reading of their rows.
func (q Queries) HostedDIDs(r *control.AccountsOfHost) ([]string, error) {
	return q.didsIn(ledger.Homes.ByHost(r.Host, ""), &control.Page{After: r.After, Limit: r.Limit})
}

func (q Queries) ofHost(index ledger.Table, r *control.AccountsOfHost) ([]model.Account, error) {
	page, err := q.indexed(index.ByHost(r.Host, ""), &control.Page{After: r.After, Limit: r.Limit})
	return page.Accounts, err
}

// Takedowns pages through the accounts that are taken down.
func (q Queries) Takedowns(page *control.Page) (control.AccountPage, error) {
	return q.indexed(ledger.Takedowns.Key(), page)
}

// indexed reads a page of the accounts whose DIDs follow prefix in an index.
func (q Queries) indexed(prefix []byte, page *control.Page) (reply control.AccountPage, err error) {
	dids, err := q.didsIn(prefix, page)
	if len(dids) >= control.PageLimit(page.Limit) {
		reply.Next = dids[len(dids)-1]
	}
	if err == nil {
		reply.Accounts, err = q.Accounts(dids)
	}
	return reply, err
}

func (q Queries) didsIn(prefix []byte, page *control.Page) (dids []string, err error) {
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	err = q.m.DB.Scan(prefix, justAfter(page.After), func(did, _ []byte) (bool, error) {
		dids = append(dids, string(did))
		return len(dids) < control.PageLimit(page.Limit), nil
	})
	return dids, err
}

func justAfter(key string) []byte { return append([]byte(key), 0) }

// Held pages through a host's held accounts.
func (q Queries) Held(r *control.AccountsOfHost) ([]model.Account, error) {
	return q.ofHost(ledger.Held, r)
}

// TakeArrivals counts, since the last call, the accounts that each host brought with an event.
func (q Queries) TakeArrivals() (arrivals map[model.HostID]int64) {
	q.m.Mu.Lock()
	defer q.m.Mu.Unlock()
	arrivals, q.m.arrivals = q.m.arrivals, map[model.HostID]int64{}
	return arrivals
}

// Verdicts counts the claims that this process has applied.
func (q Queries) Verdicts() map[model.Verdict]uint64 {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	return maps.Clone(q.m.verdicts)
}

// ParkedIn returns each account's highest rev among the commits that are parked in some extents, given in rising order.
func (q Queries) ParkedIn(extents []model.ExtentID) (revs map[string]tid.TID, err error) {
	if err := q.m.Flush(); err != nil {
		return nil, err
	}
	revs = map[string]tid.TID{}
	err = ledger.EachRow(q.m.DB.Reader, ledger.Parked.Key(), nil, func(_ []byte, p *parkedCommit) bool {
		if _, found := slices.BinarySearch(extents, p.At.Location.Extent); found && !p.isShelved() {
			revs[p.Claim.DID] = max(revs[p.Claim.DID], p.Claim.Head.Rev)
		}
		return true
	})
	return revs, err
}
