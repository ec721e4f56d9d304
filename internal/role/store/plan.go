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
	// planTimePerExtent keeps the work of a recount level as a store fills, and that of a report while much is unsettled.
	planTimePerExtent = time.Second / 5000
)

func (s *Store) followPlans(ctx context.Context) {
	for recounted := (time.Time{}); ; {
		recount := time.Since(recounted) >= time.Duration(len(s.placed.extents))*planTimePerExtent
		if recount {
			recounted = time.Now()
		}
		if err := s.FollowPlan(ctx, recount); err != nil && ctx.Err() == nil {
			s.Log.Warn("the store cannot follow its plan", "error", err)
		}
		if !wait.Lull(ctx, max(minPlanInterval, time.Duration(len(s.placed.unsettled))*planTimePerExtent)) {
			return
		}
	}
}

// FollowPlan reports to the sequencer once. It deletes what the answer releases, and queues what is to be mended.
// It looks only at what has changed, unless it is to recount the files, which finds what other programs have done to them.
func (s *Store) FollowPlan(ctx context.Context, recount bool) error {
	if recount {
		changed := s.disk.Recount()
		s.noteArrivals(changed)
		s.placed.unsettle(changed)
	}
	plan, copies := s.placed.part(s.disk)
	before := Review(s.Self, plan, copies)
	report := before.Report
	report.Salvaged, report.Tight = s.salvages.report(before.Mend, report.Unplaced), s.Usage().Tight
	report.Unwritable = s.workQueue.unwritable()
	report.Has, report.TakesChanges = plan.Tag, true
	next, err := control.CallOrGiveUp(ctx, s.Control, control.PlanStore, &report)
	if err != nil {
		return err
	}
	if len(report.Lost) > 0 {
		s.metrics.lost.Add(float64(len(report.Lost)))
		s.Log.Warn("copies are missing or damaged, and will be fetched again", "count", len(report.Lost), "first", report.Lost[0])
	}
	s.placed.apply(next)
	plan, copies = s.placed.part(s.disk)
	findings := Review(s.Self, plan, copies)
	s.placed.settle(&findings, copies)
	s.losses.review(s.Self, plan, copies, time.Now())
	if recount || !next.Changes {
		s.whole = s.placed.settled()
	}
	findings.Scrub = s.whole
	findings.Mend = append(findings.Mend, plan.Inherit...)
	findings.putLastCopiesFirst(s.Self, s.Control.View().Serves)
	s.workQueue.set(findings)
	keep := slices.Concat(plan.Keep, s.surplus.hold(plan.Surplus), s.inheriting(plan.Inherit))
	slices.Sort(keep)
	// A file that is still being fetched must not be searched, or it would pass for a damaged one.
	released := slices.DeleteFunc(Released(report.Unplaced, findings.Report.Unplaced, keep), s.workQueue.mending)
	s.remove(ctx, s.withoutOrphans(ctx, released))
	return s.eraseUnknown(ctx)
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
