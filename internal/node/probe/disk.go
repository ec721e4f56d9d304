package probe

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// The probe appends, as the log and the extents do: a sync in place costs a disk far less.
	appendSize  = 512
	maxFileSize = 8 << 20
	// A disk is slow once no sync has been a quickSync for provedSlow.
	quickSync, provedSlow = 40 * time.Millisecond, 1500 * time.Millisecond
)

func (p *Probes) probeDisk(ctx context.Context, path string, watch *stopwatch) {
	defer os.Remove(path)
	for ctx.Err() == nil {
		if err := p.fill(ctx, path, watch); err != nil {
			watch.stop(0) // a disk that is full or refuses writes is reported as that
			wait.Sleep(ctx, time.Second)
		}
	}
}

// fill times appends to a new file until it has reached its size.
func (p *Probes) fill(ctx context.Context, path string, watch *stopwatch) (err error) {
	for len(p.config.Control.View().Nodes) < 2 {
		if !wait.Lull(ctx, diskInterval) {
			return nil
		}
	}
	watch.start() // a disk can hang here too
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	quick := time.Now() // when a sync last was
	for size := 0; size < maxFileSize && ctx.Err() == nil; size += appendSize {
		began := time.Now()
		watch.start()
		_, err := file.Write(make([]byte, appendSize))
		if err := errors.Join(err, file.SyncData()); err != nil {
			return err
		}
		watch.stop(time.Since(began))
		if time.Since(began) < quickSync {
			quick = time.Now()
		}
		wait.Sleep(ctx, diskGap(time.Since(quick))-time.Since(began))
	}
	return nil
}

// diskGap spares a disk that has long been slow, on which probes could take half the syncs that events wait for.
func diskGap(slowFor time.Duration) time.Duration {
	if slowFor > provedSlow {
		return provedSlow
	}
	return diskInterval
}

// OnOtherDisks is false if either path is missing.
func OnOtherDisks(a, b string) bool {
	var one, other syscall.Stat_t
	return syscall.Stat(a, &one) == nil && syscall.Stat(b, &other) == nil && one.Dev != other.Dev
}
