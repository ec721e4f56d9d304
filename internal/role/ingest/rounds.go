package ingest

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// One goroutine does each periodic job for all hosts, so that an idle host has no timer.
const (
	probeInterval  = time.Second
	reportInterval = time.Second
)

// watchConnections finds connections that are half open.
func (s *pipeline) watchConnections(ctx context.Context) error {
	for wait.Sleep(ctx, probeInterval) {
		now := time.Now()
		s.endTurns(now)
		for h := range s.eachHost {
			if conn := h.status.probe(now); conn != nil {
				// The write may block. If it fails, no pong comes, and a later probe sees that.
				s.readers.Go(func() { _ = conn.Ping(nil) })
			}
		}
	}
	return ctx.Err()
}

// reportHosts tells the leader what changed, and tells a new leader everything.
func (s *pipeline) reportHosts(ctx context.Context) error {
	var informed uint64 // the term whose leader has every report
	for wait.Sleep(ctx, reportInterval) {
		beatReply, _ := s.config.Control.LastReply()
		var reports []model.HostReport
		now := time.Now()
		for h := range s.eachHost {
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
