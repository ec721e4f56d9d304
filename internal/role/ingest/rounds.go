package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const reportInterval = time.Second

// makeRounds visits every host in turn, so that an idle one has no timer. It finds the
// connections that are half open, tells the leader what changed, and tells a new leader everything.
func (s *pipeline) makeRounds(ctx context.Context) error {
	var informed uint64 // the term whose leader has every report
	for wait.Sleep(ctx, reportInterval) {
		beatReply, _ := s.config.Control.LastReply()
		var reports []model.HostReport
		now := time.Now()
		s.endTurns(now)
		for h := range s.eachHost {
			if conn := h.status.probe(now); conn != nil {
				// The write may block. If it fails, no pong comes, and a later probe sees that.
				s.readers.Go(func() { _ = conn.Ping(nil) })
			}
			h.tendSilence(ctx, now)
			if report := h.nextReport(now); report != h.reported || report.Sent != (model.Traffic{}) || beatReply.Term != informed {
				reports, h.reported = append(reports, report), report
			}
		}
		informed = beatReply.Term
		if len(reports) == 0 {
			continue
		}
		if _, err := control.Call(ctx, s.config.Control, control.ReportHosts, &reports); err != nil {
			informed = 0
		}
	}
	return ctx.Err()
}
