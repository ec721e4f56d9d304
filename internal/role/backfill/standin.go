package backfill

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
)

// standIn is a kept file of a history that a restore has undone. That may have merged, purged or erased one that
// the restored state names. No seq is used twice, so the rows that it has of that one's seqs are that one's.
type standIn struct {
	object model.Segment
	stores []model.NodeID
	*records.Directory
}

// adopt writes a lost file again from the stand-in that has most of its rows, and applies all later redactions. If any row is missing,
// nothing says whose that was, or that this history would have taken it out too. So all is imported again, and these serve where hosts fail.
func (t *tidier) adopt(ctx context.Context, state *control.KeptList, f model.KeptFile) error {
	if t.standIns == nil { // once for each spell of losses
		found, err := t.findStandIns(ctx)
		t.standIns = found
		if err != nil {
			return err
		}
	}
	change := &control.KeptChange{Epoch: state.Epoch, Remove: []model.KeptFile{f}}
	best, from, seqs := new(records.Builder), model.ExtentID(0), model.SeqRange{After: f.After, Last: f.Last}
	for _, id := range candidatesFor(f.ID, t.standIns) {
		rows, err := t.rowsWithin(ctx, t.standIns[id], seqs, lastRow)
		if err != nil {
			return err
		}
		// One with more rows is from before a purge whose deaths may be gone.
		if rows.Equals(&f) || rows.Rows() > best.Rows() && rows.Rows() <= int64(f.Rows) {
			best, from = rows, id
		}
		if best.Equals(&f) {
			break
		}
	}
	if from == 0 {
		return errUntraced
	} else if !best.Equals(&f) && state.Needs(&f) {
		return errors.Join(t.importAgain(ctx, &control.KeptChange{Epoch: state.Epoch, Again: true}, 1), control.ErrKeepingMoved)
	} else if !best.Equals(&f) { // another file may still have the rows that its purged deaths ended
		var err error
		if best, err = t.rowsWithin(ctx, t.standIns[from], seqs, state.Clean); err != nil || best.Rows() == 0 {
			return cmp.Or(err, errUntraced)
		}
		label := t.standIns[from].Label
		change.LacksDeaths = f.Deaths > 0 && (label == nil || label.Clean > state.Clean)
	}
	if err := t.write(ctx, best, f, change, t.seal); err != nil {
		return err
	}
	t.Log.Info("a file of kept records is taken over from before the restore", "extent", f.ID, "from", from)
	return t.commit(ctx, change)
}

// candidatesFor lists the stand-ins that may have a file's rows, the newest first: what an erasure has left of that very file, or else the later files.
func candidatesFor(file model.ExtentID, all map[model.ExtentID]*standIn) []model.ExtentID {
	byOrigin := map[model.ExtentID][]model.ExtentID{}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(all))) {
		if s := all[id]; s != nil {
			byOrigin[s.origin()] = append(byOrigin[s.origin()], id)
		}
	}
	if own := byOrigin[file]; len(own) > 0 {
		return own
	}
	return byOrigin[0]
}

func (s *standIn) origin() model.ExtentID {
	if s.Label == nil {
		return 0
	}
	return s.Label.Origin
}

// rowsWithin gives none for a file that is gone or damaged. Each delete, update and sync after clean gets its death back.
func (l *library) rowsWithin(ctx context.Context, s *standIn, seqs model.SeqRange, clean int64) (*records.Builder, error) {
	rows := new(records.Builder)
	if len(s.Select(seqs, func(*records.Page) bool { return true })) == 0 {
		return rows, nil
	}
	file, err := l.readWhole(ctx, s)
	if errors.Is(err, errUntraced) {
		return rows, nil
	}
	deaths := map[int64]jetstream.Row{}
	for i := 0; i < len(s.Pages) && err == nil; i++ {
		p := &s.Pages[i]
		err = eachMendedRow(file, p, func(r *jetstream.Row) {
			if within := r.Seq > seqs.After && r.Seq <= seqs.Last; within && p.Topic == records.DeathsTopic {
				deaths[r.Seq] = *r
			} else if within {
				ends := r.Kind == jetstream.DeleteRow || r.Kind == jetstream.UpdateRow || r.Kind == jetstream.SyncRow
				if _, known := deaths[r.Seq]; ends && !known && r.Seq > clean {
					deaths[r.Seq] = jetstream.Row{Seq: r.Seq, Kind: r.Kind, DID: r.DID, Collection: r.Collection, Rkey: r.Rkey}
				}
				rows.Add(r)
			}
		})
	}
	for _, seq := range slices.Sorted(maps.Keys(deaths)) {
		rows.CopyDeath(new(deaths[seq]))
	}
	return rows, err
}

func (l *library) readWhole(ctx context.Context, s *standIn) ([]byte, error) {
	file, err := l.files.ReadSegment(ctx, &s.object, s.stores, 0, s.object.Size)
	if errors.Is(err, extent.ErrGone) || err == nil && records.Check(file) != nil {
		return nil, errUntraced
	}
	return file, err
}

// findStandIns reads the heads of the unknown files.
func (l *library) findStandIns(ctx context.Context) (map[model.ExtentID]*standIn, error) {
	unknown, err := control.CallOrGiveUp(ctx, l.control, control.ListStandIns, &control.None{})
	if err != nil {
		return nil, err
	}
	found := map[model.ExtentID]*standIn{}
	for _, file := range *unknown {
		s, read := found[file.ID]
		if !read {
			s, err = l.readStandIn(ctx, file)
			if errors.Is(err, extent.ErrGone) || errors.Is(err, records.ErrDamaged) { // another copy may do
				continue
			} else if err != nil {
				return nil, err
			}
			found[file.ID] = s
		} else if s != nil && file.Store != 0 {
			s.stores = append(s.stores, file.Store)
		}
	}
	return found, nil
}

// readStandIn gives nil for a digest, and for a file that is no kept one.
func (l *library) readStandIn(ctx context.Context, file control.StandIn) (*standIn, error) {
	s := &standIn{object: model.Segment{ID: file.ID, History: file.History, Last: file.Last, Archived: file.Store == 0, Contents: model.Contents{Size: file.Size}}}
	if file.Store != 0 {
		s.object.Size, s.stores = model.PagedSize(file.Size), []model.NodeID{file.Store}
	}
	if s.object.Size < records.PrefixSize {
		return nil, nil
	}
	head, err := l.files.ReadSegment(ctx, &s.object, s.stores, 0, records.PrefixSize)
	size := records.HeadSize(head)
	if err != nil || size == 0 || size > s.object.Size {
		return nil, err
	}
	if head, err = l.files.ReadSegment(ctx, &s.object, s.stores, 0, size); err == nil {
		s.Directory, err = records.ParseDirectory(head, s.object.Size)
	}
	if err != nil || slices.ContainsFunc(s.Pages, func(p records.Page) bool { return p.Topic == records.RostersTopic }) || len(s.Omitted) > 0 {
		return nil, err
	}
	return s, nil
}
