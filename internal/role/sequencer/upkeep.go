package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/upkeep"
)

const defaultRewriteAfter = 30 * time.Second

// Upkeep is one leader's care of the window: it places extents, hands tasks to the stores and frees
// room. The drafts are in the state, and the rest is found again by each leader. It has no clock
// or goroutine of its own, so that a simulation can run it. It is safe for concurrent use.
type Upkeep struct {
	State *state.Machine
	// Commit returns once a command is applied, or the term is over.
	Commit func(*state.Command) (*state.Result, error)
	// Conclude is Commit for a finding, with the checks that one needs.
	Conclude  func(*model.Finding) error
	Stores    func() plan.Stores
	Readers   func() model.ArchiveStatus
	Vitals    func(model.NodeID) control.Vitals
	Retention func() time.Duration
	Now       func() time.Time
	// ReadChunk reads order records that a leader before Version3 moved to the stores.
	ReadChunk    func(context.Context, model.Location) ([]model.OrderRecord, error)
	RewriteAfter time.Duration // 0 for the default
	Log          *slog.Logger

	writers plan.Writers
	plans   StorePlans
	copies  plan.CopyWatch
	orphans upkeep.Orphans
	hurry   atomic.Bool
	oldest  atomic.Int64             // the log time of the oldest event
	expired atomic.Pointer[logPoint] // after the last event that is older than the retention

	drafting sync.Mutex // held from the choice of a draft to its commit

	mu         sync.Mutex
	erasure    upkeep.Erasure
	archiving  upkeep.Archiving
	problems   map[problemKey]string
	lost, skip model.SeqRange // as a store last found it, and as an operator gave it up
}

const rewriting, archiving = "rewrite", "archive"

type problemKey struct {
	node model.NodeID
	work string
}

func newUpkeep(o *leadership) *Upkeep {
	return &Upkeep{
		Vitals: o.contacts.Vitals,
		State:  o.state, Commit: func(c *state.Command) (*state.Result, error) { return o.commit(o.ctx, c) },
		Conclude: func(f *model.Finding) error { _, err := o.conclude(o.ctx, f); return err },
		Stores:   o.stores, Readers: o.archiveReaders, Retention: o.retention, Now: time.Now, ReadChunk: o.chunkReader(), RewriteAfter: o.RewriteAfter, Log: o.Log,
	}
}

// ofUpkeep answers a call with a method of the leader's Upkeep.
func ofUpkeep[Q, A any](method func(*Upkeep, context.Context, *Q) (*A, error)) func(*leadership, context.Context, *Q) (*A, error) {
	return func(o *leadership, ctx context.Context, request *Q) (*A, error) {
		return method(o.upkeep, ctx, request)
	}
}

func (s *Service) handleTaskCalls() {
	serve(s, control.OpenExtent, ofUpkeep((*Upkeep).OpenExtent))
	// The store deletes what the plan leaves out, so a deposed leader must not answer.
	serve(s, control.PlanStore, current(ofUpkeep((*Upkeep).PlanStore)))
	serve(s, control.NextRewrite, ofUpkeep((*Upkeep).NextRewrite))
	serve(s, control.NextErasure, ofUpkeep((*Upkeep).NextErasure))
	serve(s, control.NextArchiving, ofUpkeep((*Upkeep).NextArchiving))
	serve(s, control.FinishTask, ofUpkeep((*Upkeep).FinishTask))
	serve(s, control.OfferOrphans, current(ofUpkeep((*Upkeep).OfferOrphans)))
	serve(s, control.Garbage, current(query(func(objects *[]model.Segment) ([]model.Segment, error) { return s.state.Garbage(*objects), nil })))
	serve(s, control.FilesKnown, ofUpkeep((*Upkeep).FilesKnown))
	serve(s, control.GiveUp, ofUpkeep((*Upkeep).giveUp))
	serve(s, control.Redact, (*leadership).redact)
	serve(s, control.ListRedactions, query(func(after *uint64) ([]model.Redaction, error) { return s.state.Redactions(*after) }))
}

// admit notes why a store's last task failed, and reports whether it may have another.
func (u *Upkeep) admit(r *control.TaskRequest, work string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.problems == nil {
		u.problems = map[problemKey]string{}
	}
	u.problems[problemKey{r.Node, work}] = r.Problem
	if first := u.stoppedAt(); r.Lost.Last > 0 && (first.Last == 0 || r.Lost.After <= first.After) {
		u.lost = r.Lost
	}
	_, member := u.State.Summary().View.Node(r.Node)
	return member
}

func (u *Upkeep) storesOf(segments ...model.Segment) map[model.ExtentID][]model.NodeID {
	stores := map[model.ExtentID][]model.NodeID{}
	for _, s := range segments {
		if !s.Archived {
			stores[s.ID] = u.State.StoresOf(s.ID)
		}
	}
	return stores
}

// rewriteAfter is also the most log time that a segment spans, by which its events outlive the retention.
func (u *Upkeep) rewriteAfter() time.Duration {
	return min(cmp.Or(u.RewriteAfter, defaultRewriteAfter), max(u.Retention()/10, time.Second))
}

