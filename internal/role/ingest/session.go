package ingest

import (
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/holding"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/wait"
)

// session is the hosts that a node reads, and their events on the way. It outlives the sequencer's sessions.
type session struct {
	*Ingest
	hosts   hostSet
	loop    *loop
	held    *holding.Pool
	dialers *dialers
	readers sync.WaitGroup
}

func newSession(in *Ingest) *session {
	moving, held := divideMemory(in.config.Memory)
	return &session{
		Ingest: in, hosts: hostSet{byID: map[model.HostID]*host{}},
		loop: newLoop(in, runtime.GOMAXPROCS(0), moving, held/2), held: holding.NewPool(held), dialers: newDialers(machine.Cores()),
	}
}

// run returns why the session ended, once all its goroutines have.
func (s *session) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{
		s.loop.run, s.keepSessions, s.watchConnections, s.reportHosts, s.followPressure, s.evictHolders,
	} {
		group.Go(func() error { return task(ctx) })
	}
	err := group.Wait()
	s.readers.Wait()
	for _, h := range s.hosts.all() {
		s.config.Watcher.Forget(h.id)
	}
	return err
}

func (s *session) evictHolders(ctx context.Context) error {
	return s.held.Run(ctx, func() (holders []*holding.Holder) {
		for _, h := range s.hosts.all() {
			holders = append(holders, h.holder)
		}
		return holders
	})
}

var errWentBack = errors.New("the sequencer has gone back, and lacks events that it had confirmed")

// keepSessions begins one session after another. The end of one voids only its batches, which go again in the next.
func (s *session) keepSessions(ctx context.Context) error {
	submitter := &submitter{session: s, running: ctx, packed: make(chan struct{}, 1)}
	for {
		id, version, err := s.begin(ctx)
		if errors.Is(err, errWentBack) {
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
func (s *session) begin(ctx context.Context) (id model.Session, version uint64, err error) {
	begun, err := control.Call(ctx, s.config.Control, control.BeginSession, &s.config.Self)
	if err != nil {
		return 0, 0, err
	}
	reply, err := control.Call(ctx, s.config.Control, control.Assignments, &control.AssignmentsRequest{Node: s.config.Self, Session: *begun})
	if err != nil {
		return 0, 0, err
	}
	kept := map[model.HostID]bool{}
	for _, assigned := range reply.Hosts {
		if h := s.hosts.get(assigned.ID); h != nil && h.isAheadOf(assigned) {
			return 0, 0, errWentBack
		}
		kept[assigned.ID] = true
	}
	for _, h := range s.hosts.all() {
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
func (s *session) followAssignments(ctx, open context.Context, id model.Session, version uint64) error {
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

func (s *session) obey(ctx context.Context, reply *control.AssignmentsReply) {
	for _, id := range reply.Gone {
		s.dismiss(id)
	}
	for _, assigned := range reply.Hosts {
		s.assign(ctx, assigned)
	}
}

func (s *session) assign(ctx context.Context, assigned model.Host) {
	h := s.hosts.get(assigned.ID)
	if h != nil && h.assignment != assigned.Assignment || assigned.Banned {
		s.dismiss(assigned.ID)
		h = nil
	}
	switch {
	case assigned.Banned:
		return
	case h == nil:
		reading, stop := context.WithCancel(ctx)
		h = newHost(s, assigned, stop)
		s.hosts.put(h)
		startReader(ctx, reading, h, assigned)
	default:
		h.update(assigned)
	}
	s.config.Watcher.Watch(assigned)
}

func (s *session) dismiss(id model.HostID) {
	if h := s.hosts.take(id); h != nil {
		h.stop()
		s.config.Watcher.Forget(id)
	}
}

// hostSet is safe for concurrent use.
type hostSet struct {
	mu   sync.Mutex
	byID map[model.HostID]*host
}

func (s *hostSet) get(id model.HostID) *host {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byID[id]
}

func (s *hostSet) put(h *host) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byID[h.id] = h
}

func (s *hostSet) take(id model.HostID) *host {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.byID[id]
	delete(s.byID, id)
	return h
}

func (s *hostSet) all() []*host {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.AppendSeq(make([]*host, 0, len(s.byID)), maps.Values(s.byID))
}
