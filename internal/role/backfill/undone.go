package backfill

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// lastRow is above the seq of any death.
const lastRow = math.MaxInt64 - 1

// scanUndone visits the records that only stand-ins have. Their history may have imported all again, or have purged
// what later rows replaced, and so have deleted the only other copy. It takes those whose later deaths are all known.
func (im *importer) scanUndone(ctx context.Context, state *control.KeptList, name *records.Name, visit func(*jetstream.Row)) error {
	if len(state.Undone) == 0 || state.Undone[len(state.Undone)-1].Last < state.Intact {
		return nil
	}
	files, listed, err := im.undoneFiles(ctx)
	if err != nil || len(files) == 0 {
		return err
	}
	redacted, err := im.redacted(ctx, state, 0)
	if err != nil {
		return err
	}
	s := im.Server
	theirs := newDeaths(&control.KeptList{}, records.NewDeaths(s.dir, s.maxMemory))
	defer theirs.close()
	isDeaths := func(p *records.Page) bool { return p.Topic == records.DeathsTopic }
	if err := im.eachPage(ctx, files, isDeaths, func(_ *standIn, _ *records.Page, frame []byte) error { return theirs.add(frame, lastRow) }); err != nil {
		return err
	}
	isListed := func(seq int64) bool { // a file that was merged across a restore spans seqs of which it has no row
		return spans(listed, seq) && !slices.ContainsFunc(state.Undone, func(r model.SeqRange) bool { return r.After < seq && seq < r.Last })
	}
	theirName := &records.Name{Former: true, Pauses: model.SeqRange{After: state.Pauses.After, Last: lastRow}}
	return im.eachPage(ctx, files, name.Selection.MayWant, func(f *standIn, p *records.Page, frame []byte) error {
		ours, err := s.deathsFor(ctx, state)
		if err != nil {
			return err
		}
		var rows []jetstream.Row
		err = eachRow(frame, nil, func(r *jetstream.Row) {
			if !r.HasRecord() || !name.Selection.Wants(p, r) || isListed(r.Seq) || redacted[string(r.DID)] != 0 {
				return
			}
			// The row counted until then, so only later deaths apply to it.
			if r.Seq = max(r.Seq, f.Label.Clean); r.Seq >= max(state.Intact, state.FirstScope(string(r.Collection)).Since) {
				rows = append(rows, *r)
			}
		})
		if err == nil {
			rows, err = s.dropDead(ctx, rows, theirs, records.Sieve{Keeping: &state.Keeping, AsOf: lastRow}, theirName)
		}
		if err == nil {
			rows, err = s.dropDead(ctx, rows, ours, records.Sieve{Keeping: &state.Keeping, AsOf: name.Tip}, name)
		}
		for i := 0; i < len(rows) && err == nil; i++ {
			visit(&rows[i])
		}
		im.addCarried(ctx)
		return err
	})
}

// undoneFiles returns stand-ins in the order of their seqs, and the files that this history lists. Of two that overlap it takes the newer.
func (l *library) undoneFiles(ctx context.Context) (files []*standIn, listed []control.PlacedFile, _ error) {
	if _, err := control.Call(ctx, l.control, control.FilesKnown, &control.None{}); err != nil {
		return nil, nil, err
	}
	found, err := l.findStandIns(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(found))) {
		s := found[id]
		if s == nil || s.Label == nil || s.origin() != 0 || len(s.Pages) == 0 {
			continue
		}
		seqs := s.seqs()
		if i := sort.Search(len(files), func(i int) bool { return files[i].seqs().Last > seqs.After }); i == len(files) || files[i].seqs().After >= seqs.Last {
			files = slices.Insert(files, i, s)
		}
	}
	listed, _, err = l.listAll(ctx, 0)
	return files, listed, err
}

func (s *standIn) seqs() model.SeqRange {
	seqs := model.SeqRange{After: math.MaxInt64}
	for _, p := range s.Pages {
		seqs = model.SeqRange{After: min(seqs.After, p.First-1), Last: max(seqs.Last, p.Last)}
	}
	return seqs
}

func spans(files []control.PlacedFile, seq int64) bool {
	i, _ := slices.BinarySearchFunc(files, seq, func(f control.PlacedFile, seq int64) int { return cmp.Compare(f.Last, seq) })
	return i < len(files) && files[i].After < seq
}

// eachPage passes over the files that are gone or damaged.
func (l *library) eachPage(ctx context.Context, files []*standIn, wanted func(*records.Page) bool, visit func(*standIn, *records.Page, []byte) error) error {
	for _, f := range files {
		pages := f.Select(model.SeqRange{Last: lastRow}, wanted)
		if len(pages) == 0 {
			continue
		}
		file, err := l.readWhole(ctx, f)
		for i := 0; i < len(pages) && err == nil; i++ {
			err = visit(f, &pages[i], file[pages[i].Offset:][:pages[i].Length])
		}
		if err != nil && !errors.Is(err, errUntraced) {
			return err
		}
	}
	return nil
}
