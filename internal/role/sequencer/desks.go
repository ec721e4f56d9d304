package sequencer

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/starting"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// desk is where some calls are answered: by a part P of whoever leads, or stands in for the leader.
type desk[P any] struct {
	net *rpc.Network
	// find gives a nil term if this node may not answer now.
	find    func() (*leading.Term, P)
	barrier func(*leading.Term, context.Context) error
}

// leadersDesk is open while this node leads.
func leadersDesk[P any](s *Service, part func(*leadership) P) desk[P] {
	return desk[P]{net: s.Net, find: func() (_ *leading.Term, none P) {
		if o := s.leadership.Load(); o != nil {
			return o.Term, part(o)
		}
		return nil, none
	}}
}

func (s *Service) mainDesk() desk[*leadership] {
	return leadersDesk(s, func(o *leadership) *leadership { return o })
}

// replaysDesk is also open while an elected voter waits to make its jump.
func (s *Service) replaysDesk() desk[*replays] {
	return desk[*replays]{net: s.Net, find: func() (*leading.Term, *replays) {
		if o := s.leadership.Load(); o != nil {
			return o.Term, o.replays
		}
		if r := s.onlyReplays.Load(); r != nil {
			return r.Term, r
		}
		return nil, nil
	}}
}

// questionsDesk is also open while an elected voter waits for an operator's answer.
func (s *Service) questionsDesk() desk[*starting.Leader] {
	return desk[*starting.Leader]{net: s.Net, find: func() (*leading.Term, *starting.Leader) {
		if o := s.leadership.Load(); o != nil {
			return o.Term, o.start
		}
		if start := s.asking.Load(); start != nil {
			return start.Term, start
		}
		return nil, nil
	}}
}

// current makes an answer reflect all that was committed before the call. A leader that
// was paused or cut off may not know yet that it has been replaced.
func (d desk[P]) current() desk[P] {
	d.barrier = func(t *leading.Term, ctx context.Context) error { return t.Raft.Barrier(ctx) }
	return d
}

// currentByBeat is current for a leader's desk and a call that nodes repeat in no hurry.
func (d desk[P]) currentByBeat() desk[P] {
	d.barrier = func(t *leading.Term, ctx context.Context) error { return t.BarrierWithBeat(ctx) }
	return d
}

// run makes a call under a context that also ends with the term.
func (d desk[P]) run(ctx context.Context, call func(context.Context, P) error) error {
	term, part := d.find()
	if term == nil {
		return control.ErrNotLeader
	}
	return term.Serve(ctx, func(ctx context.Context) error {
		if d.barrier != nil {
			if err := d.barrier(term, ctx); err != nil {
				return err
			}
		}
		return call(ctx, part)
	})
}

func handler[P, Q, A any](d desk[P], answer func(P, context.Context, *Q) (*A, error)) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, request *Q) (reply *A, err error) {
		err = d.run(ctx, func(ctx context.Context, part P) error {
			reply, err = answer(part, ctx, request)
			return err
		})
		return reply, err
	}
}

func serve[P, Q, A any](d desk[P], method rpc.Method[Q, A], answer func(P, context.Context, *Q) (*A, error)) {
	handle := handler(d, answer)
	method.Handle(d.net, handle)
	control.AsAct(method).Handle(d.net, func(ctx context.Context, r *control.Acted[Q]) (*A, error) {
		return handle(leading.WithAct(ctx, &r.Act), &r.Request)
	})
}

// serveQuery answers a method from the state alone.
func serveQuery[P, Q, A any](d desk[P], method rpc.Method[Q, A], read func(*Q) (A, error)) {
	serve(d, method, func(_ P, _ context.Context, request *Q) (*A, error) {
		reply, err := read(request)
		return &reply, err
	})
}

// serveCommand answers a method by committing one command.
func serveCommand[Q any](d desk[*leadership], method rpc.Method[Q, control.None], command func(*Q) *state.Command) {
	serve(d, method, func(o *leadership, ctx context.Context, request *Q) (*control.None, error) {
		_, err := o.Commit(ctx, command(request))
		return &control.None{}, err
	})
}
