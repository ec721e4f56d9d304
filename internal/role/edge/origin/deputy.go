package origin

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/internal/system/wait"
)

// confirmPatience is how long a new consumer waits for a word, and is below the edge's own patience.
const confirmPatience = time.Second

// Deputize answers the calls that an edge makes to its leader, on a network that reaches only this process.
func (o *Origin) Deputize(net *rpc.Network) {
	control.Beat.Handle(net, o.beat)
	control.ConfirmBounds.Handle(net, o.confirmBounds)
	control.RenewFollowers.Handle(net, func(ctx context.Context, behind *[]control.Follower) (*control.Bounds, error) {
		if err := o.Behind.Note(time.Now(), *behind); err != nil {
			return nil, err
		}
		return o.confirm(ctx)
	})
	control.ListGrants.Handle(net, func(context.Context, *control.None) (*control.GrantList, error) {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.grants, nil
	})
	control.QuietThrough.Handle(net, func(ctx context.Context, span *model.QuietSpan) (*model.Seq, error) {
		return ask(ctx, o.Link, follow.Quiet, *span, patience)
	})
	control.ListRedactions.Handle(net, o.listRedactions)
}

func (o *Origin) beat(context.Context, *control.Heartbeat) (*control.HeartbeatReply, error) {
	s, err := o.held()
	if err != nil {
		return nil, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return &control.HeartbeatReply{
		Term: 1, Leading: true, Formed: true, View: o.view, Bounds: s.word.Bounds, History: s.word.History, Time: s.word.Time.Add(time.Since(s.answered)),
	}, nil
}

// confirm returns the bounds of a word that was asked for after it was called.
func (o *Origin) confirm(ctx context.Context) (*control.Bounds, error) {
	o.mu.Lock()
	r := o.next
	o.mu.Unlock()
	wait.Signal(o.urge)
	if _, err := wait.Receive(ctx, r.done); err != nil {
		return nil, err
	} else if r.err != nil {
		return nil, r.err
	}
	s, err := o.held()
	if err != nil {
		return nil, err
	}
	return &s.word.Bounds, nil
}

// confirmBounds goes by the last word if no new one comes. Its bounds are then provisional, so a cursor beyond them is put off and not refused.
func (o *Origin) confirmBounds(ctx context.Context, _ *control.None) (*control.Bounds, error) {
	if s := o.now(); !s.lacksWord(time.Now()) {
		ctx, cancel := context.WithTimeout(ctx, confirmPatience)
		defer cancel()
		if bounds, err := o.confirm(ctx); err == nil {
			return bounds, nil
		}
	}
	s, err := o.held()
	if err != nil {
		return nil, err
	}
	bounds := s.word.Bounds
	bounds.Provisional = true
	return &bounds, nil
}

func (o *Origin) listRedactions(ctx context.Context, after *uint64) (*[]model.Redaction, error) {
	page, err := ask(ctx, o.Link, follow.Redactions, *after, patience)
	if err != nil {
		return nil, err
	}
	var list []model.Redaction
	for _, r := range *page {
		list = append(list, model.Redaction{Number: r.Number, DIDs: r.DIDs})
	}
	return &list, nil
}
