package sequencer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// noteTime is ample for an entry to be committed, unless the voters' disks are full.
	noteTime = 10 * time.Second
	// backupRetry is the longest pause after a store has fallen silent amid a backup.
	backupRetry = time.Minute
	// Health tells once so many are missed, and one has been due for so long, as after a long stop none has.
	missedBackups, backupPatience = 3, 10 * time.Minute
)

// backups gives out copies of the state, and has one store at a time save one in the bucket.
type backups struct {
	*leading.Term
	every, rewriteAfter time.Duration

	mu        sync.Mutex
	calls     int       // of the store that is saving one
	idleUntil time.Time // that store may be between two calls
	dueSince  time.Time // in this term; zero while none is due
}

func (s *Service) handleBackupCalls() {
	d := leadersDesk(s, func(o *leadership) *backups { return o.backups })
	control.SendState.Handle(s.Net, s.stateSender(false))
	control.SendStateForBucket.Handle(s.Net, s.stateSender(true))
	serve(d, control.BeginBackup, (*backups).begin)
	serve(d, control.AwaitArchived, (*backups).awaitArchived)
	serve(d, control.FinishBackup, (*backups).finish)
}

func (s *Service) stateSender(forBucket bool) func(context.Context, *rpc.Pipe[[]byte, control.None]) error {
	return func(ctx context.Context, caller *rpc.Pipe[[]byte, control.None]) error {
		return s.mainDesk().run(ctx, func(ctx context.Context, o *leadership) error { return o.backups.sendState(ctx, caller, forBucket) })
	}
}

func (b *backups) due() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.isDue()
}

func (b *backups) isDue() bool {
	return b.calls == 0 && time.Now().After(b.idleUntil) && b.MayDate() && plan.BackupDue(b.State.Summary(), b.every, b.Now())
}

// warning is "" unless several have been missed.
func (b *backups) warning() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	summary := b.State.Summary()
	if !plan.BackupDue(summary, b.every, b.Now()) {
		b.dueSince = time.Time{}
		return ""
	}
	b.dueSince = cmp.Or(b.dueSince, time.Now())
	if age := plan.Backups(summary, b.every, b.Now()).Age; age > missedBackups*b.every && time.Since(b.dueSince) > backupPatience {
		return "no backup has reached the bucket for " + age.Truncate(time.Minute).String() + ", so a restore would lose more: see that it has room, and the stores' logs"
	}
	return ""
}

func (b *backups) begin(context.Context, *control.None) (*model.SavedBackup, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.isDue() {
		return nil, control.ErrTaskOver
	}
	b.idleUntil = time.Now().Add(min(b.every, backupRetry))
	return &model.SavedBackup{Micros: b.Now().UnixMicro(), Erased: b.State.Summary().Bounds.Redactions.Erased}, nil
}

// occupy keeps other stores from beginning one until a while after the call has ended.
func (b *backups) occupy() (end func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.calls, b.idleUntil = b.calls-1, time.Now().Add(min(b.every, backupRetry))
	}
}

// awaitArchived lets the newest backup restore from the bucket alone. A backup has the hosts' cursors past its events,
// so if those are stuck on the stores an older one loses less. Only the first is better than none.
func (b *backups) awaitArchived(ctx context.Context, none *control.None) (*control.None, error) {
	defer b.occupy()()
	head := b.State.Summary().Head
	archived := func() bool {
		bounds := b.State.Summary().Bounds
		for oldest := range b.State.SegmentsOf(storage.OnStores, 0) {
			return oldest.After >= bounds.BeforeJumps(head)
		}
		return bounds.PastJumps(bounds.Spent()) >= head
	}
	first, until := b.State.Summary().Replaced.Saved.Micros == 0, time.Now().Add(2*cmp.Or(b.rewriteAfter, time.Minute)+time.Minute)
	for !archived() && (!first || time.Now().Before(until)) {
		if !wait.Sleep(ctx, leading.TickInterval/4) {
			return nil, ctx.Err()
		}
	}
	return none, nil
}

func (b *backups) finish(ctx context.Context, saved *model.SavedBackup) (*control.None, error) {
	_, err := b.Commit(ctx, &state.Command{Segment: &state.SegmentChange{Saved: saved}})
	return &control.None{}, err
}

func (b *backups) sendState(ctx context.Context, caller *rpc.Pipe[[]byte, control.None], forBucket bool) error {
	if forBucket {
		defer b.occupy()()
	}
	noted := b.note(ctx, forBucket)
	if err := b.Raft.Barrier(ctx); err != nil {
		return err
	}
	snapshot, err := b.State.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	out := pipeWriter{ctx, caller}
	if !noted || !b.note(ctx, forBucket) { // again, for the files that were begun meanwhile
		if _, err := out.Write([]byte{}); err != nil {
			return err
		}
	}
	_, err = snapshot.WriteTo(out)
	return err
}

// note reports whether the files that the state now lists will be kept for one retention.
func (b *backups) note(ctx context.Context, forBucket bool) bool {
	ctx, cancel := context.WithTimeout(ctx, noteTime)
	defer cancel()
	_, err := b.Commit(ctx, &state.Command{Segment: &state.SegmentChange{Backup: !forBucket, BackupInBucket: forBucket}})
	return err == nil
}

// pipeWriter gives up when its context ends, since the next term cannot begin while a call of this one waits for a slow reader.
type pipeWriter struct {
	ctx  context.Context
	pipe *rpc.Pipe[[]byte, control.None]
}

func (w pipeWriter) Write(data []byte) (int, error) {
	part, sent := slices.Clone(data), make(chan error, 1)
	go func() { sent <- w.pipe.Send(&part) }() // it ends with the call
	err, ended := wait.Receive(w.ctx, sent)
	return len(data), errors.Join(err, ended)
}
