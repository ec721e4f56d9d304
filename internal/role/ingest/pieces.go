package ingest

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/flow"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file lets the pieces of repository entries into the line of batches. Each is a batch of its own.

// pieceRetry spaces the looks at a window that has no room.
const pieceRetry = 5 * time.Millisecond

var errNotRead = errors.New("this node no longer reads the host")

// piece is one that waits for its turn, or for its receipt.
type piece struct {
	hosts  []*host // the one that is charged, if it has a reader
	cut    func() (*model.Piece, model.Payload)
	judged chan model.Debtor
}

// SendPiece stores a piece at the host's charge unless that has no reader, submits it, and returns how its account then stood. The piece is cut in its turn:
// once the window has room, after the commits that Config.Passing has heard of, and before all others. From then on ctx is ignored, so the piece never outlasts the call.
// Cut also gives the bytes that it brings to a consumer. It may give nothing, and the result is then zero.
func (in *Ingest) SendPiece(ctx context.Context, id model.HostID, cut func() (*model.Piece, model.Payload, int)) (model.Debtor, error) {
	s := in.current.Load()
	if s == nil {
		return model.Debtor{}, errNotRead
	}
	var hosts []*host
	if h := s.host(id); h != nil {
		hosts = append(hosts, h)
	}
	for !s.loop.queue.admitsPiece() {
		if !wait.Sleep(ctx, pieceRetry) {
			return model.Debtor{}, ctx.Err()
		}
	}
	wasCut := make(chan struct{})
	charged := func() (*model.Piece, model.Payload) {
		defer close(wasCut)
		claim, payload, cost := cut()
		s.loop.queue.Lock()
		defer s.loop.queue.Unlock()
		for _, h := range hosts {
			h.lane.Store(len(payload))
		}
		s.loop.queue.PassPiece(cost)
		return claim, payload
	}
	p := &piece{hosts, charged, make(chan model.Debtor, 1)}
	select {
	case s.loop.pieces <- p:
		<-wasCut
	case <-s.loop.ended:
		return model.Debtor{}, errNotRead
	case <-ctx.Done():
		return model.Debtor{}, ctx.Err()
	}
	select {
	case debtor := <-p.judged:
		return debtor, nil
	case <-s.loop.ended:
		return model.Debtor{}, errNotRead
	}
}

// HasSpareRoom reports whether a host can be charged for a piece, and still have room for its live events.
func (in *Ingest) HasSpareRoom(id model.HostID) (spare bool) {
	if h := in.reading(id); h != nil {
		h.locked(func(q *flow.Queue) { spare = q.HasSpareRoom(&h.lane, time.Now()) })
	}
	return spare
}

// next returns the next batch or piece, packed.
func (s *submitter) next(ctx context.Context) (*submission, error) {
	for {
		select {
		case batch := <-s.loop.batches:
			return s.pack(batch), nil
		case p := <-s.loop.pieces:
			if claim, payload := p.cut(); claim != nil {
				message := model.Batch{Node: s.config.Self, Piece: *claim, Charges: s.charges(nil, p.hosts...)}
				return &submission{batch: new(triage.Batch), payload: payload, message: message, judged: p.judged}, nil
			}
			p.judged <- model.Debtor{}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
