package backfill

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/segment"
)

// hole is what takes the place of a lost file.
type hole struct {
	model.KeptFile
	keys  map[uint32]bool
	asked bool            // its accounts have been made to owe their records
	rows  []jetstream.Row // the last first
	seq   int64           // of the next
}

func (t *tidier) traceOnce(ctx context.Context, state *control.KeptList, l *loss, digests []control.PlacedFile) error {
	if l.crowded {
		return errUntraced
	} else if l.hole != nil {
		return nil
	}
	keys, err := t.trace(ctx, state, l.KeptFile, digests)
	if err == nil {
		l.hole = &hole{keys: keys}
	}
	return l.judge(err)
}

// dispensable has the accounts of awaited files fetched again, and leaves those files out until that has been done for all.
func (t *tidier) dispensable(ctx context.Context, state *control.KeptList, traced []*loss) ([]*loss, error) {
	unasked := slices.DeleteFunc(slices.Clone(traced), func(l *loss) bool { return !l.awaited || l.hole.asked })
	if _, err := t.owe(ctx, state, unasked, func(l *loss, a *model.Account) { l.owing = append(l.owing, a.DID) }); err != nil {
		return nil, err
	}
	for _, l := range traced {
		for paid := l.awaited; paid && len(l.owing) > 0; {
			some := l.owing[:min(len(l.owing), control.MaxPage)]
			var err error
			if paid, err = t.paid(ctx, some); err != nil {
				return nil, err
			} else if paid {
				l.owing = l.owing[len(some):]
			}
		}
	}
	return slices.DeleteFunc(traced, func(l *loss) bool { return l.awaited && len(l.owing) > 0 }), nil
}

// paid reports whether none of some accounts owes its records. A pause ends a debt too, so the statuses are read before and after.
func (t *tidier) paid(ctx context.Context, dids []string) (bool, error) {
	before, err := control.CallOrGiveUp(ctx, t.Control, control.Accounts, &dids)
	if err != nil {
		return false, err
	}
	debts, err := control.CallOrGiveUp(ctx, t.Control, control.Debts, &control.DebtsRequest{DIDs: dids})
	if err != nil || slices.ContainsFunc(debts.Debtors, func(d control.Debtor) bool { return d.Owed() || d.Unkept }) {
		return false, err
	}
	after, err := control.CallOrGiveUp(ctx, t.Control, control.Accounts, &dids)
	return err == nil && slices.EqualFunc(*before, *after, func(was, is model.Account) bool { return was.StatusSeq == is.StatusSeq && !isPaused(&is) }), err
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

// end withholds an account's earlier records, since the file may have had their deletes. It may also have had the account's end, its return or a change of its identity.
func (h *hole) end(a *model.Account) {
	r := jetstream.Row{Seq: h.seq, Micros: h.seq, Kind: jetstream.AccountRow, DID: []byte(a.DID)}
	if status := a.Status(); status.Inactive || a.StatusSeq > h.Events.After && a.StatusSeq <= h.Events.Last {
		r.Payload = jetstream.AccountBody(a.DID, !status.Inactive, status.Reason, max(a.StatusSeq, 1), time.UnixMicro(h.seq))
	}
	identity := jetstream.Row{Seq: h.seq - 1, Micros: h.seq - 1, Kind: jetstream.IdentityRow, DID: r.DID}
	identity.Payload = jetstream.IdentityBody(a.DID, h.Events.Last, time.UnixMicro(h.seq))
	h.rows, h.seq = append(h.rows, r, identity), h.seq-2
}

// owe visits the accounts of some files, and has them owe their records unless that was done. It goes through all, since only their shard keys are known.
func (t *tidier) owe(ctx context.Context, state *control.KeptList, traced []*loss, visit func(*loss, *model.Account)) (accounts int, _ error) {
	for page, more := (control.Page{Limit: control.MaxPage}), len(traced) > 0; more; more = page.After != "" {
		listed, err := control.CallOrGiveUp(ctx, t.Control, control.ListAccounts, &page)
		if err != nil {
			return 0, err
		}
		debts := &control.KeptChange{Epoch: state.Epoch}
		for i := range listed.Accounts {
			a, met := &listed.Accounts[i], 0
			key := model.ShardKey(a.DID)
			for _, l := range traced {
				if !l.hole.keys[key] {
					continue
				}
				met = 1
				if !l.hole.asked {
					debts.Owed = append(debts.Owed, a.DID)
				}
				visit(l, a)
			}
			accounts += met
		}
		if page.After, debts.Owed = listed.Next, slices.Compact(debts.Owed); len(debts.Owed) > 0 {
			if err := t.commit(ctx, debts); err != nil {
				return 0, err
			}
		}
	}
	for _, l := range traced {
		l.hole.asked = true
	}
	return accounts, nil
}

func (t *tidier) fill(ctx context.Context, state *control.KeptList, all *tiers, traced []*loss, change *control.KeptChange) error {
	var holes []*hole
	for _, l := range traced {
		l.hole.KeptFile, l.hole.rows, l.hole.seq, holes = l.KeptFile, nil, l.Last, append(holes, l.hole)
	}
	owed, err := t.owe(ctx, state, traced, func(l *loss, a *model.Account) {
		if !l.Imported() {
			l.hole.end(a)
		}
	})
	if err != nil {
		return err
	}
	for _, l := range traced {
		l.crowded = l.hole.seq < l.After
		if l.crowded {
			return control.ErrKeepingMoved // the next round imports all again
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
	var rows records.Builder
	for _, r := range slices.Backward(h.rows) {
		if r.Kind == jetstream.AccountRow {
			rows.AddEnd(&r)
		}
		if r.Payload != nil {
			rows.Add(&r)
		}
	}
	f := h.KeptFile
	f.Clean, f.Redactions = f.After, state.Bounds.Redactions.Made
	return t.write(ctx, &rows, f, change, t.seal)
}
