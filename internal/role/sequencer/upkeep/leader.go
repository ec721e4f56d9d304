// Package upkeep is the leader's care of the retention window: where copies go, which events become a
// segment, what is archived or expires, and how redacted events are erased. It does no I/O and reads no clock.
package upkeep

import (
	"cmp"
	"context"
	"errors"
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
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Leader does that for one term: it places extents, hands tasks to the stores and frees
// room. The drafts are in the state, and the rest is found again by each leader. It has no clock
// or goroutine of its own, so that a simulation can run it. It is safe for concurrent use.
type Leader struct {
	Self  model.NodeID
	State *state.Machine
	// Commit returns once a command is applied, or the term is over.
	Commit func(*state.Command) (*state.Result, error)
	// Conclude is Commit for a finding, with the checks that one needs.
	Conclude  func(*model.Finding) error
	Stores    func() plan.Stores
	Vitals    func(model.NodeID) control.Vitals
	Retention func() time.Duration
	Now       func() time.Time
	// ReadChunk reads order records that a leader before Version3 moved to the stores.
	ReadChunk    func(context.Context, model.Location) ([]model.OrderRecord, error)
	Records      Records
	RewriteAfter time.Duration // 0 for the default
	Log          *slog.Logger

	writers       plan.Writers
	plans         StorePlans
	copies        plan.CopyWatch
	orphans       Orphans
	unmoved       atomic.Pointer[error]      // why parked commits hold up an erasure
	unknownCopied atomic.Pointer[model.View] // the last in which no unknown file was short of copies
	hurry         atomic.Bool
	nextForRoom   atomic.Int64             // the log time before which nothing more expires early
	nextRenewal   atomic.Int64             // the log time before which the unknown files are not looked at again
	oldest        atomic.Int64             // the log time of the oldest event
	expired       atomic.Pointer[logPoint] // after the last event that is older than the retention
	firstOffer    sync.Once

	writing   sync.Mutex                   // held while the leader has an extent open
	goneSince map[model.ExtentID]time.Time // guarded by writing
	written   map[model.ExtentID]bool      // by this leader; also guarded by writing
	drafting  sync.Mutex                   // held from the choice of a draft to its commit
	carrying  Carrying                     // guarded by drafting, as is the rota
	rota      rota

	mu        sync.Mutex // taken after writing or drafting, and before that of the orphans
	erasure   Erasure
	archiving Archiving
	problems  map[problemKey]control.TaskRequest // the last ones
	short     *shortfall                         // nil if it is to be found again
	losses    losses

	missedKept missedKept // also guarded by mu
}

const rewriting, erasing, archiving = "rewrite", "erase", "archive"

type problemKey struct {
	node model.NodeID
	work string
}

// admit notes why a store's last task failed, and reports whether it may have another.
func (l *Leader) admit(r *control.TaskRequest, work string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.problems == nil {
		l.problems = map[problemKey]control.TaskRequest{}
	}
	l.problems[problemKey{r.Node, work}] = *r
	l.losses.note(l.State, r, work, l.Now())
	_, member := l.State.Summary().View.Node(r.Node)
	return member
}

func (l *Leader) storesOf(segments ...model.Segment) map[model.ExtentID][]model.NodeID {
	stores := map[model.ExtentID][]model.NodeID{}
	for _, s := range segments {
		if !s.Archived {
			stores[s.ID] = l.State.StoresOf(s.ID)
		}
	}
	return stores
}

// FinishTask answers control.FinishTask.
func (l *Leader) FinishTask(_ context.Context, outcome *control.Outcome) (*control.None, error) {
	change := &state.SegmentChange{Written: outcome.Written, Uploaded: outcome.Uploaded, Archive: outcome.Archive, Abandon: outcome.Abandoned}
	switch {
	case outcome.Uploaded != nil:
		l.noteUploaded(outcome.Uploaded)
		if !outcome.Unsettled {
			change.Store = outcome.Node
		}
	case outcome.Settled != nil:
		change = &state.SegmentChange{Settled: []model.Segment{outcome.Settled.Name()}, Store: outcome.Node}
	case outcome.Written == nil && outcome.Abandoned == 0:
		return &control.None{}, l.finishSearch(outcome)
	}
	_, err := l.Commit(&state.Command{Segment: change})
	return &control.None{}, err
}

func (l *Leader) noteUploaded(s *model.Segment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.archiving.uploaded(s, l.State.Summary().View)
	l.orphans.noteArchived(s)
	l.archiving.superseded = l.archiving.superseded || s.Last <= l.erasure.target.Through
	if model.IsKeptObject(s.Last) {
		l.archiving.keptAt = l.Now()
	}
}

// KeptFilesMove reports whether the bucket has taken one of late.
func (l *Leader) KeptFilesMove() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Now().Sub(l.archiving.keptAt) < time.Minute
}

