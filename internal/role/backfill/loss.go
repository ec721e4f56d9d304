package backfill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// lossTime is how long every store must deny having a file, or the archive must give it damaged, before it counts as lost.
const lossTime = time.Minute

var errUntraced = errors.New("neither the window nor a digest says whose rows they were")

// watchLosses waits for a store that is only away, however long that takes.
func (t *tidier) watchLosses(ctx context.Context, state *control.KeptList, all *tiers) error {
	lost := t.findLost(ctx, slices.Concat(all[:]...))
	if len(lost) == 0 {
		return nil
	}
	err := t.mend(ctx, state, all, lost)
	if errors.Is(err, errUntraced) {
		t.Log.Error("files of kept records are lost, so all records are imported again", "files", len(lost), "problem", err)
		t.metrics.losses.WithLabelValues(byImport).Add(float64(len(lost)))
		err = t.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Remove: lost, Lost: true})
	}
	return cmp.Or(err, control.ErrKeepingMoved)
}

// findLost gives none until all that are gone have been so for their time, since one may be needed to mend another.
func (t *tidier) findLost(ctx context.Context, files []control.PlacedFile) (lost []model.KeptFile) {
	earlier := t.goneSince
	t.goneSince = map[model.ExtentID]time.Time{}
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	for _, f := range files {
		since, known := earlier[f.ID]
		if _, doubted := t.doubted.LoadAndDelete(f.ID); !f.Unheld && !doubted && !known {
			continue
		}
		if _, err := t.read(ctx, &f, 0, f.Size, records.Check); !errors.Is(err, extent.ErrGone) && !errors.Is(err, records.ErrDamaged) {
			continue
		}
		if _, err := control.Call(ctx, t.Control, control.FilesKnown, &control.None{}); err != nil || !known {
			since = time.Now()
		}
		if t.goneSince[f.ID] = since; time.Since(since) >= lossTime {
			lost = append(lost, f.KeptFile)
		}
	}
	if len(lost) < len(t.goneSince) {
		return nil
	}
	return lost
}

// mend first makes again what it can. The accounts of the rest then owe their records.
func (t *tidier) mend(ctx context.Context, state *control.KeptList, all *tiers, lost []model.KeptFile) error {
	change := &control.KeptChange{Epoch: state.Epoch}
	var holes []*hole
	for _, f := range lost {
		if f.Tier > 0 {
			change.Remove = append(change.Remove, f)
			continue
		}
		if err := t.remake(ctx, state, f); err == nil {
			continue
		} else if !errors.Is(err, errUntraced) {
			return err
		}
		keys, err := t.trace(ctx, state, f, slices.DeleteFunc(slices.Clone(all[1]), func(d control.PlacedFile) bool { return slices.Contains(lost, d.KeptFile) }))
		if err != nil {
			return err
		}
		holes = append(holes, &hole{KeptFile: f, keys: keys, seq: f.Last})
	}
	if change.Broken = len(holes) > 0; change.Broken {
		if err := t.fill(ctx, state, all, holes, change); err != nil {
			return err
		}
	}
	return t.commit(ctx, change)
}

// replay visits events of the window, all or none, and returns how many redactions they are free of.
func (t *tidier) replay(ctx context.Context, state *control.KeptList, events model.SeqRange, visit func(segment.Event) error) (redactions uint64, err error) {
	if events.After < state.Bounds.Trimmed || events.After >= events.Last {
		return 0, errUntraced
	}
	draft := &model.Segment{After: events.After, Last: events.Last, Redactions: state.Bounds.Redactions.Made}
	if err = t.Source.Walk(ctx, draft, model.SeqRange{}, visit); err == nil && len(draft.Lost) > 0 {
		err = errUntraced
	}
	return draft.Redactions, err
}

// remake writes a file of the log again, with the same seqs.
func (t *tidier) remake(ctx context.Context, state *control.KeptList, f model.KeptFile) (err error) {
	if !f.InWindow(&state.Keeping, state.Bounds.Trimmed) {
		return errUntraced
	}
	rows, change := logRows{sieve: records.Sieve{Keeping: &state.Keeping}}, &control.KeptChange{Epoch: state.Epoch, Remove: []model.KeptFile{f}}
	f.Clean = min(f.Clean, f.After)
	if f.Redactions, err = t.replay(ctx, state, f.Events, rows.add); err != nil {
		return err
	}
	if err := t.write(ctx, &rows.Builder, f, change, t.seal); err != nil {
		return err
	}
	t.Log.Warn("a file of kept records is lost, and is made again from the window", "extent", f.ID)
	t.metrics.losses.WithLabelValues(byWindow).Inc()
	return t.commit(ctx, change)
}

