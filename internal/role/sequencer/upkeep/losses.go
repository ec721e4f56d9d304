package upkeep

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// recentLoss is longer than a store pauses between two tries, and takes for one.
const recentLoss = 45 * time.Second

// losses follows the first runs of lost events that keep segments from being written.
// A store skips only what it finds lost again. The zero value is a new leader's.
type losses struct {
	inExtents, inSegment loss
	unreadable           map[model.ExtentID]failing
}

// givenUpAfter is what has been given up of the file that holds the first event above after. A segment that was written since is not covered.
func givenUpAfter(s State, after model.Seq) model.SeqRange {
	segment := segmentAfter(s, after)
	switch givenUp := s.Summary().GivenUp; {
	case segment.Gone == model.Forgone:
		return model.SeqRange{After: segment.After, Last: segment.Last}
	case segment.GivenUp.Last > 0:
		return segment.GivenUp
	case givenUp.Last > 0 && (segment.ID == 0 || segment.SkipsLost):
		return givenUp
	}
	return model.SeqRange{}
}

// loss is as a store last found it.
type loss struct {
	model.SeqRange
	segment model.ExtentID // 0 for events in extents
	last    time.Time      // when it was reported
	listed  bool
}

func (l *losses) note(s State, r *control.TaskRequest, work string, now time.Time) {
	known, found := &l.inExtents, loss{SeqRange: r.Lost, last: now, listed: r.Listed}
	if work != rewriting {
		known, found.segment = &l.inSegment, segmentAfter(s, r.Lost.After).ID
	}
	if l.stands(s, &found, now) && (found.After <= known.After || !l.stands(s, known, now)) {
		*known = found
	}
}

// stands is false once the events have been given up, written or trimmed.
func (l *losses) stands(s State, lost *loss, now time.Time) bool {
	return lost.Last > 0 && !givenUpAfter(s, lost.After).Includes(lost.SeqRange) && lost.After >= s.Summary().Bounds.Trimmed &&
		lost.segment == segmentAfter(s, lost.After).ID && (lost.segment == 0 || now.Sub(lost.last) < recentLoss)
}

// stoppedAt is the loss that the operator is asked about. Rewriting comes first, since the feed depends on it. A store finds
// only where a run ends, so this goes back to where it begins: it must not matter which worker has met it first. It needs mu.
func (l *Leader) stoppedAt() loss {
	var inSegment loss
	if l.losses.stands(l.State, &l.losses.inSegment, l.Now()) {
		inSegment = l.losses.inSegment
	}
	lost := inSegment
	if l.losses.stands(l.State, &l.losses.inExtents, l.Now()) {
		lost = l.losses.inExtents
		// The run may begin in an earlier draft, whose writer has yet to say.
		isEarlier := func(d state.Draft) bool { return d.Replaces == 0 && d.Size == 0 && d.Last <= lost.After }
		if slices.ContainsFunc(l.State.Summary().Drafts, isEarlier) {
			return inSegment
		}
	}
	for trimmed := l.State.Summary().Bounds.Trimmed; lost.After > trimmed; {
		before := segmentAfter(l.State, lost.After-1)
		switch {
		case before.Last != lost.After || before.Archived: // what the archive lacks is a shortfall
			return lost
		case inSegment.After < lost.After && lost.After <= inSegment.Last:
			lost.After, lost.listed = max(before.After, inSegment.After), lost.listed || inSegment.listed
		case l.isNowhere(&before):
			lost.After = max(before.After, trimmed)
		default:
			return lost
		}
	}
	return lost
}

// isNowhere reports that no store, object or orphan has any of a segment that is not archived.
func (l *Leader) isNowhere(s *model.Segment) bool {
	e, _ := l.State.Extent(s.ID)
	orphan, _ := l.orphans.Find(l.State, s.After)
	return len(e.Holders()) == 0 && l.archiveLacks(s.ID) && orphan == nil && l.orphans.nextStart(s.After) >= s.Last
}

func (l *Leader) archiveLacks(id model.ExtentID) bool {
	return l.State.Summary().Archive == 0 || l.orphans.unlisted(id)
}

// segmentAfter is the segment that holds the first event above after, or the zero value.
func segmentAfter(s State, after model.Seq) model.Segment {
	for segment := range s.SegmentsAbove(after) {
		return segment
	}
	return model.Segment{}
}

// maySkipDamage reports whether room runs out behind a draft of new events, and a read reaches every copy of them.
// That cannot be known while any store is away, even one that is written off, or has a copy that is not placed on it.
func (l *Leader) maySkipDamage(d *state.Draft, stores plan.Stores) bool {
	if d.Replaces != 0 || !l.hurry.Load() || !l.plans.settled(stores.View, l.hasFiles) {
		return false
	}
	waiting, _ := l.State.Unsettled()
	return stores.RunOut(waiting, l.State.Summary().Now-d.FirstTime) && !slices.ContainsFunc(stores.View.Nodes, func(n model.Node) bool {
		return l.hasFiles(n) && (n.Down || l.plans.hasUnplaced(n.ID, waiting))
	})
}

// unheld adds to some ids a segment that neither a store nor the archive has turned out to have, as after a restore.
func (l *Leader) unheld(ids map[model.ExtentID]bool) map[model.ExtentID]bool {
	for e := range l.State.Catalog().PlacedOn(0) {
		if !l.archiveLacks(e.ID) {
			continue
		}
		if _, err := l.FilesKnown(context.Background(), nil); err == nil {
			ids[e.ID] = true
		}
		break
	}
	return ids
}

// unwhole returns the first segment that is among the damaged ids, or whole only on stores that are written off, and is not being written
// again. Trying that saves what can be had of it, or shows the operator what to give up, so that its stores can be well again, or removed.
func unwhole(s State, ids map[model.ExtentID]bool) *model.Segment {
	summary := s.Summary()
	// One that was given up is written again even if its file is back, since the mark must not wait for another loss.
	for segment := range s.SegmentsAbove(summary.GivenUp.After) {
		if segment.After >= summary.GivenUp.Last {
			break
		} else if segment.SkipsLost && !replacing(summary.Drafts, segment.ID) {
			return &segment
		}
	}
	mayReturn := func(id model.NodeID) bool {
		n, _ := summary.View.Node(id)
		return !n.WrittenOff
	}
	for _, n := range summary.View.Nodes {
		if !n.WrittenOff {
			continue
		}
		for e := range s.Catalog().PlacedOn(n.ID) {
			if !slices.ContainsFunc(e.Whole, mayReturn) {
				ids[e.ID] = true
			}
		}
	}
	if len(ids) == 0 {
		return nil
	}
	for segment := range s.SegmentsAbove(0) {
		if ids[segment.ID] && !replacing(summary.Drafts, segment.ID) {
			return &segment
		}
	}
	return nil
}

// RewritingWarning is "" unless a loss stops rewriting, or another failure does while the stores run short.
func (l *Leader) RewritingWarning() string {
	view := l.State.Summary().View
	short := l.storesRunShort(view)
	l.mu.Lock()
	defer l.mu.Unlock()
	fails := slices.ContainsFunc(view.Nodes, func(n model.Node) bool { return !n.Down && l.problems[problemKey{n.ID, rewriting}].Problem != "" })
	switch {
	case fails && short:
		return "the feed slows or stands, because events cannot be rewritten and the stores are filling up: see driftwood cluster status"
	case l.losses.stands(l.State, &l.losses.inExtents, l.Now()):
		return "rewriting has stopped at events that are lost or unreadable, so the stores fill and the feed will stand: see driftwood cluster status"
	}
	return ""
}
