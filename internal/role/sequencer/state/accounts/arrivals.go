package accounts

import (
	"encoding/binary"
	"slices"
	"strconv"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// listRepos has the accounts in order of arrival, so that one which is added comes after every cursor that was given before.
// Those from before Version6 have no number. They come first, by DID, which is also their cursor.

// unnumbered, as filing.Arrival, is an account that listRepos had before Version6.
const unnumbered = 1

func (m *Machine) number(a open) {
	switch arrival := a.Place.Arrival; {
	case arrival == 0 && a.listable():
		// It keeps up with the seq, whose jump after a restore thus leaves every earlier cursor behind.
		m.Totals.LastArrival = max(m.Totals.LastArrival, uint64(m.Totals.Head), unnumbered) + 1
		m.change(a).Place.Arrival = m.Totals.LastArrival
		m.Write.Blind.Set(ledger.Arrivals.ByNumber(a.Place.Arrival), []byte(a.did))
	case arrival != 0 && !a.listable():
		m.change(a).Place.Arrival = 0
		m.Write.Blind.Delete(ledger.Arrivals.ByNumber(arrival))
	}
}

// ListAccounts pages through the accounts that have a head, of their own or as their host lists it.
func (q Queries) ListAccounts(page *control.Page) (control.AccountPage, error) {
	listed, _, err := q.ListArrivals(page)
	return listed, err
}

// ListArrivals also gives the cursor that leads from the last page to those who arrive later.
func (q Queries) ListArrivals(page *control.Page) (reply control.AccountPage, end string, err error) {
	limit, totals := control.PageLimit(page.Limit), q.m.published()
	after, err := strconv.ParseUint(page.After, 10, 63)
	if isDID := err != nil; isDID && (totals.Unnumbered || totals.ClusterVersion < model.Version6) {
		reply.Next, err = q.scan(page.After, func(did string, a *account) bool {
			if a.Place.Arrival == unnumbered {
				reply.Accounts = append(reply.Accounts, a.export(did))
			}
			return len(reply.Accounts) < limit
		})
		if err != nil || reply.Next != "" {
			return reply, "", err
		}
	} else if err := q.m.Flush(); err != nil {
		return reply, "", err
	}
	var dids []string
	err = q.m.DB.Scan(ledger.Arrivals.Key(), ledger.Number(after+1), func(number, did []byte) (bool, error) {
		after = binary.BigEndian.Uint64(number)
		if dids = append(dids, string(did)); len(reply.Accounts)+len(dids) == limit {
			reply.Next = strconv.FormatUint(after, 10)
		}
		return reply.Next == "", nil
	})
	if err != nil {
		return reply, "", err
	}
	numbered, err := q.Accounts(dids)
	reply.Accounts = append(reply.Accounts, slices.DeleteFunc(numbered, func(a model.Account) bool { rev, _ := a.Latest(); return rev == 0 })...)
	return reply, strconv.FormatUint(max(after, totals.LastArrival), 10), err
}
