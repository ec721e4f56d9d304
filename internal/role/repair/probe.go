package repair

import (
	"context"
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/repair/policy"
	"driftwood.example/driftwood/internal/system/wait"
)

// offlineAfter is how long a wait outlasts the host's connection.
const offlineAfter = 10 * time.Second

var errOffline = errors.New("the host's stream is down")

// awaitEvidence returns once the evidence for an answer is better than known, or
// patience runs out. It probes the host only once probeAt has come.
func (h *host) awaitEvidence(ctx context.Context, asked, probeAt time.Time, known policy.Evidence, patience time.Duration) (policy.Evidence, error) {
	began := time.Now()
	for lastConnected := began; wait.Sleep(ctx, tick); {
		evidence, connected := h.observe(asked, probeAt)
		switch {
		case evidence > known || (connected && time.Since(began) >= patience):
			return evidence, nil
		case connected:
			lastConnected = time.Now()
		case time.Since(lastConnected) > offlineAfter:
			return known, errOffline
		}
	}
	return known, ctx.Err()
}

func (h *host) observe(asked, probeAt time.Time) (evidence policy.Evidence, connected bool) {
	// The moment is taken first, so that the progress is at least as new.
	now := time.Now()
	progress, ok := h.config.Progress(h.id)
	if !ok {
		return policy.Behind, false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.catchUp.Observe(progress, now)
	if !now.Before(probeAt) {
		if probe, ok := h.catchUp.StartProbe(asked, now); ok {
			h.tasks.Go(func() { h.runProbe(probe) })
		}
	}
	return h.catchUp.Since(asked), progress.Connected
}

func (h *host) runProbe(probe policy.Probe) {
	var sighting policy.Sighting
	err := holding(h.ctx, h.probeSlots, func() (err error) {
		h.metrics.probes.Inc()
		sighting, err = h.listen(probe)
		return err
	})
	if err != nil {
		h.log.Debug("cannot probe a host's stream", "host", h.name, "error", err)
	}
	h.locked(func() { h.catchUp.EndProbe(probe, sighting, outbound.RetryAfter(err), time.Now()) })
}

func (h *host) listen(probe policy.Probe) (policy.Sighting, error) {
	stream, err := h.config.Outbound.Subscribe(h.ctx, h.name, probe.Cursor())
	if err != nil {
		return policy.Sighting{}, err
	}
	defer stream.Close()
	ctx, cancel := context.WithTimeout(h.ctx, probe.Listen())
	defer cancel()
	context.AfterFunc(ctx, func() { stream.Close() })
	opened := time.Now()
	if err := stream.Ping(nil); err != nil {
		return policy.Sighting{}, err
	}
	for {
		frame, err := stream.Receive(outbound.Allocate)
		switch {
		case errors.Is(err, outbound.ErrUnreadable):
			continue
		case err != nil && ctx.Err() != nil:
			return policy.Sighting{Silent: stream.LastHeard().After(opened)}, nil
		case err != nil:
			return policy.Sighting{}, err
		}
		// An event that ingest would refuse still tells where the stream stands.
		switch ev, _ := event.Parse(frame); {
		case ev == nil:
		case ev.Kind == event.Error:
			return policy.Sighting{}, fmt.Errorf("the host answered %.60q", ev.Name)
		case ev.Seq > 0 && (!probe.Replay || ev.Seq > probe.Read):
			return policy.Sighting{Seq: ev.Seq, Time: ev.Time}, nil
		}
	}
}
