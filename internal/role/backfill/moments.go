package backfill

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A node asks the leader once in roundPause at most, for all the requests that have come since. It gives up after roundPatience.
	roundPause, roundPatience = time.Millisecond, 3 * time.Second
	// For warmTime after a request it follows the log unasked, so that the next has little to read.
	warmTime, warmPause = 30 * time.Second, 100 * time.Millisecond
)

var errNoMoment = errors.New("no answer from the cluster's leader: /xrpc/_health says why")

// moment is how things stood at some time after a request began. So it is no older than what any consumer had by then.
type moment struct {
	state  *control.KeptList
	status control.KeptStatus // of the request's account, if it has one
	// view is nil unless one fits the state. It is from before the status, so that shows whatever its files lack.
	view *view
	// changes follow the view, by the request's accounts in turn. Those above the state's head say only whether the status may have changed.
	changes [][]change
	err     error // why they are not all
}

type momentRequest struct {
	// The status is read of did, and the changes of dids.
	did    string
	dids   []string
	answer chan moment
}

// now waits for the next round.
func (s *Server) now(ctx context.Context, did string, dids []string) (*moment, error) {
	request := &momentRequest{did, dids, make(chan moment, 1)}
	s.requests.Put(request)
	m, err := wait.Receive(ctx, request.answer)
	if err != nil || m.state == nil {
		return nil, errNoMoment
	}
	return &m, nil
}

func (s *Server) answerRounds(ctx context.Context) {
	recent := &tail{mostBytes: s.maxMemory / 4}
	var asked time.Time
	for ctx.Err() == nil {
		var requests []*momentRequest
		if time.Since(asked) < warmTime {
			resting, cancel := context.WithTimeout(ctx, warmPause)
			requests = s.requests.Wait(resting)
			cancel()
		} else {
			recent = &tail{mostBytes: recent.mostBytes}
			requests = s.requests.Wait(ctx)
		}
		began := time.Now()
		if len(requests) > 0 {
			asked = began
		}
		s.round(ctx, recent, requests)
		wait.Sleep(ctx, roundPause-time.Since(began))
	}
}

func (s *Server) round(ctx context.Context, recent *tail, requests []*momentRequest) {
	ctx, cancel := context.WithTimeout(ctx, roundPatience)
	defer cancel()
	dids := []string{}
	for _, r := range requests {
		if r.did != "" {
			dids = append(dids, r.did)
		}
	}
	var shared moment
	v := s.indexer.status.Load().view
	reply, err := control.Call(ctx, s.control, control.KeptStatuses, &dids)
	if err == nil {
		shared.state = reply.State
	}
	if err == nil && v.fits(reply.State) {
		if v.state.Seq < reply.State.Seq {
			wait.Signal(s.indexer.wanted)
		}
		shared.view, shared.err = v, recent.advance(ctx, s.source, reply.State, model.SeqRange{After: v.state.Seq, Last: reply.Head})
	}
	for _, r := range requests {
		m := shared
		if r.did != "" && err == nil {
			m.status, reply.Accounts = reply.Accounts[0], reply.Accounts[1:]
		}
		for _, did := range r.dids {
			if changes := recent.byDID[did]; len(changes) > 0 {
				m.changes = append(m.changes, changes)
			}
		}
		r.answer <- m
	}
}

// due is the last event that is to be in the files before they answer. It takes the changes that matter.
func (m *moment) due(matters func(*change) bool) (due model.Seq) {
	if m.view == nil || m.err != nil {
		return m.state.Bounds.BeforeJumps(m.state.Bounds.Head)
	}
	for _, changes := range m.changes {
		for i := range changes {
			if matters(&changes[i]) {
				due = max(due, changes[i].event)
			}
		}
	}
	return due
}

// awaitFiles returns a view that has an event, and is no older than a state's scopes.
func (s *Server) awaitFiles(ctx context.Context, state *control.KeptList, due model.Seq) (*view, error) {
	if due > state.Seq {
		calling, cancel := context.WithTimeout(ctx, hurriedPause)
		_, _ = hurryKeeper.Call(calling, s.net, keeperOf(s.control.View()).Addr, &control.None{}) // or else it takes its time
		cancel()
	}
	asked := s.indexer.status.Load().view
	return s.indexer.await(ctx, func(v *view) bool { return v.state.Seq >= due && (v.fits(state) || v != asked) })
}
