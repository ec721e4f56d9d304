package ingest

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/holding"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/wait"
)

// These are dials a second: for a node, and the others for each core.
const trustedDials, doubtedDials, deadDials = 10_000, 1000, 50

// pipeline is the hosts that a node reads, and their events on the way. It outlives the sequencer's sessions.
type pipeline struct {
	*Ingest
	hosts   sync.Map // *host by model.HostID
	loop    *loop
	holding *holding.Pool
	paces   [stream.Standings]*pace
	readers sync.WaitGroup
	// seconds bounds the connections that are opened beside a host's own.
	seconds *semaphore.Weighted
	// redactions is how many had been made at its first session, or nil before that.
	redactions *uint64
}

func newPipeline(in *Ingest) *pipeline {
	moving, still := divideMemory(in.config.Memory)
	return &pipeline{
		Ingest: in, loop: newLoop(in, moving, still/2), holding: holding.NewPool(still), paces: newPaces(machine.Cores()),
		seconds: semaphore.NewWeighted(secondConnections),
	}
}

// pace is a line of dials. Only the first has reserved its moment, so a host that moves away leaves no wait behind.
type pace struct {
	first   chan struct{}
	limiter *rate.Limiter
}

// newPaces spaces the dials of each standing apart, so that no host waits for a worse one. Those that may well
// answer go about as fast as the cores make handshakes, and the dead take a few per cent however many they are.
func newPaces(cores int) [stream.Standings]*pace {
	of := func(limit, burst int) *pace {
		return &pace{make(chan struct{}, 1), rate.NewLimiter(rate.Limit(limit), burst)}
	}
	doubted, dead := doubtedDials*cores, deadDials*cores
	return [...]*pace{
		stream.Trusted:  of(trustedDials, trustedDials/5),
		stream.Imported: of(doubted, dead), stream.Failing: of(doubted, dead), stream.Lapsed: of(dead, dead), stream.Dead: of(dead, dead),
	}
}

// run returns why the pipeline ended, once all its goroutines have.
func (s *pipeline) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{
		s.loop.run, s.keepSessions, s.makeRounds, s.followPressure, s.evictHolders,
	} {
		group.Go(func() error { return task(ctx) })
	}
	err := group.Wait()
	s.readers.Wait()
	for h := range s.eachHost {
		s.dismiss(h.id)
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
		id, version, err := s.begin(ctx)
		if errors.Is(err, errWentBack) || errors.Is(err, errRedacted) {
			return err
		}
		if err == nil {
			group, open := errgroup.WithContext(ctx)
			group.Go(func() error { return submitter.run(open, id) })
			group.Go(func() error { return s.followAssignments(ctx, open, id, version) })
			if err = group.Wait(); ctx.Err() == nil {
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

// begin keeps the readers of those hosts that are still the node's.
func (s *pipeline) begin(ctx context.Context) (id model.Session, version uint64, err error) {
	begun, err := control.Call(ctx, s.config.Control, control.BeginSession, &s.config.Self)
	if err != nil {
		return 0, 0, err
	}
	reply, err := control.Call(ctx, s.config.Control, control.Assignments, &control.AssignmentsRequest{Node: s.config.Self, Session: *begun})
	if err != nil {
		return 0, 0, err
	}
	if s.redactions = cmp.Or(s.redactions, &reply.Redactions); reply.Redactions > *s.redactions { // its erasure may be over
		return 0, 0, errRedacted
	}
	kept := map[model.HostID]bool{}
	for _, assigned := range reply.Hosts {
		if h := s.host(assigned.ID); h != nil && h.isAheadOf(assigned) {
			return 0, 0, errWentBack
		}
		kept[assigned.ID] = true
	}
	for h := range s.eachHost {
		if !kept[h.id] {
			reply.Gone = append(reply.Gone, h.id)
		}
	}
	s.obey(ctx, reply)
	return *begun, reply.Version, nil
}

// isAheadOf reports whether the sequencer has forgotten something of the host, as it does when a backup is restored.
func (h *host) isAheadOf(assigned model.Host) bool {
	return h.name != assigned.Name || h.assignment > assigned.Assignment ||
		h.assignment == assigned.Assignment && h.status.hasSettledPast(assigned.Position)
}

// followAssignments ends with open. Its readers last until ctx ends.
func (s *pipeline) followAssignments(ctx, open context.Context, id model.Session, version uint64) error {
	for {
		reply, err := control.Call(open, s.config.Control, control.Assignments, &control.AssignmentsRequest{Node: s.config.Self, Session: id, Since: version})
		if err == nil {
			s.obey(ctx, reply)
			version = reply.Version
		} else if errors.Is(err, control.ErrSessionOver) || !wait.Sleep(open, retryPause) {
			return err
		}
	}
}

func (s *pipeline) obey(ctx context.Context, reply *control.AssignmentsReply) {
	for _, id := range reply.Gone {
		s.dismiss(id)
	}
	for _, assigned := range reply.Hosts {
		s.assign(ctx, assigned)
	}
}

func (s *pipeline) assign(ctx context.Context, assigned model.Host) {
	h := s.host(assigned.ID)
	if h != nil && h.assignment != assigned.Assignment || assigned.Banned {
		s.dismiss(assigned.ID)
		h = nil
	}
	switch {
	case assigned.Banned:
		return
	case h == nil:
		startReader(ctx, s, assigned)
	default:
		h.update(assigned)
	}
	s.config.Watcher.Watch(assigned)
}

func (s *pipeline) dismiss(id model.HostID) {
	if h := s.host(id); h != nil {
		s.hosts.Delete(id)
		h.stop()
		s.config.Watcher.Forget(id)
	}
}

// host returns nil for one that the node does not read.
func (s *pipeline) host(id model.HostID) *host {
	found, _ := s.hosts.Load(id)
	h, _ := found.(*host)
	return h
}

func (s *pipeline) eachHost(yield func(*host) bool) {
	s.hosts.Range(func(_, h any) bool { return yield(h.(*host)) })
}