// NextRewrite answers control.NextRewrite.
func (u *Upkeep) NextRewrite(ctx context.Context, r *control.TaskRequest) (*control.Task, error) {
	u.drafting.Lock()
	defer u.drafting.Unlock()
	if err := u.abandon(upkeep.Unwritten(u.State.Summary().Drafts, r.Node, false)...); err != nil || !u.admit(r, rewriting) {
		return &control.Task{}, err
	}
	cut := upkeep.NewCut(u.State.Summary(), u.rewriteAfter(), u.Stores().SegmentBytes(r.FrameBytes))
	cut.Hurry = u.hurry.Load()
	for limit, more := 1, true; more; limit = maxOrderPage { // mostly the first record is not due
		_, records, err := u.order(ctx, cut.Segment.Last, limit)
		if err != nil {
			// The order records of an orphan's events may be gone as well.
			orphan, _ := u.orphans.Find(u.State, cut.Segment.Last)
			if orphan == nil {
				return nil, err
			}
			cut.AddOrphan(orphan)
		}
		more = cut.Add(records)
	}
	if cut.Segment.Last == cut.Segment.After {
		return &control.Task{}, nil
	}
	return u.begin(state.Draft{Segment: cut.Segment, Writer: r.Node})
}

// NextErasure answers control.NextErasure.
func (u *Upkeep) NextErasure(_ context.Context, r *control.TaskRequest) (*control.Task, error) {
	u.drafting.Lock()
	defer u.drafting.Unlock()
	if err := u.abandon(upkeep.Unwritten(u.State.Summary().Drafts, r.Node, true)...); err != nil || !u.admit(r, "erase") {
		return &control.Task{}, err
	}
	if outdated := u.orphans.Outdated(u.State); outdated != nil {
		return u.begin(upkeep.Replacement(outdated, r.Node))
	}
	u.mu.Lock()
	replace, search := u.erasure.Next(u.State, r.Node, u.Now())
	target := u.erasure.Target()
	u.mu.Unlock()
	if replace == nil {
		return &control.Task{Search: search, Stores: u.storesOf(search...), Redactions: target}, nil
	}
	return u.begin(upkeep.Replacement(replace, r.Node))
}

func (u *Upkeep) abandon(drafts ...model.ExtentID) error {
	for _, id := range drafts {
		if _, err := u.Commit(&state.Command{Segment: &state.SegmentChange{Abandon: id}}); err != nil {
			return err
		}
	}
	return nil
}

func (u *Upkeep) begin(d state.Draft) (*control.Task, error) {
	stores := u.Stores()
	urgent := upkeep.Urgent(u.State.Summary(), &d, stores.Workspace)
	if d.Stores = stores.NewSegment(d.Writer, urgent); !slices.Contains(d.Stores, d.Writer) {
		return &control.Task{}, nil
	}
	result, err := u.Commit(&state.Command{Segment: &state.SegmentChange{Begin: &d}})
	if err != nil {
		return nil, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return &control.Task{Write: &result.Segment, Skip: u.skip, Urgent: urgent}, nil
}

// WatchErasure records when the bytes of redacted events have left every disk.
func (u *Upkeep) WatchErasure() error {
	u.mu.Lock()
	erased := u.erasure.Step(u.State, &u.archiving, u.plans.sent.Load())
	u.mu.Unlock()
	if erased == 0 || u.unerasedEdge(erased) != "" {
		return nil
	}
	_, err := u.Commit(&state.Command{Erased: erased})
	if err == nil {
		u.Log.Info("redacted events have left every store and the archive", "redactions", erased)
	}
	return err
}

// unerasedEdge says which edge may still have renderings of what the first so many redactions cover, or "".
func (u *Upkeep) unerasedEdge(redactions uint64) string {
	for _, n := range u.State.Summary().View.Nodes {
		// An edge of Version2 keeps none.
		if n.Roles.Has(model.Edge) && u.Vitals(n.ID).Version != model.Version2 && u.Vitals(n.ID).EdgeErased < redactions {
			return "waiting for the edge " + n.Addr + " to erase its renderings"
		}
	}
	return ""
}

// NextArchiving answers control.NextArchiving.
func (u *Upkeep) NextArchiving(_ context.Context, r *control.TaskRequest) (*control.Task, error) {
	if !u.admit(r, archiving) {
		return &control.Task{}, nil
	}
	if r.Archive != 0 && r.Archive != u.State.Summary().Archive {
		if _, err := u.Commit(&state.Command{Segment: &state.SegmentChange{Archive: r.Archive}}); err != nil {
			return nil, err
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	task := u.archiving.Next(u.State, r, u.rewriteAfter(), u.Now())
	if task.Upload != nil && u.Readers().Held {
		task.Upload = nil
	}
	if task.Upload != nil {
		task.Stores = u.storesOf(*task.Upload)
	}
	return &task, nil
}

// FinishTask answers control.FinishTask.
func (u *Upkeep) FinishTask(_ context.Context, outcome *control.Outcome) (*control.None, error) {
	if outcome.Written != nil || outcome.Uploaded != nil || outcome.Abandoned != 0 {
		change := &state.SegmentChange{Written: outcome.Written, Uploaded: outcome.Uploaded, Archive: outcome.Archive, Abandon: outcome.Abandoned}
		_, err := u.Commit(&state.Command{Segment: change})
		return &control.None{}, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.erasure.Searched(outcome.Redactions, outcome.Searched)
	u.archiving.Swept(outcome.Swept)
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
	o.upkeep.mu.Lock()
	defer o.upkeep.mu.Unlock()
	for key, problem := range o.upkeep.problems {
		if n, member := summary.View.Node(key.node); member && !n.Down && problem != "" {
			status.Problems = append(status.Problems, fmt.Sprintf("%s cannot %s: %s", n.Addr, key.work, problem))
		}
	}
	if warning := o.archive.Load().Warning; warning != "" && len(status.Problems) == 0 {
		status.Problems = []string{warning}
	}
	slices.Sort(status.Problems)
	status.Lost = o.upkeep.stoppedAt()
	status.Unerasable = o.upkeep.erasure.Obstacle(&o.upkeep.archiving)
	status.Erasing = cmp.Or(o.upkeep.erasure.Waiting(), o.upkeep.unerasedEdge(o.upkeep.erasure.Target().Made))
	return status
}
