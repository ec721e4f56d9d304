package backfill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const partBytes, putTime = 1 << 20, 30 * time.Second

// putFile takes a file to the store that the leader has chosen, so that the keeper's own does not get a copy of each.
var putFile = rpc.Stream[filePart, control.None]{Name: "backfill.PutFile", Lane: rpc.Bulk}

type filePart struct {
	Store model.NodeID
	ID    model.ExtentID
	Size  int
	Data  []byte
}

// sealer is called once the first store has a file.
type sealer func(context.Context, model.ExtentID) error

// write adds a builder's rows to a change, as a file with its copies. It waits for room, since the rows may have been dear to get.
func (k *Keeper) write(ctx context.Context, b *records.Builder, f model.KeptFile, change *control.KeptChange, seal sealer) error {
	if b.Rows() == 0 && f.Tier == 0 {
		return nil
	}
	b.Labelled = !change.Broken
	file := b.Finish(&f)
	return k.writeFinished(ctx, file, f, change, seal)
}

func (k *Keeper) writeFinished(ctx context.Context, file []byte, f model.KeptFile, change *control.KeptChange, seal sealer) error {
	draft := &control.KeptDraft{Size: f.Size, Redactions: f.Redactions, Replaces: len(change.Remove) > 0, Follows: change.Followed != nil, Optional: f.Tier > 0}
	draft.Archived = slices.ContainsFunc(change.Remove, func(old model.KeptFile) bool { return old.Archived })
	erases := slices.ContainsFunc(change.Remove, func(old model.KeptFile) bool { return old.Redactions < f.Redactions })
	if draft.Replaces && !erases && !k.lacksFiles.Load() {
		draft.Oldest = slices.MinFunc(change.Remove, func(a, b model.KeptFile) int { return cmp.Compare(a.ID, b.ID) }).ID
	}
	unlisted := int64(f.Size)
	for _, earlier := range change.Add {
		draft.Along = append(draft.Along, earlier.ID)
		unlisted += int64(earlier.Size)
	}
	imports := f.Imported() && f.Tier == 0 && !draft.Replaces
	if imports {
		defer k.importWaits.Store(0)
	}
	for waited := time.Duration(0); ; waited += idlePause {
		draft.Avoid = k.avoided()
		issued, err := control.CallOrGiveUp(ctx, k.Control, control.BeginKept, draft)
		if imports && errors.Is(err, control.ErrNoRoomToKeep) {
			k.importWaits.Store(unlisted)
			if state, err := k.list(ctx, model.SeqRange{}); err == nil && state.Epoch != change.Epoch {
				return control.ErrKeepingMoved
			}
		}
		switch {
		case err == nil:
			f.ID = issued.ID
			change.Add = append(change.Add, f)
			if err := k.put(ctx, issued, file); err != nil {
				k.unreached.Store(issued.Stores[0], time.Now())
				return err
			}
			return seal(ctx, issued.ID)
		case errors.Is(err, control.ErrKeepingMoved):
			return k.writeRedacted(ctx, file, f, change)
		case !errors.Is(err, control.ErrNoRoomToKeep) && !errors.Is(err, control.ErrNoStores), draft.Replaces && waited >= roundTime || f.Tier > 0 || !wait.Sleep(ctx, idlePause):
			return err
		case !draft.Replaces && waited%time.Hour == 10*time.Second:
			k.Log.Warn("a file of kept records waits for stores, room or the bucket, so backfills are refused: cluster status says why")
		}
	}
}

func (k *Keeper) avoided() (stores []model.NodeID) {
	const avoidTime = 10 * time.Minute
	for store, failed := range k.unreached.Range {
		if time.Since(failed.(time.Time)) < avoidTime {
			stores = append(stores, store.(model.NodeID))
		}
	}
	return stores
}

// writeRedacted is write for a file that a redaction has overtaken.
func (k *Keeper) writeRedacted(ctx context.Context, file []byte, f model.KeptFile, change *control.KeptChange) error {
	state, err := k.list(ctx, model.SeqRange{})
	if err != nil {
		return err
	} else if state.Epoch != change.Epoch || state.Bounds.Redactions.Made <= f.Redactions {
		return control.ErrKeepingMoved
	}
	var b records.Builder
	sieve := &records.Sieve{Keeping: &state.Keeping}
	if sieve.Redacted, err = k.redacted(ctx, state, f.Redactions); err != nil {
		return err
	}
	if _, err := sift(&b, &f, file, sieve); err != nil {
		return err
	}
	f.Redactions = state.Bounds.Redactions.Made
	return k.write(ctx, &b, f, change, k.seal)
}

