package backfill

import (
	"context"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// unfit counts the records that the format cannot hold.
type unfit struct {
	count int64
}

// add takes a row that fits, or has a record.
func (u *unfit) add(b *records.Builder, r jetstream.Row) {
	if !r.Fits() {
		records.Shorten(&r)
	}
	if r.HasRecord() && len(r.Payload) == 0 {
		records.Mark(&r)
		u.count++
	}
	b.Add(&r)
}

// note moves the count to a change.
func (u *unfit) note(change *control.KeptChange) {
	change.Marked, u.count = u.count, 0
}

// Unfit counts the records of some collections that the format cannot hold. If that takes long, it gives how many were ever written in any.
func (s *Server) Unfit(ctx context.Context, state *control.KeptList, collections model.Patterns) int64 {
	return s.unfitAmong(ctx, state, collections, nil)
}

func (s *Server) unfitAmong(ctx context.Context, state *control.KeptList, collections model.Patterns, among *owedAmong) (count int64) {
	if state.Marked == 0 {
		return state.Unfit
	}
	ctx, cancel := context.WithTimeout(ctx, patience/10)
	defer cancel()
	name := &records.Name{Selection: records.Selection{Collections: collections, Marks: true}, Epoch: state.Epoch, Tip: state.Through}
	visit := func(r *jetstream.Row) bool {
		if among == nil || among.has(r.DID) {
			count++
		}
		return true
	}
	if s.scan(ctx, name, model.SeqRange{Last: name.Tip}, visit, nil) != nil {
		count = state.Marked
	}
	return state.Unfit + count
}
