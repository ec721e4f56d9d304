package store

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	minPlanInterval = 500 * time.Millisecond
	// planTimePerExtent keeps the work of reviewing level as a store fills.
	planTimePerExtent = time.Second / 5000
)

func (s *Store) followPlans(ctx context.Context) {
	for {
		if err := s.FollowPlan(ctx); err != nil && ctx.Err() == nil {
			s.Log.Warn("the store got no plan", "error", err)
		}
		if !wait.Sleep(ctx, max(minPlanInterval, time.Duration(len(s.plan.Extents)+len(s.plan.Keep))*planTimePerExtent)) {
			return
		}
	}
}

// FollowPlan reports to the sequencer once. It deletes what the answer releases, and queues what is to be mended.
func (s *Store) FollowPlan(ctx context.Context) error {
	s.noteArrivals(s.disk.Recount())
	before := Review(s.Self, s.plan, s.disk.Copies())
	report := before.Report
	report.Salvaged, report.Tight = s.salvages.report(before.Mend), s.Usage().Tight
	if s.Control.View().Reached(model.Version3) { // an older leader would send only what has changed
		report.Has = s.plan.Tag
	}
	next, err := control.CallOrGiveUp(ctx, s.Control, control.PlanStore, &report)
	if err != nil {
		return err
	}
	if len(report.Lost) > 0 {
		s.metrics.lost.Add(float64(len(report.Lost)))
		s.Log.Warn("copies are missing or damaged, and will be fetched again", "count", len(report.Lost), "first", report.Lost[0])
	}
	s.plan = next
	s.published.Store(next)
	copies := s.disk.Copies()
	findings := Review(s.Self, s.plan, copies)
	s.losses.review(s.Self, s.plan, copies, time.Now())
	s.workQueue.set(findings)
	keep := slices.Concat(s.plan.Keep, s.surplus.hold(s.plan.Surplus))
	slices.Sort(keep)
	s.remove(ctx, s.withoutOrphans(ctx, Released(report.Unplaced, findings.Report.Unplaced, keep)))
	return nil
}

func (s *Store) remove(ctx context.Context, released []model.ExtentID) {
	for _, id := range released {
		if s.workQueue.mending(id) || ctx.Err() != nil {
			continue
		}
		if err := s.disk.Remove(id); err != nil {
			s.Log.Error("cannot delete an extent", "extent", id, "error", err)
		}
	}
}
