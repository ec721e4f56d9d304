package keeping

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// oweHeadless gives a debt to each active account that is under check and has no known head. Neither an import nor a sweep
// lists such an account, and its check may never end. The event that would have counted it may be from before records were kept.
func (l *Leader) oweHeadless() error {
	if l.State.SumHosts().Marked == 0 || len(l.State.Kept(control.KeptQuery{}).Scopes) == 0 {
		return nil
	}
	var marked []model.HostID
	for h := range l.State.Hosts(0) {
		if h.Marked > 0 {
			marked = append(marked, h.ID)
		}
	}
	for _, host := range marked {
		for page := (control.AccountsOfHost{Host: host, Limit: control.MaxPage}); ; {
			accounts, err := l.State.Marked(&page)
			if err != nil {
				return err
			}
			if len(accounts) == 0 {
				break
			}
			page.After = accounts[len(accounts)-1].DID
			if err := l.oweHeadlessAmong(host, accounts); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Leader) oweHeadlessAmong(host model.HostID, accounts []model.Account) error {
	accounts = slices.DeleteFunc(accounts, func(a model.Account) bool { return a.Head.Rev != 0 || a.Listed.Rev != 0 || a.Status().Inactive })
	dids := make([]string, len(accounts))
	for i := range accounts {
		dids[i] = accounts[i].DID
	}
	debts, err := l.State.Debts(dids)
	if err != nil {
		return err
	}
	listing := control.Listing{Host: host}
	for i, debt := range debts {
		if !debt.Owed() {
			listing.Accounts = append(listing.Accounts, control.ListedAccount{DID: dids[i]})
		}
	}
	if len(listing.Accounts) > 0 {
		_, err = l.Commit(l.Ctx, &state.Command{Listing: &listing})
	}
	return err
}
