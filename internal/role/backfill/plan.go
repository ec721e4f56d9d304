package backfill

import (
	"context"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// Plan is one page of a backfill.
type Plan struct {
	Names        []records.Name
	Through, Tip int64
	Lacking      jetstream.Lacking
}

// Plan returns the first page of the rows within some seqs.
func (s *Server) Plan(ctx context.Context, selection records.Selection, seqs model.SeqRange) (*Plan, error) {
	state, err := s.fresh(ctx, &selection, seqs.After)
	if err != nil {
		return nil, err
	}
	seqs.Last = min(seqs.Last, state.Through)
	name, cutter := records.Name{Selection: selection, Epoch: state.Epoch, Tip: seqs.Last}, records.NewCutter(seqs)
	var cuts [][]int64
	// A page ends only at a seq that will be taken as the next one's cursor.
	for first := true; seqs.After < seqs.Last && (first || admit(&state.Keeping, &selection, state.Epoch, seqs.After) != nil); first = false {
		if err := persist(ctx, func() error {
			list, excerpts, err := s.listFor(ctx, &name, seqs)
			if err != nil {
				return err
			}
			for _, e := range excerpts {
				cutter.Add(e.pages)
			}
			cuts, seqs.After = cutter.Cuts(), listedThrough(list, seqs) // so one list has the files of any block
			return nil
		}); err != nil {
			return nil, err
		}
	}
	lack := state.Lacking.Or(state.Lacked)
	plan := &Plan{Through: min(seqs.After, seqs.Last), Tip: seqs.Last, Lacking: jetstream.Lacking{Accounts: lack.Accounts, Hosts: lack.Hosts, Records: state.Unfit}}
	for _, name.Cuts = range cuts {
		plan.Names = append(plan.Names, name)
	}
	return plan, nil
}
