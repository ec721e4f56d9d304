package backfill

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// owedAmong finds which of a plan's accounts lack records. It is nil for a plan of all accounts.
//
// It is read before the plan waits for the feed, since what pays a debt may lie beyond the tip,
// and again afterwards, since the keeper finds some debts only as it follows the feed.
type owedAmong struct {
	dids []string // sorted
	owed map[string]bool
	// unknown is set if the relay has no head of one of them, which a host that is yet to be listed may have.
	unknown bool
}

func newOwedAmong(dids []string) *owedAmong {
	if len(dids) == 0 {
		return nil
	}
	return &owedAmong{dids: slices.Compact(slices.Sorted(slices.Values(dids))), owed: map[string]bool{}}
}

func (o *owedAmong) read(ctx context.Context, leader *control.Client) error {
	if o == nil {
		return nil
	}
	for page := range slices.Chunk(o.dids, control.MaxPage) {
		var reply *control.DebtsReply
		if err := persist(ctx, func() (err error) {
			reply, err = control.CallOrGiveUp(ctx, leader, control.Debts, &control.DebtsRequest{DIDs: page})
			return err
		}); err != nil {
			return err
		}
		for _, account := range reply.Debtors {
			if account.Owed() || account.Unkept {
				o.owed[account.DID] = true
			}
			o.unknown = o.unknown || account.Head.Rev == 0
		}
	}
	return nil
}

// readFiles adds the accounts whose entry has not ended within a view. Such a debt may have begun and ended between the two readings, which both followed a seq.
func (o *owedAmong) readFiles(ctx context.Context, v *view, after int64) error {
	if o == nil {
		return nil
	}
	return v.deaths.search(ctx, func(search *records.DeathSearch) {
		for _, did := range o.dids {
			if seqs, _ := search.Entry([]byte(did)); seqs.After > after && seqs.Last > v.state.Through {
				o.owed[did] = true
			}
		}
	})
}

func (o *owedAmong) has(did []byte) bool {
	_, found := slices.BinarySearch(o.dids, string(did))
	return found
}

// lacking counts what a snapshot may have no rows for.
func (s *Server) lacking(ctx context.Context, name *records.Name, state *control.KeptList, among *owedAmong) jetstream.Lacking {
	lack := state.Lacking.Or(state.Lacked)
	var lost int64
	if name.Tip <= state.LostThrough && name.Tip < state.Through { // what mends the loss lies beyond the tip
		lost = state.LostAccounts
	}
	unfit := s.unfitAmong(ctx, state, name.Selection.Collections, among)
	if among == nil {
		return jetstream.Lacking{Accounts: max(lack.Accounts, lost), Hosts: lack.Hosts, Records: unfit}
	}
	own := model.Lack{Accounts: max(int64(len(among.owed)), min(lost, int64(len(among.dids))))}
	if among.unknown {
		own.Hosts = lack.Hosts
	}
	return jetstream.Lacking{Accounts: own.Accounts, Hosts: own.Hosts, Records: unfit}
}
