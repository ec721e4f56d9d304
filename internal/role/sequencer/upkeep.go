package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const defaultRewriteAfter = 30 * time.Second

// upkeepTasks hands the upkeep of the window to the stores. The drafts are in the state, and the rest is found again by each leader.
type upkeepTasks struct {
	drafting sync.Mutex // held from the choice of a draft to its commit
	orphans  upkeep.Orphans

	mu        sync.Mutex
	erasure   upkeep.Erasure
	archiving upkeep.Archiving
	problems  map[problemKey]string
}

const rewriting, archiving = "rewrite", "archive"

type problemKey struct {
	node model.NodeID
	work string
}

func (s *Service) handleTaskCalls() {
	serve(s, control.NextRewrite, storeTask(rewriting, (*leadership).nextRewrite))
	serve(s, control.NextErasure, storeTask("erase", (*leadership).nextErasure))
	serve(s, control.NextArchiving, storeTask(archiving, (*leadership).nextArchiving))
	serve(s, control.FinishTask, (*leadership).finishTask)
	serve(s, control.Garbage, current(func(o *leadership, _ context.Context, objects *[]model.Segment) (*[]model.Segment, error) {
		return new(o.state.Garbage(*objects)), nil
	}))
	serve(s, control.OfferOrphans, current((*leadership).offerOrphans))
	serve(s, control.SkipLost, (*leadership).skipLost)
	serve(s, control.Redact, (*leadership).redact)
	serve(s, control.ListRedactions, func(o *leadership, _ context.Context, after *uint64) (*[]model.Redaction, error) {
		page, err := o.state.Redactions(*after)
		return &page, err
	})
}

// storeTask notes the store's problem, and says where the segments of its next task are.
func storeTask(work string, next func(*leadership, context.Context, *control.TaskRequest) (control.Task, error)) func(*leadership, context.Context, *control.TaskRequest) (*control.Task, error) {
	return func(o *leadership, ctx context.Context, r *control.TaskRequest) (*control.Task, error) {
		view := o.state.Summary().View
		if _, member := view.Node(r.Node); !member {
			return &control.Task{}, nil
		}
		o.upkeepTasks.noteProblem(problemKey{r.Node, work}, r.Problem)
		task, err := next(o, ctx, r)
		task.Stores = o.storesOf(task.Search)
		if task.Upload != nil {
			task.Stores[task.Upload.ID] = o.state.StoresOf(task.Upload.ID)
		}
		return &task, err
	}
}

func (t *upkeepTasks) noteProblem(key problemKey, problem string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.problems == nil {
		t.problems = map[problemKey]string{}
	}
	t.problems[key] = problem
}

func (o *leadership) storesOf(segments []model.Segment) map[model.ExtentID][]model.NodeID {
	stores := map[model.ExtentID][]model.NodeID{}
	for _, s := range segments {
		if !s.Archived {
			stores[s.ID] = o.state.StoresOf(s.ID)
		}
	}
	return stores
}

// rewriteAfter is also the most log time that a segment spans, by which its events outlive the retention.
func (o *leadership) rewriteAfter() time.Duration {
	return min(cmp.Or(o.RewriteAfter, defaultRewriteAfter), max(o.retention()/10, time.Second))
}

func (o *leadership) nextRewrite(ctx context.Context, r *control.TaskRequest) (control.Task, error) {
	o.upkeepTasks.drafting.Lock()
	defer o.upkeepTasks.drafting.Unlock()
	if err := o.abandonDrafts(ctx, r.Node, false); err != nil {
		return control.Task{}, err
	}
	cut := upkeep.NewCut(o.state.Summary(), o.rewriteAfter(), r.FrameBytes)
	for limit, more := 1, true; more; limit = maxOrderPage { // mostly the first record is not due
		_, records, err := o.order.read(ctx, cut.Segment.Last, limit)
		if err != nil {
			// The order records of an orphan's events may be gone as well.
			orphan, _ := o.upkeepTasks.orphans.Find(o.state, cut.Segment.Last)
			if orphan == nil {
				return control.Task{}, err
			}
			cut.AddOrphan(orphan)
		}
		more = cut.Add(records)
	}
	if cut.Segment.Last == cut.Segment.After {
		return control.Task{}, nil
	}
	return o.beginDraft(ctx, state.Draft{Segment: cut.Segment, Writer: r.Node})
}

