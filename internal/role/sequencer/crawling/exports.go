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
	// A smaller tally is left to be forgotten with the term. It is a twelfth of the least allowance.
	leastSavedTally = 256 << 20
	mostTallies     = 1 << 16
	censusLasts     = 10 * time.Second
)

// exportTallies are the cluster's totals of exports, so that neither a move nor a restart begins them again.
type exportTallies struct {
	mu      sync.Mutex
	byTotal *simplelru.LRU[string, model.ExportTally] // nil until it has been read
	grown   bool                                      // one that is to be saved
	// accounts are those of each domain of strangers, as they were counted.
	accounts map[string]int64
	counted  time.Time
}

// ShareExports answers control.ShareExports.
func (l *Leader) ShareExports(_ context.Context, charges *[]control.ExportCharge) (*[]model.ExportTally, error) {
	e := &l.exports
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := l.readExports(); err != nil {
		return nil, err
	}
	tallies, now := make([]model.ExportTally, len(*charges)), l.Now()
	for i, charge := range *charges {
		tally, _ := e.byTotal.Get(charge.Total)
		tally.Accounts = max(charge.Accounts, l.accountsUnder(charge.Domain))
		tallies[i] = tally.Plus(charge.Bytes, now)
		if charge.Bytes > 0 {
			e.byTotal.Add(charge.Total, tallies[i])
			e.grown = e.grown || tallies[i].Bytes >= leastSavedTally
		}
	}
	return &tallies, nil
}

func (l *Leader) readExports() error {
	if l.exports.byTotal != nil {
		return nil
	}
	saved, err := l.State.ExportTallies()
	if err != nil {
		return err
	}
	l.exports.byTotal, _ = simplelru.NewLRU[string, model.ExportTally](mostTallies, nil) // fails only for a size below 1
	for total, tally := range saved {
		l.exports.byTotal.Add(total, tally)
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
	tallies := l.exports.takeLarge(l.Now())
	if len(tallies) == 0 {
		return nil
	}
	_, err := l.Commit(l.Ctx, &state.Command{ExportTallies: tallies})
	return err
}

// takeLarge returns none unless one has grown since its last call.
func (e *exportTallies) takeLarge(now time.Time) map[string]model.ExportTally {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.grown {
		return nil
	}
	large := map[string]model.ExportTally{}
	for _, total := range e.byTotal.Keys() {
		if tally, _ := e.byTotal.Peek(total); tally.Plus(0, now).Bytes >= leastSavedTally {
			large[total] = tally
		}
	}
	e.grown = false
	return large
}
