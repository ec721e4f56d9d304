package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

const (
	// A tail ends once so many records wait for it, or none has come for so long.
	tailBacklog = 16
	tailQuiet   = time.Second
)

// tails passes records on to edges as they are appended, and never waits for one. The zero value is ready, and safe for concurrent use.
type tails struct {
	mu   sync.Mutex
	open []tail
}

type tail struct {
	extent  model.ExtentID
	records chan *arrival
}

func (all *tails) add(t tail) (remove func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.open = append(all.open, t)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.open = model.Without(all.open, t)
	}
}

func (all *tails) offer(record *arrival) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.open = slices.DeleteFunc(all.open, func(t tail) (behind bool) {
		if t.extent != record.at.Extent {
			return false
		}
		select {
		case t.records <- record:
			return false
		default:
			close(t.records)
			return true
		}
	})
}

func (s *Store) serveTail(ctx context.Context, pipe *rpc.Pipe[extent.AppendRequest, extent.ReadRequest]) error {
	request, err := pipe.Recv()
	if err == nil {
		err = s.accept(request.Store)
	}
	if err != nil {
		return err
	}
	t := tail{request.Extent, make(chan *arrival, tailBacklog)}
	defer s.tails.add(t)()
	read, quiet := s.metrics.read.WithLabelValues("live"), time.NewTimer(tailQuiet)
	for ; err == nil; quiet.Reset(tailQuiet) {
		select {
		case record, open := <-t.records:
			if !open {
				return nil
			}
			read.Add(float64(record.at.Length))
			sent := &extent.AppendRequest{At: record.at, Payload: record.Payload}
			if !request.IsAll() {
				sent.Payload, sent.At, err = record.Narrow(request.Selection, record.at.Extent, record.at.Offset)
			}
			if err == nil {
				err = pipe.Send(sent)
			}
		case <-quiet.C:
			return nil
		case <-s.stopped:
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}
