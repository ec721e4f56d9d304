package ingest

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	reportInterval = time.Second
	// sleepersReported in one round keep a new leader from hearing of them all at once.
	sleepersReported = 4096
)

// makeRounds visits every reader in turn, so that an idle one has no timer. It finds the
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
		reports, informed = s.reportSleepers(reports, beatReply.Term != informed), beatReply.Term
		if len(reports) == 0 {
			continue
		}
		if _, err := control.Call(ctx, s.config.Control, control.ReportHosts, &reports); err != nil {
			informed = 0
		}
	}
	return ctx.Err()
}

// reportSleepers adds the reports of some that have changed, the latest first. Again counts all as changed.
func (s *pipeline) reportSleepers(reports []model.HostReport, again bool) []model.HostReport {
	if again {
		for z := range s.eachSleeper {
			s.ifAsleep(z, func() { s.noteChange(z) })
		}
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	left := max(0, len(s.unreported)-sleepersReported)
	for _, z := range s.unreported[left:] {
		if report := z.report(); s.sleeper(report.Host) == z {
			reports, z.reported, z.unreported = append(reports, report), true, false
		}
	}
	s.unreported = slices.Delete(s.unreported, left, len(s.unreported))
	return reports
}
