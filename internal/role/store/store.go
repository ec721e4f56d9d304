// Package store is the role that keeps extents. It takes writers' records,
// answers reads, and keeps its copies as the sequencer's plan says: whole,
// checked, and no longer than they are needed. Stores need no consensus, because
// the bytes at an offset never change.
//
// A segment is kept as an extent of its own. Package rewrite makes them, and disk holds the files.
package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/store/disk"
	"driftwood.example/driftwood/internal/role/store/unknown"
	"driftwood.example/driftwood/internal/system/wait"
)

const measureInterval = 200 * time.Millisecond

var errStopped = fmt.Errorf("%w: the store has stopped", rpc.ErrUnreachable)

// Config is what a store needs.
type Config struct {
	Dir       string
	Self      model.NodeID
	Net       *rpc.Network
	Control   *control.Client
	MaxBytes  int64         // 0 for the whole disk
	FailAfter time.Duration // how long the disk must fail for Failing; 0 for the default
	Redactors unknown.Redactors
	// Remake, if set, may lend the file of a segment, so that it need not be fetched.
	Remake  func(ctx context.Context, e model.Extent, use func(file []byte))
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil
	FS      vfs.FS                // nil for the real one
}

// Store is one node's store. It is safe for concurrent use.
type Store struct {
	Config
	disk                                 *disk.Disk
	recent                               *recent
	layouts                              *layouts
	tails                                tails
	peers                                Peers
	replayTurns, upkeepTurns, smallTurns *semaphore.Weighted
	workQueue                            *workQueue
	placed                               placed
	whole                                []model.Extent // as of the last recount; used only by FollowPlan, as are the orphans
	orphans                              orphans
	arriving                             map[model.ExtentID]int // for how many more plans a file may still be being put back
	offered                              bool                   // the leader may have a list of them
	keepsOrphans                         bool
	orphanBytes                          atomic.Int64
	losses                               losses
	hangs                                hangs
	salvages                             salvages
	surplus                              surplus
	metrics                              *metrics
	stopped                              chan struct{}
	troubled                             atomic.Pointer[time.Time] // when the first probe since the last good one began
}

// Peers reads other stores' copies. An *extent.Reader is one.
type Peers interface {
	Records(ctx context.Context, stores []model.NodeID, id model.ExtentID, offset, limit uint32) ([]byte, error)
	NextSound(ctx context.Context, store model.NodeID, id model.ExtentID, offset uint32) (uint32, error)
	Check(ctx context.Context, store model.NodeID, e model.Extent) error
}

// Open counts the copies on disk and begins to answer calls.
func Open(config Config) (*Store, error) {
	d, err := disk.Open(cmp.Or(config.FS, vfs.Default), config.Dir, config.MaxBytes)
	if err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	return New(d, extent.NewUpkeepReader(config.Net, config.Control), config), nil
}

// New is Open for files that are counted already.
func New(d *disk.Disk, peers Peers, config Config) *Store {
	config.Log, config.FailAfter = cmp.Or(config.Log, slog.Default()), cmp.Or(config.FailAfter, defaultFailAfter)
	s := &Store{
		Config:      config,
		disk:        d,
		recent:      newRecent(),
		layouts:     newLayouts(),
		peers:       peers,
		replayTurns: semaphore.NewWeighted(bulkReads),
		smallTurns:  semaphore.NewWeighted(smallReads),
		upkeepTurns: semaphore.NewWeighted(bulkReads),
		workQueue:   newWorkQueue(),
		stopped:     make(chan struct{}),
	}
	d.ReadBack = s.readBack
	s.metrics = newMetrics(config.Metrics, s)
	extent.AppendCall.Handle(config.Net, s.serveAppends)
	extent.LiveRead.Handle(config.Net, s.serveLiveRead)
	extent.TailCall.Handle(config.Net, s.serveTail)
	extent.BulkRead.Handle(config.Net, s.serveBulkRead)
	extent.CheckCall.Handle(config.Net, s.serveCheck)
	extent.NextSoundCall.Handle(config.Net, s.serveNextSound)
	return s
}

// Run re-replicates, scrubs and deletes copies until ctx ends. After that the store
// refuses calls. Faults of the disk are logged and worked around, so it returns nil.
func (s *Store) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	workers.Go(func() { s.watchSpace(ctx) })
	workers.Go(func() { s.probeDisk(ctx) })
	workers.Go(func() { s.followPlans(ctx) })
	workers.Go(func() { s.scrub(ctx) })
	workers.Go(func() { s.checkSurplus(ctx) })
	for range menders {
		workers.Go(func() { s.mendCopies(ctx) })
	}
	<-ctx.Done()
	close(s.stopped)
	workers.Wait()
	return nil
}

// Keep makes a segment's file durable in a new extent. Only an urgent one may take the workspace.
func (s *Store) Keep(id model.ExtentID, file []byte, urgent bool) error {
	if err := s.disk.Keep(id, file, urgent); err != nil {
		return fmt.Errorf("extent %d: %w", id, err)
	}
	s.metrics.rewritten.Add(float64(len(file)))
	return nil
}

// Usage returns the present figures. Room includes the orphans', which give way to new events.
func (s *Store) Usage() disk.Usage {
	usage := s.disk.Usage()
	if !usage.Full {
		usage.Room += s.orphanBytes.Load()
	}
	return usage
}

func (s *Store) watchSpace(ctx context.Context) {
	wasFull := false
	for wait.Tick(ctx, measureInterval) {
		if err := s.disk.Measure(); err != nil {
			s.Log.Debug("cannot measure the disk", "error", err)
		}
		usage := s.Usage()
		if usage.Full && !wasFull {
			s.Log.Error("the store is full and takes no records", "problem", s.WhyFull(), "stored", usage.Stored, "free", usage.DiskFree)
		} else if wasFull && !usage.Full {
			s.Log.Info("the store has room again", "stored", usage.Stored, "free", usage.DiskFree)
		}
		wasFull = usage.Full
	}
}

// accept checks that a request may be served here.
func (s *Store) accept(store model.NodeID) error {
	select {
	case <-s.stopped:
		return errStopped
	default:
	}
	if store != s.Self {
		return fmt.Errorf("%w: this is %s, not %s", extent.ErrWrongStore, s.Self, store)
	}
	return nil
}
