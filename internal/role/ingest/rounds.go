package ingest

import (
	"context"
	"slices"
	"sync"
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

// visits says which hosts each of the next rounds is to visit. Most are silent, and need only a ping now and then.
// The zero value is ready, and safe for concurrent use.
type visits struct {
	mu    sync.Mutex
	round uint64
	due   [16][]*host // by round, in a ring
	// resting is set for the hosts whose last plan has left out a round. Ids are dense.
	resting []bool
}

// plan has the host visited in the first round after a rest, unless an earlier one is planned.
func (v *visits) plan(h *host, rest time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	round := v.round + uint64(min(max(int(rest/reportInterval)+1, 1), len(v.due)-1))
	if h.visit <= v.round || round < h.visit {
		due := &v.due[round%uint64(len(v.due))]
		h.visit, *due = round, append(*due, h)
	}
	v.resting = append(v.resting, make([]bool, max(int(h.id)+1-len(v.resting), 0))...)
	v.resting[h.id] = h.visit > v.round+1
}

// IsSilent reports a connection that has had nothing to report in the last round, nor since.
func (in *Ingest) IsSilent(id model.HostID) bool {
	s := in.current.Load()
	if s == nil {
		return false
	}
	s.visits.mu.Lock()
	defer s.visits.mu.Unlock()
	return int(id) < len(s.visits.resting) && s.visits.resting[id]
}

// next begins a round, and returns its hosts. With all, no host's turn is left for later.
func (v *visits) next(all bool) (hosts []*host) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.round++
	for round := v.round; round == v.round || all && round < v.round+uint64(len(v.due)); round++ {
		due := &v.due[round%uint64(len(v.due))]
		for _, h := range *due {
			if h.visit == round {
				h.visit, hosts = 0, append(hosts, h)
			}
		}
		*due = nil
	}
	return hosts
}

// makeRounds visits the readers in turn, so that an idle one has no timer. It finds the
// connections that are half open, tells the leader what changed, and tells a new leader everything.
func (s *pipeline) makeRounds(ctx context.Context) error {
	var informed uint64 // the term whose leader has every report
	for wait.Lull(ctx, reportInterval) {
		beatReply, _ := s.config.Control.LastReply()
		var reports []model.HostReport
		now := time.Now()
		s.endTurns(now)
		for _, h := range s.visits.next(beatReply.Term != informed) {
			if s.host(h.id) != h {
				continue
			}
			if conn := h.status.probe(now); conn != nil {
				// The write may block. If it fails, no pong comes, and a later probe sees that.
				s.readers.Go(func() { _ = conn.Ping(nil) })
			}
			h.tendSilence(ctx, now)
			if report := h.nextReport(now); report != h.reported || report.Sent != (model.Traffic{}) || beatReply.Term != informed {
				reports, h.reported = append(reports, report), report
			}
			s.visits.plan(h, h.status.rest(&h.reported, func() { s.visits.plan(h, 0) }, now))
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
