package crawling

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// A smaller debt is left to be forgotten with the term. It is a twelfth of the least allowance.
	leastSavedDebt = 256 << 20
	mostDebts      = 1 << 16
	censusLasts    = 10 * time.Second
)

// exportDebts are the cluster's totals of exports, so that neither a move nor a restart begins them again.
type exportDebts struct {
	mu      sync.Mutex
	byTotal *simplelru.LRU[string, model.ExportDebt] // nil until it has been read
	grown   bool                                     // one that is to be saved
	// accounts are those of each domain of strangers, as they were counted.
	accounts map[string]int64
	counted  time.Time
}

// ShareExports answers control.ShareExports.
func (l *Leader) ShareExports(_ context.Context, charges *[]control.ExportCharge) (*[]model.ExportDebt, error) {
	e := &l.exports
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := l.readExports(); err != nil {
		return nil, err
	}
	debts, now := make([]model.ExportDebt, len(*charges)), l.Now()
	for i, charge := range *charges {
		debt, _ := e.byTotal.Get(charge.Total)
		debt.Accounts = max(charge.Accounts, l.accountsUnder(charge.Domain))
		if debts[i] = debt.Plus(charge.Bytes, now); charge.Bytes > 0 {
			e.byTotal.Add(charge.Total, debts[i])
			e.grown = e.grown || debts[i].Bytes >= leastSavedDebt
		}
	}
	return &debts, nil
}

func (l *Leader) readExports() error {
	if l.exports.byTotal != nil {
		return nil
	}
	saved, err := l.State.ExportDebts()
	if err != nil {
		return err
	}
	l.exports.byTotal, _ = simplelru.NewLRU[string, model.ExportDebt](mostDebts, nil) // fails only for a size below 1
	for total, debt := range saved {
		l.exports.byTotal.Add(total, debt)
	}
	return nil
}

func (l *Leader) accountsUnder(domain string) int64 {
	e := &l.exports
	if domain != "" && time.Since(e.counted) > censusLasts {
		e.accounts, e.counted = map[string]int64{}, time.Now()
		for h := range l.State.HostsInTurn(0) {
			if h.Domain != "" {
				e.accounts[h.Domain] += h.Accounts
			}
		}
	}
	return e.accounts[domain]
}

func (l *Leader) saveExports() error {
	debts := l.exports.takeLarge(l.Now())
	if len(debts) == 0 {
		return nil
	}
	_, err := l.Commit(l.Ctx, &state.Command{ExportDebts: debts})
	return err
}

// takeLarge returns none unless one has grown since its last call.
func (e *exportDebts) takeLarge(now time.Time) map[string]model.ExportDebt {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.grown {
		return nil
	}
	large := map[string]model.ExportDebt{}
	for _, total := range e.byTotal.Keys() {
		if debt, _ := e.byTotal.Peek(total); debt.Plus(0, now).Bytes >= leastSavedDebt {
			large[total] = debt
		}
	}
	e.grown = false
	return large
}
