package extent

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

// storeStream is a writer's stream to one store. It outlasts extents.
type storeStream struct {
	store   model.Node
	outbox  *wait.Queue[*AppendRequest]
	cancel  context.CancelFunc
	greeted bool // belongs to Writer.Run
}

func (w *Writer) dial(ctx context.Context, store model.Node) {
	ctx, cancel := context.WithCancel(ctx)
	l := &storeStream{store: store, outbox: wait.NewQueue[*AppendRequest](), cancel: cancel}
	l.outbox.Put(&AppendRequest{Store: store.ID})
	w.links[store.ID] = l
	w.workers.Go(func() {
		err := w.converse(ctx, l)
		w.report(l, func(now time.Time) {
			w.hangUp(l, err.Error())
			w.machine.Failed(store.ID, now)
		})
	})
}

func (w *Writer) hangUp(l *storeStream, reason string) {
	if l.greeted { // or else each try at a dead store would be logged
		w.log.Warn("writing goes on without a store", "store", l.store.ID, "addr", l.store.Addr, "reason", reason)
	}
	l.cancel()
	delete(w.links, l.store.ID)
}

// report has Run apply an event, unless it has hung up the link by then.
func (w *Writer) report(l *storeStream, event func(now time.Time)) {
	w.events.Put(func(now time.Time) {
		if w.links[l.store.ID] == l {
			event(now)
		}
	})
}

// converse passes on the store's answers until the stream fails.
func (w *Writer) converse(ctx context.Context, l *storeStream) error {
	pipe, err := AppendCall.Open(ctx, w.net, l.store.Addr)
	if err != nil {
		return err
	}
	w.workers.Go(func() { l.transmit(ctx, pipe) })
	if _, err := pipe.Recv(); err != nil {
		return err
	}
	w.report(l, func(time.Time) {
		l.greeted = true
		w.machine.Greeted(l.store.ID)
	})
	for {
		synced, err := pipe.Recv()
		if err != nil {
			return err
		}
		w.report(l, func(now time.Time) { w.machine.Synced(l.store.ID, synced.Extent, synced.End, now) })
	}
}

func (l *storeStream) transmit(ctx context.Context, pipe *rpc.Pipe[AppendRequest, Synced]) {
	for requests := l.outbox.Wait(ctx); requests != nil; requests = l.outbox.Wait(ctx) {
		for _, request := range requests {
			if pipe.Send(request) != nil {
				return // Recv tells why
			}
		}
	}
}
