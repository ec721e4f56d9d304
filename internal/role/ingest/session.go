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
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/holding"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/wait"
)

// session is everything that is dropped when the sequencer ends one.
type session struct {
	*Ingest
	id      model.Session
	hosts   hostSet
	loop    *loop
	budget  *budget
	backlog *backlog
	dialers *dialers
	disk    *diskShare
	readers sync.WaitGroup
}

func newSession(in *Ingest, id model.Session) *session {
	budget := newBudget(in.config.Memory)
	return &session{
		Ingest: in, id: id, hosts: hostSet{byID: map[model.HostID]*host{}}, disk: newDiskShare(in.config.Control),
		loop: newLoop(in, runtime.GOMAXPROCS(0), budget.waiting), budget: budget, backlog: newBacklog(in.config.Control), dialers: newDialers(machine.Cores()),
	}
}

// run returns why the session ended, once all its goroutines have.
func (s *session) run(ctx context.Context) error {
	writer := extent.NewWriter(s.config.Net, s.config.Control, s.issueExtent, s.config.ExtentAge, s.config.Log)
	submitter := newSubmitter(s, writer)
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context) error{
		writer.Run, s.loop.run, submitter.pack, submitter.run,
		s.followAssignments, s.watchConnections, s.reportHosts, s.backlog.run, s.evictHolders, s.shareDisk, s.fitWindow,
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
	return s.budget.held.Run(ctx, func() (holders []*holding.Holder) {
		for _, h := range s.hosts.all() {
			holders = append(holders, h.holder)
		}
		return holders
	})
}

func (s *session) issueExtent(ctx context.Context, avoid []model.NodeID) (model.Extent, error) {
	issued, err := control.Call(ctx, s.config.Control, control.OpenExtent, &control.ExtentRequest{Node: s.config.Self, Session: s.id, Avoid: avoid})
	if err != nil {
		return model.Extent{}, err
	}
	return *issued, nil
}

func (s *session) followAssignments(ctx context.Context) error {
	for version := uint64(0); ctx.Err() == nil; {
		reply, err := control.Call(ctx, s.config.Control, control.Assignments, &control.AssignmentsRequest{Node: s.config.Self, Session: s.id, Since: version})
		if errors.Is(err, control.ErrSessionOver) {
			return err
		}
		if err != nil {
			wait.Sleep(ctx, retryPause)
			continue
		}
		for _, id := range reply.Gone {
			s.dismiss(id)
		}
		for _, assigned := range reply.Hosts {
			s.assign(ctx, assigned)
		}
		version = reply.Version
	}
	return ctx.Err()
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
		s.gauges.addHost()
		r := newReader(h, assigned)
		s.readers.Go(func() { r.run(ctx, reading) })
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
