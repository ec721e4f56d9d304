package backfill

import (
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/role/backfill/index"
	"driftwood.example/driftwood/internal/system/work"
)

// clockSlack is how far the time of a row that a restore has undone may be ahead of this node's.
const clockSlack = time.Minute

const (
	// A shard of narrowShards or more is planned from the index. A wider one has rows in most pages, which are then sieved.
	narrowShards = 16
	// pageSpans is about the most in one page of a plan.
	pageSpans = 1 << 16
)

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
	var before int64
	if v := s.indexer.status.Load().view; v != nil {
		before = v.state.Through
	}
	if err := owed.read(ctx, s.control); err != nil {
		return nil, err
	}
	state, v, err := s.stateToPlan(ctx, &selection, seqs.After, dids)
	if err != nil {
		return nil, err
	}
	restored := state.Restored()
	if seqs.After > max(state.Bounds.NextMicros, s.control.Now().Add(clockSlack).UnixMicro()) {
		return nil, ErrFuture
	} else if state.Undid(seqs.After) || spansRestore(state, seqs, restored) {
		return nil, errRestored
	} else if err := s.checkRoom(ctx, state); err != nil {
		return nil, err
	}
	if err := owed.read(ctx, s.control); err != nil {
		return nil, err
	}
	seqs.Last = min(seqs.Last, state.Through)
	name := records.Name{Selection: selection, Epoch: state.Epoch, Tip: seqs.Last}
	// A page ends only at a seq that will be taken as the next one's cursor.
	mayEnd := func(seq int64) bool { return admit(&state.Keeping, &selection, state.Epoch, seq) == nil }
	var plan *Plan
	if v == nil {
		plan, err = s.cut(ctx, name, seqs, mayEnd)
	} else {
		if err := owed.readFiles(ctx, v, before); err != nil {
			return nil, err
		}
		name.Tip, state.Lacked = min(name.Tip, v.state.Through), state.Lacked.Or(v.state.Lacked)
		plan, err = s.cutByIndex(ctx, v, name, dids, seqs.After, mayEnd)
	}
	if err != nil {
		return nil, err
	}
	plan.Lacking = s.lacking(ctx, &name, state, owed)
	plan.raiseTip(restored)
	return plan, nil
}

// lastTip is the highest that a plan can have had.
func lastTip(state *control.KeptList) int64 { return max(state.Through, state.Restored()) }

// spansRestore reports a request for a copy that may have been begun before the last restore.
// A cursor from before then is taken only for a later page, which names the tip of the first.
func spansRestore(state *control.KeptList, seqs model.SeqRange, restored int64) bool {
	if seqs.Last <= lastTip(state) {
		return seqs.Last < restored
	}
	return seqs.After != 0 && seqs.After < restored
}

// raiseTip lets the tip show that a plan is from after a restore, although no row has followed that.
func (p *Plan) raiseTip(restored int64) {
	if p.Tip >= restored {
		return
	}
	if p.Through == p.Tip {
		p.Through = restored
	}
	p.Tip = restored
	for i := range p.Names {
		p.Names[i].Tip = restored
	}
}

// stateToPlan also gives a view, if the plan is to be made from the index. That has every event of the plan that had a seq at the call.
func (s *Server) stateToPlan(ctx context.Context, selection *records.Selection, cursor int64, dids []string) (state *control.KeptList, v *view, err error) {
	if len(dids) == 0 && selection.Shard.Of < narrowShards {
		state, err = s.fresh(ctx, selection, cursor)
		return state, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err = persist(ctx, func() error {
		m, err := s.now(ctx, "", dids)
		if err != nil {
			return err
		} else if err := s.admitNow(m.state, selection, cursor); err != nil {
			return err
		}
		if len(dids) == 0 {
			m.view = nil // some account of a shard has written, most likely
		}
		due := m.due(func(c *change) bool { return c.opaque || selection.WantsTopic(string(records.TopicOf(&c.Row))) })
		if v, err = s.awaitFiles(ctx, m.state, due); err != nil {
			return err
		} else if state, err = s.list(ctx, model.SeqRange{}); err != nil {
			return err
		} else if !v.fits(state) || !v.fits(m.state) {
			return errAgain
		}
		return reachesImport(v.state, selection)
	})
	return state, v, err
}

func shardKeys(dids []string) (keys []uint32) {
	for _, did := range dids {
		keys = append(keys, model.ShardKey(did))
	}
	slices.Sort(keys)
	return keys
}

// cutByIndex is cut for the rows of some accounts, or else of the name's shard, that follow a seq.
func (s *Server) cutByIndex(ctx context.Context, v *view, name records.Name, dids []string, after int64, mayEnd func(seq int64) bool) (*Plan, error) {
	accounts := index.Within(name.Selection.Shard)
	if len(dids) > 0 {
		accounts = index.Among(dids, name.Selection.Shard)
	}
	name.Selection.Shard = model.Shard{}
	var spans records.Spans
	seqs := model.SeqRange{After: after, Last: name.Tip}
	for first := true; seqs.After < seqs.Last && (first || !mayEnd(seqs.After)); first = false {
		if err := persist(ctx, func() error {
			// A later view names the same rows, and its runs may be the only ones left.
			now, err := s.indexer.await(ctx, func(*view) bool { return true })
			if err != nil {
				return err
			} else if basisOf(now.state) != basisOf(v.state) || now.state.Through < name.Tip {
				return ErrTooOld
			}
			some, through, err := now.index.Spans(accounts, name.Selection.WantsTopic, seqs, pageSpans)
			if err == nil {
				spans, seqs.After = append(spans, some...), through
			}
			return s.indexer.note(err)
		}); err != nil {
			return nil, err
		}
	}
	plan := &Plan{Through: min(seqs.After, seqs.Last), Tip: name.Tip}
	for _, some := range records.CutSpans(spans) {
		name.Selection.Spans, name.Cuts = some, []int64{some[0].After, some[len(some)-1].Last}
		plan.Names = append(plan.Names, name)
	}
	return plan, s.probeSpans(ctx, spans)
}

// probeSpans is probe for the file of the first.
func (s *Server) probeSpans(ctx context.Context, spans records.Spans) error {
	if len(spans) == 0 {
		return nil
	}
	return persist(ctx, func() error {
		list, err := s.list(ctx, spans[0].SeqRange)
		if err != nil || len(list.Files) == 0 {
			return err
		}
		return s.probe(ctx, []excerpt{{file: &list.Files[0]}})
	})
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
