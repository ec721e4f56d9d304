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
		h.locked(func(q *flow.Queue) { fits = q.Shelve(&h.lane, len(*it.Frame), h.shelfBytes.Load(), time.Now()) })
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
	frames := page.Frames
	for len(frames) > 0 && !r.Done() {
		parts := firstParts(frames)
		payloads, err := h.pipeline.shelves.ReadParts(ctx, page.Stores[parts[0].Location.Extent], parts, model.Selection{}, rpc.Bulk)
		for i := 0; err == nil && i < len(payloads); i++ {
			var bytes int64
			bytes, err = h.takeShelved(r, payloads[i], frames[i].Seq)
			held += bytes
		}
		if err != nil {
			return held, err
		}
		frames = frames[len(parts):]
	}
	if len(frames) == 0 {
		r.Reach(page.Through)
	}
	return held, nil
}

// firstParts are the frames to read together: those of one extent, up to about 256 KiB.
func firstParts(frames []control.ShelvedFrame) (parts []model.Part) {
	kib := 0
	for _, f := range frames {
		if kib >= 256 || f.Location.Extent != frames[0].Location.Extent {
			break
		}
		kib, parts = kib+int(f.KiB), append(parts, model.Part{Location: f.Location, Skip: f.Index, Count: 1})
	}
	return parts
}

// takeShelved returns how many bytes it has charged to the host.
func (h *host) takeShelved(r *triage.Rereading, payload model.Payload, seq int64) (int64, error) {
	stored, _, err := payload.Next()
	if err != nil {
		return 0, err
	}
	frame := slices.Concat(stored.Before, event.AppendSeq(nil, seq), stored.After)
	ev, invalid := event.Parse(frame)
	switch bytes := int64(len(frame)); {
	case ev == nil:
		return 0, invalid
	case !h.holder.TryTake(bytes):
		return 0, errNoRoom
	case r.Take(ev, &frame, invalid):
		return bytes, nil
	default:
		h.holder.Add(-bytes)
		return 0, nil
	}
}
