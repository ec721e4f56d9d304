package ingest

import (
	"context"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file does the I/O of a triage.Rereading. The host's own connection goes on meanwhile.

const (
	maxRereadings = 128
	// After rereadTimeout a reading ends with what it has, and the next goes on from there.
	rereadTimeout = 30 * time.Second
)

var errNoRoom = errors.New("there is no memory for the frame")

func (l *loop) startRereadings(ctx context.Context, now time.Time) {
	for ; l.rereadings < maxRereadings; l.rereadings++ {
		r := l.core.NextRereading(now)
		if r == nil {
			return
		}
		l.helpers.Go(func() {
			h := r.Source.Reader().(*host)
			held := h.reread(ctx, r)
			wait.Send(ctx, l.actions, func(now time.Time) {
				l.rereadings--
				h.holder.Add(-held)
				l.core.Reread(r, now)
			})
		})
	}
}

// reread returns how many bytes it has charged to the host.
func (h *host) reread(ctx context.Context, r *triage.Rereading) (held int64) {
	ctx, cancel := context.WithTimeout(ctx, rereadTimeout)
	defer cancel()
	config := h.pipeline.config
	accounts, err := control.Call(ctx, config.Control, control.Accounts, &r.DIDs)
	if r.Untried = err != nil; r.Untried {
		return 0
	}
	for i := range *accounts {
		r.Returned[r.DIDs[i]] = (*accounts)[i].Returned
	}
	if r.Shelved {
		if held, err = h.readShelf(ctx, r); err == nil || held > 0 {
			return held
		}
		r.Shelved = false
	}
	if r.Untried = !h.status.progress().Connected; r.Untried {
		return 0
	}
	conn, err := config.Outbound.Subscribe(ctx, h.name, r.From-1)
	if err != nil {
		return 0
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	var charged int64 // for the frame that is arriving
	grow := h.growSecond(&charged)
	for ; !r.Done(); charged = 0 {
		frame, err := conn.Receive(grow)
		if err != nil && !errors.Is(err, outbound.ErrUnreadable) {
			return held + charged
		}
		if ev, invalid := event.Parse(frame); ev != nil && r.Take(ev, &frame, invalid) {
			held += charged
		} else {
			h.holder.Add(-charged)
		}
	}
	return held
}