// abandonDrafts gives up what a store has left unwritten, and what keeps full stores from rewriting.
func (o *leadership) abandonDrafts(ctx context.Context, writer model.NodeID, replacing bool) error {
	summary := o.state.Summary()
	for _, id := range append(upkeep.Unwritten(summary.Drafts, writer, replacing), upkeep.InTheWay(summary)...) {
		if _, err := o.commit(ctx, &state.Command{Segment: &state.SegmentChange{Abandon: id}}); err != nil {
			return err
		}
	}
	return nil
}

func (o *leadership) beginDraft(ctx context.Context, d state.Draft) (control.Task, error) {
	d.Stores = o.stores().NewSegment(d.Writer)
	if !slices.Contains(d.Stores, d.Writer) || upkeep.TooEarly(o.state.Summary(), &d) {
		return control.Task{}, nil
	}
	// The store may hang up meanwhile, and the next draft must still be chosen with this one in view.
	result, err := o.commit(o.ctx, &state.Command{Segment: &state.SegmentChange{Begin: &d}})
	if err != nil {
		return control.Task{}, err
	}
	return control.Task{Write: &result.Segment}, ctx.Err()
}

func (o *leadership) skipLost(ctx context.Context, _ *control.None) (*control.None, error) {
	failing := false
	o.upkeepTasks.mu.Lock()
	for key, problem := range o.upkeepTasks.problems {
		failing = failing || (key.work == rewriting && problem != "")
	}
	o.upkeepTasks.mu.Unlock()
	if !failing {
		return nil, fmt.Errorf("%w: no store reports that it cannot rewrite the log", control.ErrUnsafe)
	}
	_, err := o.commit(ctx, &state.Command{Segment: &state.SegmentChange{SkipLost: true}})
	return &control.None{}, err
}

func (o *leadership) nextArchiving(ctx context.Context, r *control.TaskRequest) (control.Task, error) {
	if r.Archive != 0 && r.Archive != o.state.Summary().Archive {
		if _, err := o.commit(ctx, &state.Command{Segment: &state.SegmentChange{Archive: r.Archive}}); err != nil {
			return control.Task{}, err
		}
	}
	o.upkeepTasks.mu.Lock()
	defer o.upkeepTasks.mu.Unlock()
	task := o.upkeepTasks.archiving.Next(o.state, r, o.rewriteAfter(), time.Now())
	if task.Upload != nil && o.archiveReaders().Held {
		task.Upload = nil
	}
	return task, nil
}

func (o *leadership) finishTask(ctx context.Context, outcome *control.Outcome) (*control.None, error) {
	if outcome.Written != nil || outcome.Uploaded != nil {
		change := &state.SegmentChange{Written: outcome.Written, Uploaded: outcome.Uploaded, Archive: outcome.Archive}
		_, err := o.commit(ctx, &state.Command{Segment: change})
		return &control.None{}, err
	}
	o.upkeepTasks.mu.Lock()
	defer o.upkeepTasks.mu.Unlock()
	o.upkeepTasks.erasure.Searched(outcome.Redactions, outcome.Searched)
	o.upkeepTasks.archiving.Swept(outcome.Swept)
	return &control.None{}, nil
}

func (o *leadership) windowStatus(summary *state.Summary) (status control.WindowStatus) {
	o.state.EachSegment(0, func(s *model.Segment) bool {
		status.Segments, status.Events, status.Bytes = status.Segments+1, status.Events+int64(s.Events), status.Bytes+int64(s.Size)
		if s.Archived {
			status.Archived, status.ArchivedBytes = status.Archived+1, status.ArchivedBytes+int64(s.Size)
		}
		return true
	})
	switch _, records, chunk, _ := o.state.Order(max(summary.Bounds.Rewritten, summary.Bounds.Trimmed), 1); {
	case chunk != nil:
		status.Waiting = summary.Now - chunk.Time
	case len(records) > 0:
		status.Waiting = max(summary.Now-records[0].Time, 0)
	}
	o.upkeepTasks.mu.Lock()
	defer o.upkeepTasks.mu.Unlock()
	for key, problem := range o.upkeepTasks.problems {
		if n, member := summary.View.Node(key.node); member && !n.Down && problem != "" {
			status.Problems = append(status.Problems, fmt.Sprintf("%s cannot %s: %s", n.Addr, key.work, problem))
		}
	}
	if warning := o.archive.Load().Warning; warning != "" && len(status.Problems) == 0 {
		status.Problems = []string{warning}
	}
	slices.Sort(status.Problems)
	status.Unerasable = o.upkeepTasks.erasure.Obstacle(&o.upkeepTasks.archiving)
	status.Erasing = o.upkeepTasks.erasure.Waiting()
	return status
}