// finishSearch takes the outcome of a search or a sweep.
func (l *Leader) finishSearch(outcome *control.Outcome) error {
	sweep, summary := outcome.Swept, l.State.Summary()
	if sweep != nil && len(sweep.Plugged) > 0 {
		if _, err := l.Commit(&state.Command{Segment: &state.SegmentChange{Settled: sweep.Plugged}}); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.erasure.Searched(outcome.Redactions, outcome.Searched)
	l.erasure.Consulted(l.State, outcome.Redactions, outcome.Sightings)
	if sweep != nil {
		sweep.Unfinished = sweep.Unfinished || sweep.Through == control.NoEnd && l.orphans.unsettled(summary, l.erasure.due(summary))
		sweep.Kept = cmp.Or(contestWarning(summary), sweep.Kept)
		if l.shortfall().behind[outcome.Node] {
			sweep.Kept = l.shortfall().warning()
		}
		if own := l.archiving.listings[outcome.Node]; l.erasure.sweepAfter != nil && own != nil {
			sweep.Unfinished = sweep.Unfinished || own.keepsRedacted
			if short := l.shortfall(); len(short.segments) > 0 { // a listing that lacks those may lack the old objects too
				sweep.Kept = cmp.Or(sweep.Kept, short.warning())
			}
		}
	}
	l.archiving.Swept(sweep)
	l.archiving.Gone(outcome.Gone)
	return nil
}

// Status describes the window.
func (l *Leader) Status() (status control.WindowStatus) {
	summary, warning := l.State.Summary(), l.ArchiveStatus().Warning
	sums := l.State.SumSegments()
	status.Segments, status.Events, status.Bytes, status.Archived, status.ArchivedBytes = sums.Segments, sums.Events, sums.Bytes, sums.Archived, sums.ArchivedBytes
	switch _, records, chunk, _ := l.State.Order(summary.Bounds.Spent(), 1); {
	case chunk != nil:
		status.Waiting = summary.Now - chunk.Time
	case len(records) > 0:
		status.Waiting = max(summary.Now-records[0].Time, 0)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, r := range l.problems {
		givenUp := r.Lost.Last > 0 && (givenUpAfter(l.State, r.Lost.After).Includes(r.Lost) || key.work == rewriting && r.Lost.Last <= summary.Bounds.Spent())
		if n, member := summary.View.Node(key.node); member && !n.Down && r.Problem != "" && !givenUp {
			status.Problems = append(status.Problems, fmt.Sprintf("%s cannot %s: %s", n.Addr, key.work, r.Problem))
		}
	}
	short := l.shortfall()
	for _, s := range short.segments {
		status.Missing, status.MissingEvents = status.Missing+1, status.MissingEvents+int64(s.Events)
	}
	if warning != "" && len(status.Problems) == 0 {
		status.Problems = []string{warning}
	} else {
		warnings := []string{l.archiving.kept, short.warning(), contestWarning(summary), wordWarning(summary)}
		status.Problems = append(status.Problems, model.Without(warnings, "")...)
	}
	status.Problems = append(status.Problems, l.orphans.Unread(summary)...)
	status.Unknown, status.Replaced = l.orphans.Count(summary)
	for _, store := range summary.Awaited {
		status.Problems = append(status.Problems, "the store "+store.Addr+" has yet to return since the restore: "+store.Advice())
	}
	status.Problems = append(status.Problems, l.plans.writeProblems(summary.View)...)
	if damage := l.plans.damageProblem(l.State); damage != "" {
		status.Problems = append(status.Problems, damage)
	}
	if err := l.unmoved.Load(); err != nil && *err != nil {
		status.Problems = append(status.Problems, (*err).Error())
	}
	status.Problems = append(status.Problems, l.missedKept.problems(l.Now())...)
	slices.Sort(status.Problems)
	status.Problems, status.Lost = slices.Compact(status.Problems), l.lostFiles().Loss
	status.Surveying = !l.hasSurveyed()
	if l.erasure.sweepAfter != nil && l.erasure.waiting != "" { // it has done all else
		status.Unerasable = l.archiving.kept
	} else if contest := contestWarning(summary); contest != "" && (summary.AwaitsWord() || l.erasure.hasOnlyArchivedLeft(l.State)) {
		status.Unerasable = contest
	}
	status.Unerasable = cmp.Or(wordWarning(summary), status.Unerasable)
	status.Erasing = cmp.Or(wordWarning(summary), l.erasure.waiting, l.unerasedEdge(l.erasure.target.Made))
	var outstanding string
	status.Revocable, outstanding = revocable(l.State, &l.orphans)
	if status.Revocable > 0 && summary.Bounds.Redactions.Erased == summary.Bounds.Redactions.Made {
		status.Erasing, status.Unerasable = outstanding, outstanding
	}
	return status
}

// FilesKnown answers control.FilesKnown.
func (l *Leader) FilesKnown(context.Context, *control.None) (*control.None, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.unheard(l.State.Summary()); err != nil {
		return nil, err
	}
	if unread := l.orphans.Unread(l.State.Summary()); len(unread) > 0 {
		return nil, errors.New(unread[0])
	}
	if !l.hasSurveyed() {
		return nil, errors.New("some events cannot be read, and the stores or the archive have yet to say what they hold")
	}
	return &control.None{}, nil
}

// hasSurveyed reports that the members and the archive have said what they hold. It needs mu.
func (l *Leader) hasSurveyed() bool {
	return l.plans.settled(l.State.Summary().View, l.awaited) && l.archiving.listed(l.State)
}

const maxOrderPage = 4096

// ReadOrder answers control.ReadOrder, without waiting for new events.
func (l *Leader) ReadOrder(ctx context.Context, r *control.OrderRequest) (*control.OrderReply, error) {
	bounds, records, err := l.order(ctx, r.After, min(cmp.Or(max(r.Limit, 0), maxOrderPage), maxOrderPage))
	before := r.After // only a record shows a jump of Version1
	if len(records) > 0 {
		before = max(before, records[0].First-1)
	}
	if reply := l.readOrphan(before); reply != nil {
		return reply, nil
	}
	reply := &control.OrderReply{Bounds: bounds, Records: records, Stores: map[model.ExtentID][]model.NodeID{}}
	if err == nil && r.After >= bounds.Trimmed && r.After < bounds.Rewritten {
		var segments []model.Segment
		reply.Bounds, segments = l.State.Segments(r.After, 1)
		if r.After >= reply.Bounds.Trimmed {
			reply.Segment, reply.Stores = &segments[0], l.storesOf(segments...)
		}
	}
	for i := range records {
		if id := records[i].Location.Extent; id != 0 && reply.Stores[id] == nil {
			reply.Stores[id] = l.State.StoresOf(id)
		}
	}
	return reply, err
}

func (l *Leader) order(ctx context.Context, after model.Seq, limit int) (control.Bounds, []model.OrderRecord, error) {
	bounds, records, chunk, err := l.State.Order(after, limit)
	if chunk != nil {
		records, err = l.ReadChunk(ctx, chunk.Location)
		records = storage.RecordsAfter(records, after, limit)
	}
	if now := l.State.Summary().Bounds; err != nil && after < now.Rewritten { // the chunk has just been released
		return now, nil, nil
	}
	return bounds, records, err
}
