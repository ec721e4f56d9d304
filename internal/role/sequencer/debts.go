package sequencer

import (
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (s *Service) handleDebtCalls() {
	serve(s, control.Debts, query(func(r *control.DebtsRequest) (reply control.DebtsReply, err error) {
		reply.Hosts, reply.Redactions = s.state.Indebted(r.Node), s.state.Summary().Bounds.Redactions.Made
		reply.Debtors, err = s.debtors(r.DIDs)
		return reply, err
	}))
	serve(s, control.Debtors, query(func(r *control.AccountsOfHost) ([]control.Debtor, error) {
		dids, err := s.state.Debtors(r)
		if err != nil {
			return nil, err
		}
		return s.debtors(dids)
	}))
}

func (s *Service) debtors(dids []string) ([]control.Debtor, error) {
	debts, err := s.state.Debts(dids)
	if err != nil {
		return nil, err
	}
	accounts, err := s.state.Accounts(dids)
	debtors := make([]control.Debtor, len(accounts))
	for i := range accounts {
		debtors[i] = control.Debtor{DID: dids[i], Debtor: model.Debtor{Debt: debts[i], Head: accounts[i].Head}, Identity: accounts[i].Identity}
	}
	return debtors, err
}