// trace returns at least the shard keys of a lost file.
func (t *tidier) trace(ctx context.Context, state *control.KeptList, f model.KeptFile, digests []control.PlacedFile) (map[uint32]bool, error) {
	keys := map[uint32]bool{}
	for _, d := range digests {
		if d.After > f.After || d.Last <= f.After || f.After >= f.Last {
			continue
		}
		rosters, err := t.find(ctx, []control.PlacedFile{d}, func(p *records.Page) bool { return p.Topic == records.RostersTopic })
		if err != nil {
			return nil, err
		}
		if err := t.eachRowOf(ctx, rosters[0], func(r *jetstream.Row) {
			if seqs, roster := records.Roster(r); seqs.After < f.Last && seqs.Last > f.After {
				for key := range roster.All {
					keys[key] = true
				}
			}
		}); err != nil {
			return nil, err
		}
		f.After, f.Events.After = d.Last, max(f.Events.After, d.Events.Last)
	}
	if f.After >= f.Last {
		return keys, nil
	}
	_, err := t.replay(ctx, state, f.Events, func(ev segment.Event) error { keys[ev.ShardKey] = true; return nil })
	return keys, err
}

// hole is a lost file, and what takes its place.
type hole struct {
	model.KeptFile
	keys map[uint32]bool
	rows []jetstream.Row // the last first
	seq  int64           // of the next
}

// end withholds an account's earlier records, since the file may have had their deletes. It may also have had the account's end, or its return.
func (h *hole) end(a *model.Account) {
	r := jetstream.Row{Seq: h.seq, Micros: h.seq, Kind: jetstream.AccountRow, DID: []byte(a.DID)}
	if status := a.Status(); status.Inactive || a.StatusSeq > h.Events.After && a.StatusSeq <= h.Events.Last {
		r.Payload = jetstream.AccountBody(a.DID, !status.Inactive, status.Reason, max(a.StatusSeq, 1), time.UnixMicro(h.seq))
	}
	h.rows, h.seq = append(h.rows, r), h.seq-1
}

// fill goes through all accounts, since only their shard keys are known.
func (t *tidier) fill(ctx context.Context, state *control.KeptList, all *tiers, holes []*hole, change *control.KeptChange) error {
	owed := 0
	for page := (control.Page{Limit: control.MaxPage}); ; {
		listed, err := control.CallOrGiveUp(ctx, t.Control, control.ListAccounts, &page)
		if err != nil {
			return err
		}
		debts := &control.KeptChange{Epoch: state.Epoch}
		for i := range listed.Accounts {
			a := &listed.Accounts[i]
			key := model.ShardKey(a.DID)
			for _, h := range holes {
				if !h.keys[key] {
					continue
				}
				if debts.Owed = append(debts.Owed, a.DID); !h.Imported() {
					h.end(a)
				}
			}
		}
		if debts.Owed = slices.Compact(debts.Owed); len(debts.Owed) > 0 {
			if err := t.commit(ctx, debts); err != nil {
				return err
			}
		}
		if page.After, owed = listed.Next, owed+len(debts.Owed); page.After == "" {
			break
		}
	}
	for _, f := range slices.Concat(all[:]...) {
		if slices.ContainsFunc(holes, func(h *hole) bool { return f.After < h.Last && f.Last > h.After }) && !slices.Contains(change.Remove, f.KeptFile) {
			change.Remove = append(change.Remove, f.KeptFile)
		}
	}
	for _, h := range holes {
		if err := t.writeHole(ctx, state, h, change); err != nil {
			return err
		}
	}
	t.Log.Error("files of kept records are lost, so their accounts are fetched again", "files", len(holes), "accounts", owed)
	change.LostAccounts = int64(owed)
	t.metrics.losses.WithLabelValues(byAccounts).Add(float64(len(holes)))
	return nil
}

func (t *tidier) writeHole(ctx context.Context, state *control.KeptList, h *hole, change *control.KeptChange) error {
	if h.seq < h.After {
		return errUntraced
	}
	var rows records.Builder
	for _, r := range slices.Backward(h.rows) {
		if rows.AddDeath(&r); r.Payload != nil {
			rows.Add(&r)
		}
	}
	f := h.KeptFile
	f.Clean, f.Redactions = f.After, state.Bounds.Redactions.Made
	return t.write(ctx, &rows, f, change, t.seal)
}
