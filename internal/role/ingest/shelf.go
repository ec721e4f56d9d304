package ingest

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/ingest/flow"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file writes and reads the frames of events that are set aside.

// store is a triage.Source's.
func (h *host) store(it *triage.Item) model.Payload {
	fits := !h.shelfIsFull.Load() && h.pipeline.config.Control.View().Reached(model.Version9)
	if fits {
		h.locked(func(q *flow.Queue) { fits = q.Shelve(&h.lane, len(*it.Frame), time.Now()) })
	}
	if !fits {
		return nil
	}
	return model.Payload(nil).Append(it.Event, it.Read)
}

func hasRecall(runs []model.SetAside) bool {
	return slices.ContainsFunc(runs, func(run model.SetAside) bool { return run.Recall != 0 })
}

// recall may find the host with no source, or with one that is dropped. The sequencer then asks again.
func (h *host) recall(ctx context.Context, runs []model.SetAside) {
	if l, source := h.pipeline.loop, h.status.source.Load(); source != nil && hasRecall(runs) {
		wait.Send(ctx, l.actions, func(now time.Time) { l.core.Recall(source, runs, now) })
	}
}

// readShelf returns how many bytes it has charged to the host.
func (h *host) readShelf(ctx context.Context, r *triage.Rereading) (held int64, _ error) {
	page, err := control.Call(ctx, h.pipeline.config.Control, control.Shelf, &control.ShelfRequest{Host: h.id, Runs: r.Runs()})
	if err != nil {
		return 0, err
	}
	var payload model.Payload
	for i, f := range page.Frames {
		if r.Done() {
			return held, nil
		}
		if i == 0 || f.Location != page.Frames[i-1].Location {
			payloads, err := h.pipeline.shelves.Read(ctx, page.Stores[f.Location.Extent], []model.Location{f.Location}, rpc.Bulk)
			if err != nil {
				return held, err
			}
			payload = payloads[0]
		}
		frame, err := frameAt(payload, f)
		if err != nil {
			return held, err
		}
		ev, invalid := event.Parse(frame)
		if ev == nil {
			return held, invalid
		} else if !h.holder.TryTake(int64(len(frame))) {
			return held, errNoRoom
		}
		if r.Take(ev, &frame, invalid) {
			held += int64(len(frame))
		} else {
			h.holder.Add(-int64(len(frame)))
		}
	}
	r.Reach(page.Through)
	return held, nil
}

func frameAt(payload model.Payload, f control.ShelvedFrame) (_ []byte, err error) {
	for i := uint32(0); i < f.Index && err == nil; i++ {
		_, payload, err = payload.Skip()
	}
	stored, _, err := payload.Next()
	return slices.Concat(stored.Before, event.AppendSeq(nil, f.Seq), stored.After), err
}
