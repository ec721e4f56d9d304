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

// loss is a file that cannot be read.
type loss struct {
	model.KeptFile
	since time.Time
	// awaited is set while it may only have yet to be put back. It is then given up only once nothing is lost with it.
	awaited bool
	// owing are its accounts that have yet to be fetched again, once they have been asked for.
	owing []string
	hole  *hole
}

// judge takes events that are missing too for gone, as long as the file is awaited, since nothing is then given up.
func (l *loss) judge(err error) error {
	if _, missing := errors.AsType[model.LostError](err); missing && l.awaited {
		return errUntraced
	}
	return err
}

// watchLosses waits for a store that is only away, however long that takes.
func (t *tidier) watchLosses(ctx context.Context, state *control.KeptList, all *tiers) error {
	lost, found := t.findLost(ctx, slices.Concat(all[:]...))
	if len(found) > 0 { // the order must not cover their next loss
		return cmp.Or(t.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Found: found}), control.ErrKeepingMoved)
	}
	if len(lost) == 0 {
		t.standIns = nil
		return nil
	}
	changed, err := t.mend(ctx, state, all, lost)
	if errors.Is(err, errUntraced) {
		err = t.importAgain(ctx, t.without(state, lost), len(lost))
	} else if !changed {
		return err
	}
	return cmp.Or(err, control.ErrKeepingMoved)
}

// without is the change that gives up the files which nothing can stand for.
func (t *tidier) without(state *control.KeptList, lost []*loss) *control.KeptChange {
	change := &control.KeptChange{Epoch: state.Epoch, Again: true}
	for _, l := range lost {
		if l.awaited && (l.hole == nil || len(l.owing) > 0) {
			continue
		}
		if change.Remove = append(change.Remove, l.KeptFile); l.Tier == 0 && !l.Imported() {
			change.Gap = cmp.Or(change.Gap, l.After)
		}
	}
	return change
}

func (t *tidier) importAgain(ctx context.Context, change *control.KeptChange, files int) error {
	t.Log.Error("files of kept records are lost, so all records are imported again", "files", files, "others_stay", change.Again)
	t.metrics.losses.WithLabelValues(byImport).Add(float64(files))
	return t.commit(ctx, change)
}

// findLost gives none until all that are gone have been so for their time, since one may be needed to mend another.
// It also gives those that were given up, and are back.
func (t *tidier) findLost(ctx context.Context, files []control.PlacedFile) (lost []*loss, found []model.ExtentID) {
	earlier := t.gone
	t.gone = map[model.ExtentID]*loss{}
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	var missed []model.ExtentID
	for _, f := range files {
		l := earlier[f.ID]
		if _, doubted := t.doubted.LoadAndDelete(f.ID); !f.Unheld && !f.GivenUp && !doubted && l == nil {
			continue
		}
		_, unread := t.read(ctx, &f, 0, f.Size, records.Check)
		if unread == nil && f.GivenUp {
			found = append(found, f.ID)
		}
		if !errors.Is(unread, extent.ErrGone) && !errors.Is(unread, records.ErrDamaged) {
			continue
		}
		if _, err := control.Call(ctx, t.Control, control.FilesKnown, &control.None{}); err != nil || l == nil {
			l = &loss{since: time.Now()}
		}
		// The leader itself waits for what the archive has lacked from the start.
		if l.KeptFile, l.awaited = f.KeptFile, !f.Archived && !f.GivenUp && errors.Is(unread, extent.ErrGone); l.awaited && f.Tier == 0 {
			missed = append(missed, f.ID)
		}
		if t.gone[f.ID] = l; time.Since(l.since) >= lossTime {
			lost = append(lost, l)
		}
	}
	if len(earlier)+len(missed) > 0 {
		givenUp, err := control.CallOrGiveUp(ctx, t.Control, control.MissKept, &missed)
		for i := 0; err == nil && i < len(*givenUp); i++ {
			t.gone[(*givenUp)[i]].awaited = false
		}
	}
	if t.lacksFiles.Store(len(t.gone) > 0); len(lost) < len(t.gone) {
		return nil, found
	}
	return lost, found
}

// mend first makes again what it can. The accounts of the rest then owe their records.
func (t *tidier) mend(ctx context.Context, state *control.KeptList, all *tiers, lost []*loss) (changed bool, err error) {
	if changed, err = t.replace(ctx, state, lost); changed || err != nil {
		return changed, err
	}
	change, holes := &control.KeptChange{Epoch: state.Epoch}, []*loss(nil)
	digests := slices.DeleteFunc(slices.Clone(all[1]), func(d control.PlacedFile) bool { return t.gone[d.ID] != nil })
	for _, l := range lost {
		if l.Tier > 0 || !state.Needs(&l.KeptFile) && (len(state.Former) == 0 || l.Imported() && !l.awaited) {
			change.Remove = append(change.Remove, l.KeptFile)
			continue
		}
		switch err := t.traceOnce(ctx, state, l, digests); {
		case err == nil:
			holes = append(holes, l)
		case errors.Is(err, errUntraced) && state.Needs(&l.KeptFile):
			return true, t.importAgain(ctx, &control.KeptChange{Epoch: state.Epoch, Again: true}, len(lost))
		case errors.Is(err, errUntraced) && !l.awaited && len(state.Former) > 0:
			change.Remove, change.Gap = append(change.Remove, l.KeptFile), cmp.Or(change.Gap, l.After)
		case !errors.Is(err, errUntraced) || !l.awaited:
			return false, err
		}
	}
	if holes, err = t.dispensable(ctx, state, holes); err != nil {
		return false, err
	}
	if change.Broken = len(holes) > 0; change.Broken {
		err = t.fill(ctx, state, all, holes, change)
	}
	if err != nil || len(change.Remove) == 0 {
		return false, err
	}
	return true, t.commit(ctx, change)
}

// replace writes again those that the window or another history's files have the rows of.
func (t *tidier) replace(ctx context.Context, state *control.KeptList, lost []*loss) (changed bool, _ error) {
	for _, l := range lost {
		if l.Tier > 0 || l.hole != nil {
			continue
		}
		err := l.judge(t.remake(ctx, state, l.KeptFile))
		if errors.Is(err, errUntraced) {
			err = t.adopt(ctx, state, l.KeptFile)
		}
		if changed = changed || err == nil; err != nil && !errors.Is(err, errUntraced) {
			return changed, err
		}
	}
	return changed, nil
}

func (t *tidier) traceOnce(ctx context.Context, state *control.KeptList, l *loss, digests []control.PlacedFile) error {
	if l.hole != nil {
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
	rows, change := newLogRows(state, new(rationing)), &control.KeptChange{Epoch: state.Epoch, Remove: []model.KeptFile{f}}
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

// hole is what takes the place of a lost file.
type hole struct {
	model.KeptFile
	keys  map[uint32]bool
	asked bool            // its accounts have been made to owe their records
	rows  []jetstream.Row // the last first
	seq   int64           // of the next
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
				if met = 1; !l.hole.asked {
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