// sift adds the rows of a whole file that still count, and reports whether it has changed any of those.
func sift(b *records.Builder, f *model.KeptFile, file []byte, sieve *records.Sieve) (changed bool, _ error) {
	d, err := records.ParseDirectory(file[:f.HeadSize], f.Size)
	if err == nil {
		b.Tier, b.Omitted = f.Tier, d.Omitted
	}
	var joiners records.Joiners
	for i := 0; err == nil && i < len(d.Pages); i++ {
		p := &d.Pages[i]
		err = eachMendedRow(file, p, func(r *jetstream.Row) {
			switch {
			case p.Topic == records.RostersTopic:
				b.AddRoster(records.Roster(r))
			case !sieve.Keeps(f, r):
				if takedown, needed := sieve.Takedown(f, r); needed && p.Topic != records.DeathsTopic {
					b.Add(&takedown)
					changed = true
				}
			case p.Topic == records.DeathsTopic:
				if r.Seq > sieve.Keeping.Clean {
					b.CopyDeath(r)
				}
			case !sieve.Counts(r):
				changed = addRemains(b, r, sieve, &joiners) || changed
			case !sieve.Hides(r):
				joiners.Add(r)
				b.Add(r)
			case !records.IsMark(r):
				changed = records.Pause(r) || changed
				b.Add(r)
			}
		})
	}
	return changed, err
}

// addRemains adds what stays of a row that does not count, and reports whether that is another row.
func addRemains(b *records.Builder, r *jetstream.Row, sieve *records.Sieve, joiners *records.Joiners) (changed bool) {
	var needed *jetstream.Row
	// Without deaths, an earlier create may be from before the account left.
	if stub, stayed := sieve.Stub(r); stayed && (sieve.Deaths == nil || joiners.Add(r)) {
		needed = &stub
	}
	if sieve.Spares(r) {
		changed = records.Spare(r, needed)
		b.Add(r)
	} else if needed != nil {
		changed = len(r.Rkey) > 0 || needed.Micros != r.Micros
		b.Add(needed)
	}
	return changed
}

func eachMendedRow(file []byte, p *records.Page, visit func(*jetstream.Row)) error {
	defer work.Enter(work.Replay).Leave()
	return records.EachRow(file, p, visit)
}

func (k *Keeper) put(ctx context.Context, issued *model.Extent, file []byte) error {
	ctx, cancel := context.WithTimeout(ctx, putTime)
	defer cancel()
	store, _ := k.Control.View().Node(issued.Stores[0])
	go k.cancelWhenDown(ctx, store.ID, cancel)
	pipe, err := putFile.Open(ctx, k.Net, store.Addr)
	for part := range slices.Chunk(file, partBytes) {
		if err == nil {
			err = pipe.Send(&filePart{store.ID, issued.ID, len(file), part})
		}
	}
	if err == nil {
		_, err = pipe.Recv()
	}
	return err
}

// seal returns once the file has its copies.
func (k *Keeper) seal(ctx context.Context, id model.ExtentID) error {
	ctx, cancel := context.WithTimeout(ctx, putTime)
	defer cancel()
	_, err := control.Call(ctx, k.Control, control.SealKept, &id)
	return err
}

// cancelWhenDown ends a call to a node that may hang.
func (k *Keeper) cancelWhenDown(ctx context.Context, id model.NodeID, cancel func()) {
	for ctx.Err() == nil {
		changed := k.Control.Changed()
		if n, member := k.Control.View().Node(id); !member || n.Down {
			cancel()
		}
		_, _ = wait.Receive(ctx, changed)
	}
}

func (k *Keeper) receive(_ context.Context, pipe *rpc.Pipe[control.None, filePart]) error {
	var file []byte
	for {
		part, err := pipe.Recv()
		if err != nil {
			return err
		} else if part.Store != k.Self {
			return errors.New("the file is for another store")
		}
		if file = append(slices.Grow(file, part.Size-len(file)), part.Data...); len(file) < part.Size {
			continue
		}
		if err := k.Keep(part.ID, file, false); err != nil {
			return err
		}
		return pipe.Send(&control.None{})
	}
}
