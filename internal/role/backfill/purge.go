package backfill

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A store writes up to mostRenewals files at once, where memory allows. The others that it is asked for wait their turn, or for their copies.
	mostRenewals  = 4
	askedRenewals = 3 * mostRenewals
	// renewTime is ample for a store to read a purge's deaths, and to write a file. It forgets them after as long without one.
	renewTime = 5 * time.Minute
)

// renewFile has a store write a file again. A purge does that to all of them, so the keeper shares the work out.
var renewFile = rpc.Method[renewal, control.None]{Name: "backfill.RenewFile", Lane: rpc.Bulk}

type renewal struct {
	State control.KeptList
	File  control.PlacedFile
}

// planPurge records how far the next one goes, so that no other keeper begins it again.
// While a restore may yet need an import, only one for room begins: that import takes no row of the lost history from before a purge.
func (t *tidier) planPurge(ctx context.Context, state *control.KeptList, files []model.KeptFile, mayImport bool) error {
	if state.IsPurging() {
		return nil
	}
	if !t.purgeBegan.IsZero() {
		t.Log.Info("dead records have left the kept files", "took", time.Since(t.purgeBegan).Round(time.Millisecond), "rows", state.Rows)
		t.purgeBegan = time.Time{}
		t.forRoom.End(state.Room, time.Now())
	}
	many := t.Server.maxMemory / records.DeathBytes
	through := records.PurgeThrough(&state.Keeping, files, many, records.SnapshotTime)
	if through == 0 || mayImport {
		return t.makeRoom(ctx, state, files, many)
	}
	err := t.commit(ctx, &control.KeptChange{Epoch: state.Epoch, Purge: through})
	if err == nil {
		state.Purging, t.purgeBegan = through, time.Now()
	}
	return err
}

// makeRoom begins a purge while room is short. If none is due, a widening that does not fit is refused.
func (t *tidier) makeRoom(ctx context.Context, state *control.KeptList, files []model.KeptFile, many int64) error {
	waiting := t.importWaits.Load()
	if state.Room.Takes(waiting) {
		return nil
	}
	change := &control.KeptChange{Epoch: state.Epoch}
	change.Purge, change.Broken = t.forRoom.Next(&state.Keeping, state.Room, files, many, time.Now())
	switch {
	case change.Purge != 0:
		t.purgeBegan = time.Now()
	case waiting > 0 && state.Widens:
		change.Refuse = waiting
	default:
		return nil
	}
	return t.commit(ctx, change)
}

// renewAll gives each store the next file when it has ended one. A file or a store that fails holds up no other.
func (t *tidier) renewAll(ctx context.Context, state control.KeptList, files []control.PlacedFile) error {
	var lanes errgroup.Group
	var taken atomic.Int64
	state.Files = nil
	began := time.Now()
	lane := func(store model.Node) (failed error) {
		ctx, cancel := context.WithTimeout(ctx, roundTime+renewTime)
		defer cancel()
		go t.cancelWhenDown(ctx, store.ID, cancel)
		for i := taken.Add(1); int(i) <= len(files) && time.Since(began) < roundTime; i = taken.Add(1) {
			if _, err := renewFile.Call(ctx, t.Net, store.Addr, &renewal{state, files[i-1]}); err != nil {
				failed = err
				if errors.Is(err, control.ErrKeepingMoved) || !wait.Sleep(ctx, idlePause) {
					break
				}
			}
		}
		return failed
	}
	for range min(askedRenewals, len(files)) {
		for _, n := range t.Control.View().Nodes {
			if n.Takes(model.Store) {
				lanes.Go(func() error { return lane(n) })
			}
		}
	}
	return lanes.Wait()
}

// renewer answers renewFile. It is safe for concurrent use.
type renewer struct {
	*Keeper
	slots   *semaphore.Weighted
	loading *semaphore.Weighted // guards the rest
	purge   *deaths
	through int64
	idle    *time.Timer
}

func (k *Keeper) newRenewer() *renewer {
	r := &renewer{Keeper: k, slots: semaphore.NewWeighted(min(max(1, k.Server.maxMemory/2/int64(k.FileBytes)), mostRenewals)), loading: semaphore.NewWeighted(1)}
	r.idle = time.AfterFunc(renewTime, func() {
		if r.loading.TryAcquire(1) {
			r.purge = nil
			r.loading.Release(1)
		}
	})
	return r
}

func (r *renewer) renew(ctx context.Context, asked *renewal) (*control.None, error) {
	if err := r.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { r.slots.Release(1) })
	defer release()
	purge, err := r.deathsOf(ctx, &asked.State)
	if err != nil {
		return nil, err
	}
	return &control.None{}, r.rewrite(ctx, &asked.State, []control.PlacedFile{asked.File}, purge, func(ctx context.Context, id model.ExtentID) error {
		release()
		return r.seal(ctx, id)
	})
}

// deathsOf gives nil unless a purge is under way.
func (r *renewer) deathsOf(ctx context.Context, state *control.KeptList) (*deaths, error) {
	if !state.IsPurging() {
		return nil, nil
	}
	if err := r.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.loading.Release(1)
	defer r.idle.Reset(renewTime)
	if !r.purge.fit(state) || r.through != state.Purging {
		r.purge, r.through = newDeaths(state, records.NewDeaths("", 0)), state.Purging
		r.purge.unended = records.Unended{}
	}
	if err := r.extend(ctx, r.purge, r.through); err != nil || len(r.purge.unended) == 0 {
		return r.purge, err
	}
	return r.purge, r.addRepeated(ctx, r.purge, r.Server.maxMemory/records.DeathBytes)
}
