package backfill

import (
	"cmp"
	"context"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/work"
)

// Block returns one of a name's, with the rows that count now.
func (s *Server) Block(ctx context.Context, name *records.Name, index int) (frame []byte, err error) {
	seqs := name.Block(index)
	err = persist(ctx, func() error {
		list, excerpts, err := s.listFor(ctx, name, seqs)
		if err != nil {
			return err
		} else if listedThrough(list, seqs) < seqs.Last {
			return ErrTooLarge
		}
		return s.withRows(ctx, name, seqs, list, excerpts, func(rows []jetstream.Row, page []byte) {
			if frame = page; page != nil {
				return
			}
			var b jetstream.Block
			for i := range rows {
				b.Add(&rows[i])
			}
			frame = b.Frame()
		})
	})
	return frame, err
}

func bySeq(a, b jetstream.Row) int { return cmp.Compare(a.Seq, b.Seq) }

// withRows calls use with the wanted rows of some excerpts, in order, and with a page if that has just those.
func (s *Server) withRows(ctx context.Context, name *records.Name, seqs model.SeqRange, list *control.KeptList, excerpts []excerpt, use func(rows []jetstream.Row, page []byte)) error {
	const copies = 4 // of a row's bytes, on its way from a page to a block
	excerpts = slices.DeleteFunc(excerpts, func(e excerpt) bool { return len(e.pages) == 0 })
	count, bytes := sizeOf(excerpts...)
	if bytes > jetstream.MaxBlockBytes {
		return ErrTooLarge
	}
	deaths, err := s.deathsFor(ctx, list)
	if err != nil {
		return err
	}
	sieve := records.Sieve{Keeping: &list.Keeping, Deaths: deaths.Deaths, AsOf: name.Tip}
	if sieve.Redacted, err = s.redacted(ctx, list, list.Bounds.Redactions.Erased); err != nil {
		return err
	}
	memory := min(copies*bytes, s.maxMemory)
	if err := s.memory.Acquire(ctx, memory); err != nil {
		return err
	}
	defer s.memory.Release(memory)
	err = inParallel(excerpts, func(e *excerpt) error { return s.load(ctx, e) })
	rows := make([]jetstream.Row, 0, min(count, jetstream.MaxBlockRows))
	for _, e := range excerpts {
		for i := 0; i < len(e.pages) && err == nil; i++ {
			deaths.RLock()
			err = eachRow(e.frames[i], func(r *jetstream.Row) {
				if r.Seq > seqs.After && r.Seq <= seqs.Last && name.Selection.Wants(&e.pages[i], r) && sieve.Keeps(&e.file.KeptFile, r) {
					rows = append(rows, *r)
				}
			})
			if deaths.RUnlock(); len(rows) > jetstream.MaxBlockRows {
				return ErrTooLarge
			}
		}
	}
	if err == nil {
		rows, err = s.dropUnreturned(ctx, rows, deaths, name.Tip)
	}
	if err != nil {
		return err
	}
	defer work.Enter(work.Replay).Leave()
	if len(excerpts) == 1 && len(excerpts[0].pages) == 1 && len(rows) == int(count) && slices.IsSortedFunc(rows, bySeq) {
		use(rows, excerpts[0].frames[0])
	} else {
		slices.SortFunc(rows, bySeq)
		use(rows, nil)
	}
	return nil
}

func sizeOf(excerpts ...excerpt) (rows, bytes int64) {
	for _, e := range excerpts {
		for _, p := range e.pages {
			rows, bytes = rows+int64(p.Rows), bytes+int64(p.Bytes)
		}
	}
	return rows, bytes
}
