package backfill

import (
	"context"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/work"
)

// scan visits the records within some seqs, in order, until visit returns false. It calls rest, if that is set, while it holds nothing.
func (s *Server) scan(ctx context.Context, name *records.Name, seqs model.SeqRange, visit func(*jetstream.Row) bool, rest func()) error {
	return s.scanRows(ctx, name, seqs, func(r *jetstream.Row) bool { return !r.HasRecord() || visit(r) }, rest)
}

// scanRows is scan for rows of every kind.
func (s *Server) scanRows(ctx context.Context, name *records.Name, seqs model.SeqRange, visit func(*jetstream.Row) bool, rest func()) error {
	for more := true; more && seqs.After < seqs.Last; {
		plan, err := s.cut(ctx, *name, seqs, func(int64) bool { return true })
		if err != nil {
			return err
		}
		for _, part := range plan.Names {
			for i := 0; i < part.Blocks() && more; i++ {
				if err := s.withBlock(ctx, &part, i, func(rows []jetstream.Row, _ jetstream.Packed) {
					defer work.Enter(work.Replay).Leave()
					for i := 0; i < len(rows) && more; i++ {
						more = visit(&rows[i])
					}
				}); err != nil {
					return err
				}
				if rest != nil {
					rest()
				}
			}
		}
		seqs.After = plan.Through
	}
	return nil
}
