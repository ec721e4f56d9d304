package sequencer

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// oweHeadless gives a debt to each active account that is under check and has no known head. Neither an import nor a sweep
// lists such an account, and its check may never end. The event that would have counted it may be from before records were kept.
func (o *leadership) oweHeadless() error {
	if o.state.SumHosts().Marked == 0 || len(o.state.Kept(control.KeptQuery{}).Scopes) == 0 {
		return nil
	}
	var marked []model.HostID
	for h := range o.state.Hosts(0) {
		if h.Marked > 0 {
			marked = append(marked, h.ID)
		}
	}
	for _, host := range marked {
		for page := (control.AccountsOfHost{Host: host, Limit: control.MaxPage}); ; {
			accounts, err := o.state.Marked(&page)
			if err != nil {
				return err
			}
			if len(accounts) == 0 {
				break
			}
			page.After = accounts[len(accounts)-1].DID
			if err := o.oweHeadlessAmong(host, accounts); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *leadership) oweHeadlessAmong(host model.HostID, accounts []model.Account) error {
	accounts = slices.DeleteFunc(accounts, func(a model.Account) bool { return a.Head.Rev != 0 || a.Listed.Rev != 0 || a.Status().Inactive })
	dids := make([]string, len(accounts))
	for i := range accounts {
		dids[i] = accounts[i].DID
	}
	debts, err := o.state.Debts(dids)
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
		_, err = o.commit(o.ctx, &state.Command{Listing: &listing})
	}
	return err
}
