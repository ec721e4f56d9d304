package backfill

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/work"
)

// maxLists is the most that a planned block needs, if digests have come or gone since.
const maxLists = 8

// Block gives keep one of a name's, with the rows that count now. Its memory is the server's until keep returns.
func (s *Server) Block(ctx context.Context, name *records.Name, index int, keep func(frame []byte)) error {
	asked := *name
	asked.OfClient = true
	return s.withBlock(ctx, &asked, index, func(rows []jetstream.Row, pages jetstream.Packed) {
		frame := frameOf(rows, pages)
		s.sent.Add(float64(len(rows)))
		keep(frame)
	})
}

func (s *Server) withBlock(ctx context.Context, name *records.Name, index int, use func([]jetstream.Row, jetstream.Packed)) error {
	return persist(ctx, func() (err error) {
		if len(name.Selection.Spans) > 0 {
			return s.withSpansBlock(ctx, name, func(rows []jetstream.Row) { use(rows, nil) })
		}
		var list *control.KeptList
		var all, some []excerpt
		for seqs, lists := name.Block(index), 0; lists == 0 || seqs.After < seqs.Last; lists++ {
			earlier := list
			if lists == maxLists {
				return ErrTooLarge
			} else if list, some, seqs.After, err = s.listFor(ctx, name, seqs); err != nil {
				return err
			} else if earlier != nil && earlier.Clean != list.Clean {
				return control.ErrKeepingMoved
			}
			all = append(all, some...)
		}
		return s.withRows(ctx, name, list, all, use)
	})
}

// spareBlocks are empty. One that grows from nothing copies its rows several times.
var spareBlocks = sync.Pool{New: func() any { return new(jetstream.Block) }}

func frameOf(rows []jetstream.Row, pages jetstream.Packed) []byte {
	defer work.Enter(work.Replay).Leave()
	b := spareBlocks.Get().(*jetstream.Block)
	defer spareBlocks.Put(b)
	defer b.Reset()
	for i := range rows {
		b.Add(&rows[i])
	}
	return b.FrameWith(pages)
}

// Segment is Block for the file of all a name's blocks. One is made at a time, since no plan calls for any.
func (s *Server) Segment(ctx context.Context, name *records.Name, keep func(file []byte, checksum uint64)) error {
	if err := s.joining.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.joining.Release(1)
	var frames [][]byte
	room := min(records.NameBytes+s.maxMemory, 4*records.NameBytes)
	for i := range name.Blocks() {
		if room < 0 {
			return ErrTooLarge
		}
		if err := s.Block(ctx, name, i, func(frame []byte) { frames, room = append(frames, frame), room-int64(len(frame)) }); err != nil {
			return err
		}
	}
	turn := work.Enter(work.Replay)
	file, checksum, err := jetstream.Segment(frames, func() { turn = turn.Renew() })
	turn.Leave()
	if err == nil {
		keep(file, checksum)
	}
	return err
}

func bySeq(a, b jetstream.Row) int { return cmp.Compare(a.Seq, b.Seq) }

// withRows calls use with the wanted rows of some excerpts, in order, and with what their pages have compressed already.
func (s *Server) withRows(ctx context.Context, name *records.Name, list *control.KeptList, excerpts []excerpt, use func([]jetstream.Row, jetstream.Packed)) error {
	const blocksPerCore = 4
	const copies = 4 // of a row's bytes, on its way from a page to a block
	count, bytes := sizeOf(excerpts...)
	largest, redactions := uint32(0), list.Bounds.Redactions.Erased
	for _, e := range excerpts {
		largest, redactions = max(largest, e.file.Bytes), min(redactions, e.file.Redactions)
	}
	if bytes > records.MostBlockBytes(largest) {
		return ErrTooLarge
	}
	deaths, err := s.deathsFor(ctx, list)
	if err != nil {
		return err
	}
	sieve := records.Sieve{Keeping: &list.Keeping, AsOf: name.Tip}
	if sieve.Redacted, err = s.redacted(ctx, list, redactions); err != nil {
		return err
	}
	memory := min(max(copies*bytes, s.maxMemory/int64(blocksPerCore*machine.Cores())), s.maxMemory)
	if err := s.memory.Acquire(ctx, memory); err != nil {
		return err
	}
	defer s.memory.Release(memory)
	err = inParallel(excerpts, func(e *excerpt) error { return s.load(ctx, e) })
	rows, since := make([]jetstream.Row, 0, min(count, jetstream.MaxBlockRows)), name.Selection.Since(&list.Keeping)
	pages := jetstream.Packed{}
	for _, e := range excerpts {
		for i := 0; i < len(e.pages) && err == nil; i++ {
			err = eachRow(e.frames[i], pages, func(r *jetstream.Row) {
				if !e.shares(r) || !name.Selection.Wants(&e.pages[i], r) || len(r.Collection) == 0 && r.Seq <= since {
					return
				}
				if sieve.Keeps(&e.file.KeptFile, r) {
					rows = append(rows, *r)
				} else if takedown, needed := sieve.Takedown(&e.file.KeptFile, r); needed && r.Seq > since && name.Selection.WantsTopic(records.AccountTopic) {
					rows = append(rows, takedown)
				}
			})
			if len(rows) > jetstream.MaxBlockRows {
				return ErrTooLarge
			}
		}
	}
	if err == nil && !name.Dead {
		rows, err = s.dropDead(ctx, rows, deaths, sieve, name)
	}
	if err != nil {
		return err
	}
	work.Do(work.Replay, func() { slices.SortFunc(rows, bySeq) })
	use(rows, pages)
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
