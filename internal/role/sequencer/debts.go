package sequencer

import (
	"maps"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// senderSilence is how long a node that says no more counts as sending pieces.
const senderSilence = 2 * time.Second

// senders are the nodes that share the pace of entries. It is safe for concurrent use.
type senders struct {
	mu    sync.Mutex
	heard map[model.NodeID]time.Time
}

func (s *senders) beside(r *control.DebtsRequest, now time.Time) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.heard, func(node model.NodeID, at time.Time) bool { return node == r.Node || now.Sub(at) > senderSilence })
	others := len(s.heard)
	if r.Sending {
		s.heard[r.Node] = now
	}
	return others
}

func (s *Service) handleDebtCalls() {
	sending := &senders{heard: map[model.NodeID]time.Time{}}
	serve(s, control.Debts, query(func(r *control.DebtsRequest) (reply control.DebtsReply, err error) {
		reply.Hosts, reply.Redactions = s.state.Indebted(r.Node), s.state.Summary().Bounds.Redactions.Made
		reply.Others = sending.beside(r, time.Now())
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
	if len(dids) == 0 {
		return nil, nil
	}
	unkept, err := s.state.AreUnkept(dids) // first, since that ends by becoming a debt
	if err != nil {
		return nil, err
	}
	debts, err := s.state.Debts(dids)
	if err != nil {
		return nil, err
	}
	accounts, err := s.state.Accounts(dids)
	debtors, kept := make([]control.Debtor, len(accounts)), len(s.state.Kept(control.KeptQuery{}).Scopes) > 0
	for i := range accounts {
		a := &accounts[i]
		basis := model.Standing{Head: a.Head, Listed: a.Listed}.Basis()
		debtors[i] = control.Debtor{
			DID: dids[i], Debtor: model.Debtor{Debt: debts[i], Head: basis}, Identity: a.Identity,
			Rewound: a.Rewound, Unsettled: a.Rewound || a.OwesSync || a.Shown != 0 || a.Parked > 0, Kept: kept, Unkept: unkept[i],
		}
		if err == nil && kept && debts[i].Owed() {
			debtors[i].Unproved, debtors[i].Spared, err = s.state.Doubts(dids[i])
		}
	}
	return debtors, err
}
