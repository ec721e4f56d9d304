package backfill

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/work"
)

// clockSlack is how far the time of a row that a restore has undone may be ahead of this node's.
const clockSlack = time.Minute

// Plan is one page of a backfill.
type Plan struct {
	Names        []records.Name
	Through, Tip int64
	Lacking      jetstream.Lacking
}

// Plan returns the first page of the rows within some seqs. Those include all that had a seq at the call.
// If the selection is of some accounts, dids names them, and only their lack is counted.
func (s *Server) Plan(ctx context.Context, selection records.Selection, seqs model.SeqRange, dids ...string) (*Plan, error) {
	owed := newOwedAmong(dids)
	if err := owed.read(ctx, s.control); err != nil {
		return nil, err
	}
	state, err := s.fresh(ctx, &selection, seqs.After)
	if err != nil {
		return nil, err
	} else if seqs.After > max(state.Bounds.NextMicros, s.control.Now().Add(clockSlack).UnixMicro()) {
		return nil, ErrFuture
	} else if state.Undid(seqs.After) {
		return nil, ErrTooOld
	} else if err := s.checkRoom(ctx, state); err != nil {
		return nil, err
	}
	if err := owed.read(ctx, s.control); err != nil {
		return nil, err
	}
	seqs.Last = min(seqs.Last, state.Through)
	name := records.Name{Selection: selection, Epoch: state.Epoch, Tip: seqs.Last}
	// A page ends only at a seq that will be taken as the next one's cursor.
	plan, err := s.cut(ctx, name, seqs, func(seq int64) bool { return admit(&state.Keeping, &selection, state.Epoch, seq) == nil })
	if err == nil {
		plan.Lacking = s.lacking(ctx, &name, state, owed)
	}
	return plan, err
}

// checkRoom finds out early that blocks would be refused, since one client skips those. It gives up before any client does.
func (s *Server) checkRoom(ctx context.Context, state *control.KeptList) error {
	ctx, cancel := context.WithTimeout(ctx, patience/10)
	defer cancel()
	if _, err := s.deathsFor(ctx, state); errors.Is(err, errManyDeaths) {
		return err
	}
	return nil
}

// cut divides the first of some seqs into blocks.
func (s *Server) cut(ctx context.Context, name records.Name, seqs model.SeqRange, mayEnd func(seq int64) bool) (*Plan, error) {
	cutter := records.NewCutter(seqs)
	var cuts [][]int64
	var tier uint8
	name.Tier = model.TopTier
	for first := true; seqs.After < seqs.Last && (first || !mayEnd(seqs.After)); first = false {
		if err := persist(ctx, func() error {
			_, excerpts, through, err := s.listFor(ctx, &name, seqs)
			if err == nil {
				err = s.probe(ctx, excerpts)
			}
			if err != nil {
				return err
			}
			turn := work.Enter(work.Replay)
			for _, e := range excerpts {
				cutter.Add(e.pages, e.file.Archived)
				tier, turn = max(tier, e.file.Tier), turn.Renew()
			}
			turn.Leave()
			cuts, seqs.After = cutter.Cuts(), through // so one list has the files of any block
			return nil
		}); err != nil {
			return nil, err
		}
	}
	plan := &Plan{Through: min(seqs.After, seqs.Last), Tip: name.Tip}
	name.Tier = tier
	for _, name.Cuts = range cuts {
		plan.Names = append(plan.Names, name)
	}
	return plan, nil
}
