package ingest

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/role/ingest/holding"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/wait"
)

// pipeline is the hosts that a node reads, and their events on the way. It outlives the sequencer's sessions.
type pipeline struct {
	*Ingest
	// changing orders the changes to the hosts, and what the Watcher hears of them. Finding one needs no lock.
	// Locks are taken in this order: changing, the queue's or repair's, a host's status, and that of the gauges or the visits.
	changing        sync.Mutex
	hosts, sleepers sync.Map // *host and *sleeper by model.HostID
	unreported      []*sleeper

	loop       *loop
	holding    *holding.Pool
	paces      [stream.Prospects]*pace
	shelves    *extent.Reader
	readers    sync.WaitGroup
	standstill standstill
	visits     visits
	// seconds bounds the connections that are opened beside a host's own.
	seconds *semaphore.Weighted
	// redactions is how many had been made at its first session, or nil before that.
	redactions *uint64
	history    uint64 // the id of the sequencer's, at the last session
}

func newPipeline(in *Ingest) *pipeline {
	moving, fenced, still := divideMemory(in.config.Memory)
	return &pipeline{
		Ingest: in, loop: newLoop(in, moving, fenced, still/2), holding: holding.NewPool(still), paces: newPaces(machine.Cores()),
		seconds: semaphore.NewWeighted(secondConnections), shelves: extent.NewReader(in.config.Net, in.config.Control),
	}
}

// run returns why the pipeline ended, once all its goroutines have.
func (s *pipeline) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{
		s.loop.run, s.keepSessions, s.makeRounds, s.followPressure, s.evictHolders, s.dialSleepers,
	} {
		group.Go(func() error { return task(ctx) })
	}
	err := group.Wait()
	s.readers.Wait()
	for at := range s.eachAssigned {
		s.dismiss(at.ID)
	}
	return err
}

func (s *pipeline) evictHolders(ctx context.Context) error {
	return s.holding.Run(ctx, func() (holders []*holding.Holder) {
		for h := range s.eachHost {
			holders = append(holders, h.holder)
		}
		return holders
	})
}

var (
	errWentBack = errors.New("the sequencer has gone back, and lacks events that it had confirmed")
	errRedacted = errors.New("its session has ended, and the events on their way may be of an account that has been redacted")
)

// keepSessions begins one session after another. The end of one voids only its batches, which go again in the next.
func (s *pipeline) keepSessions(ctx context.Context) error {
	submitter := &submitter{pipeline: s, running: ctx, packed: make(chan struct{}, 1)}
	for {
		request, err := s.begin(ctx)
		if errors.Is(err, errWentBack) || errors.Is(err, errRedacted) {
			return err
		}
		if err == nil {
			group, open := errgroup.WithContext(ctx)
			group.Go(func() error { return submitter.run(open, request.Session) })
			group.Go(func() error { return s.followAssignments(ctx, open, request) })
			err = group.Wait()
			if ctx.Err() == nil {
				s.config.Log.Warn("ingest is beginning a new session", "cause", err)
			}
		} else {
			s.config.Log.Debug("ingest cannot begin yet", "error", err)
		}
		if !wait.Sleep(ctx, retryPause) {
			return ctx.Err()
		}
	}
}
