package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// decayInterval is long enough for a small host's use to change by whole bytes, under a long retention.
const decayInterval = 5 * time.Second

func (in *Ingest) retention() time.Duration {
	self, _ := in.config.Control.View().Node(in.config.Self)
	return self.Retention
}

// shareDisk follows the leader's limit on what a host may have stored, and lets each host's use expire.
func (s *session) shareDisk(ctx context.Context) error {
	for decayed := time.Now(); ; {
		pulse, _ := s.config.Control.Pulse()
		s.diskLimit.Store(pulse.HostDiskLimit)
		if now := time.Now(); now.Sub(decayed) >= decayInterval {
			retention := s.retention()
			for _, h := range s.hosts.all() {
				use := model.DiskUse{Bytes: h.stored.Load(), At: decayed}
				h.stored.Add(use.Left(now, retention) - use.Bytes)
			}
			decayed = now
		}
		if !wait.Sleep(ctx, control.HeartbeatInterval/4) {
			return ctx.Err()
		}
	}
}

func (h *host) overDiskShare() bool {
	limit := h.session.diskLimit.Load()
	return limit > 0 && h.stored.Load()+h.inFlight.Load() > limit
}

func (h *host) awaitDiskShare(ctx context.Context) error {
	for h.overDiskShare() {
		h.status.holdBack()
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
	return nil
}

// addDiskUse completes the host's next report.
func (h *host) addDiskUse(report model.HostReport) model.HostReport {
	report.Stored, report.OverDiskShare = h.reported.Stored, h.overDiskShare()
	if stored := h.stored.Load(); model.DiffersMuch(report.Stored, stored) {
		report.Stored = stored
	}
	return report
}
