package backfill

import (
	"context"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// dropDigests gives their room to the records.
func (t *tidier) dropDigests(ctx context.Context, state *control.KeptList, all *tiers) error {
	digests := unplaced(slices.Concat(all[1:]...))
	return t.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Remove: digests[max(len(digests)-searchedFiles, 0):]})
}

// digestNext makes one that is due, if any is.
func (t *tidier) digestNext(ctx context.Context, state *control.KeptList, all *tiers) (made bool, err error) {
	_, importing := state.Patterns()
	digests := records.Digests{FullBytes: t.FileBytes, Importing: len(importing) > 0, Now: t.Control.Now().UnixMicro()}
	for tier := 1; tier <= model.TopTier; tier++ {
		others := unplaced(all[tier])
		digest, from, to := digests.Due(others, unplaced(all[tier-1]))
		var most int64
		for _, part := range all[tier-1][from:to] {
			most += int64(part.Size)
		}
		if from == to || !state.Room.TakesDigest(min(most, int64(t.FileBytes))) {
			continue
		}
		change := &control.KeptChange{Epoch: state.Epoch, Remove: slices.DeleteFunc(others, func(f model.KeptFile) bool { return f.After != digest.After })}
		if err = t.digest(ctx, state, digest, slices.Clone(all[tier-1][from:to]), change); err == nil {
			err = t.commit(ctx, change)
		}
		return err == nil, err
	}
	return false, nil
}

func (t *tidier) digest(ctx context.Context, state *control.KeptList, digest model.KeptFile, parts []control.PlacedFile, change *control.KeptChange) error {
	digest.Clean, digest.Redactions, digest.Epoch = state.Through, state.Bounds.Redactions.Made, state.Epoch
	for i := range parts {
		f := &parts[i]
		f.Share, digest.Clean = model.SeqRange{After: max(f.After, digest.After), Last: min(f.Last, digest.Last)}, min(digest.Clean, f.Clean)
	}
	excerpts, err := t.find(ctx, parts, func(p *records.Page) bool { return p.Topic != records.DeathsTopic && p.Topic != records.RostersTopic })
	if err != nil {
		return err
	}
	directories := make([]records.Directory, len(excerpts))
	for i, e := range excerpts {
		directories[i] = records.Directory{Pages: e.pages, Omitted: e.omitted}
	}
	rows := records.Builder{Tier: digest.Tier, Omitted: records.Omitted(directories, t.FileBytes)}
	for _, e := range excerpts {
		if err := t.addRare(ctx, state, e, &rows); err != nil {
			return err
		}
	}
	return t.write(ctx, &rows, digest, change, t.seal)
}

func (t *tidier) addRare(ctx context.Context, state *control.KeptList, e excerpt, rows *records.Builder) (err error) {
	sieve := records.Sieve{Keeping: &state.Keeping}
	if sieve.Redacted, err = t.redacted(ctx, state, e.file.Redactions); err != nil {
		return err
	}
	if e.file.Tier == 0 {
		keys, err := t.keys(ctx, e.file)
		if err != nil {
			return err
		}
		rows.AddRoster(e.file.Share, keys)
	}
	e.pages = slices.DeleteFunc(e.pages, func(p records.Page) bool {
		_, omitted := slices.BinarySearch(rows.Omitted, p.Topic)
		return omitted
	})
	return t.eachRowOf(ctx, e, func(r *jetstream.Row) {
		if sieve.Keeps(&e.file.KeptFile, r) {
			rows.Add(r)
		} else if takedown, needed := sieve.Takedown(&e.file.KeptFile, r); needed {
			rows.Add(&takedown)
		}
	})
}
