package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/wait"
)

// begin starts a session, and keeps those hosts that are still the node's. It returns the request that follows.
func (s *pipeline) begin(ctx context.Context) (request control.AssignmentsRequest, err error) {
	begun, err := control.Call(ctx, s.config.Control, control.BeginSession, &s.config.Self)
	if err != nil {
		return request, err
	}
	request = control.AssignmentsRequest{Node: s.config.Self, Session: *begun}
	request.Page = 1
	reply, err := control.Call(ctx, s.config.Control, control.Assignments, new(request))
	if err != nil {
		return request, err
	}
	if s.redactions = cmp.Or(s.redactions, new(reply.Redactions)); reply.Redactions > *s.redactions { // its erasure may be over
		return request, errRedacted
	}
	if s.history != 0 && s.history != reply.History && reply.NextPage != 0 { // a sleeper could wake before its page has shown that
		return request, errWentBack
	}
	s.history = reply.History
	kept := map[model.HostID]bool{}
	for _, assigned := range reply.Hosts {
		if s.isAheadOf(assigned) {
			return request, errWentBack
		}
		kept[assigned.ID] = true
	}
	s.changing.Lock()
	for at := range s.eachAssigned {
		if awaitsPage := at.Dormant && reply.NextPage != 0 && at.ID >= reply.NextPage; !awaitsPage && !kept[at.ID] {
			reply.Gone = append(reply.Gone, at.ID)
		}
	}
	s.changing.Unlock()
	return s.obey(ctx, request, reply), nil
}

// isAheadOf reports whether the sequencer has forgotten something of a host, as it does when a backup is restored.
func (s *pipeline) isAheadOf(assigned model.Host) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	var at *model.Host
	var settled model.StreamPosition
	if h := s.host(assigned.ID); h != nil {
		at, settled = h.at, h.status.lastSettled()
	} else if z := s.sleeper(assigned.ID); z != nil {
		at, settled = z.at.Load(), z.pastOrNew().settled
	} else {
		return false
	}
	return at.Name != assigned.Name || at.Assignment > assigned.Assignment ||
		at.Assignment == assigned.Assignment && assigned.Position.Epoch <= settled.Epoch && !assigned.Position.Covers(settled)
}

// followAssignments ends with open. Its readers last until ctx ends.
func (s *pipeline) followAssignments(ctx, open context.Context, request control.AssignmentsRequest) error {
	for {
		reply, err := control.Call(open, s.config.Control, control.Assignments, new(request))
		if err == nil {
			request = s.obey(ctx, request, reply)
		} else if errors.Is(err, control.ErrSessionOver) || !wait.Sleep(open, retryPause) {
			return err
		}
	}
}

// obey returns the request that follows a reply.
func (s *pipeline) obey(ctx context.Context, request control.AssignmentsRequest, reply *control.AssignmentsReply) control.AssignmentsRequest {
	for _, id := range reply.Gone {
		s.dismiss(id)
	}
	for _, assigned := range reply.Hosts {
		s.assign(ctx, assigned)
	}
	request.Since, request.Page = reply.Version, reply.NextPage
	return request
}

func (s *pipeline) assign(ctx context.Context, at model.Host) {
	s.changing.Lock()
	defer s.changing.Unlock()
	switch h, z := s.host(at.ID), s.sleeper(at.ID); {
	case at.Banned:
		s.remove(at.ID)
	case h != nil && h.assignment == at.Assignment:
		h.update(new(at))
		h.recall(ctx, at.SetAside)
		s.config.Watcher.Watch(at)
	case z != nil && z.at.Load().Assignment == at.Assignment && !hasRecall(at.SetAside):
		s.describe(z, at)
	default:
		s.remove(at.ID)
		s.add(ctx, at)
	}
}

func (s *pipeline) add(ctx context.Context, at model.Host) {
	z := &sleeper{backoff: stream.NewBackoff(at, time.Now()), since: time.Now()}
	if len(at.SetAside) == 0 {
		s.layDown(z, at, 0)
		return
	}
	z.at.Store(new(at))
	assigned, stop := context.WithCancel(ctx)
	s.wake(z, z.pastOrNew(), &reader{running: ctx, assigned: assigned}, stop)
}

func (s *pipeline) dismiss(id model.HostID) {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.remove(id)
}

func (s *pipeline) remove(id model.HostID) {
	if h := s.host(id); h != nil {
		s.hosts.Delete(id)
		h.stop()
	} else if z := s.sleeper(id); z != nil {
		s.sleepers.Delete(id)
		z.line.Remove(z.ticket)
		if z.endDial != nil {
			z.endDial()
		}
	} else {
		return
	}
	s.config.Watcher.Forget(id)
}

// host returns nil for one that has no reader on this node.
func (s *pipeline) host(id model.HostID) *host {
	found, _ := s.hosts.Load(id)
	h, _ := found.(*host)
	return h
}

func (s *pipeline) eachHost(yield func(*host) bool) {
	s.hosts.Range(func(_, h any) bool { return yield(h.(*host)) })
}

// eachAssigned yields what the sequencer last said of each of the node's hosts.
func (s *pipeline) eachAssigned(yield func(*model.Host) bool) {
	for h := range s.eachHost {
		if !yield(h.at) {
			return
		}
	}
	s.eachSleeper(func(z *sleeper) bool { return yield(z.at.Load()) })
}
