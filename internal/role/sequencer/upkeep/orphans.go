package upkeep

import (
	"context"
	"slices"
	"sync"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Orphans are segment files from before a jump that the state does not name, and that hold some of its
// events in a newer form than it knows of. After a restore they may be the only copies. No seq is used twice,
// so any file of this cluster has the right event for a seq. An orphan is read in place of the
// older form until its events are in a new segment. From then on it is spared or deleted like any other file.
//
// The zero value is a new leader's. It is safe for concurrent use.
type Orphans struct {
	mu     sync.RWMutex
	offers map[model.NodeID][]model.Segment // the archive's are at 0
	spared map[model.NodeID][]control.OrphanFile
	kept   map[model.NodeID][]model.ExtentID // all of either kind, in rising order
	clean  map[heldFile]uint64               // how many redactions each is known to be free of

	rewrote bool                      // an erasure has written some of the archive's again since its offer
	standby []model.Segment           // the archive's runs that are not read yet
	listed  map[model.ExtentID]uint32 // the sizes of the archive's objects
}

// Offer replaces what a store or the archive has, and returns the files that it must keep, in rising order.
func (o *Orphans) Offer(s State, offered *control.Orphans) (keep []model.ExtentID) {
	summary := s.Summary()
	bounds := summary.Bounds
	o.mu.Lock()
	defer o.mu.Unlock()
	if offered.Store == 0 {
		o.listed, o.standby, o.rewrote = offered.Listing.Sizes, nil, false
	}
	var wanted []model.Segment
	for _, run := range offered.Runs {
		run.Last, run.Archived = bounds.BeforeJumps(min(run.Last, bounds.Head)), offered.Store == 0
		switch {
		case !isBeforeAJump(&bounds, run.ID) || !needed(s, &bounds, &run) || run.Archived && o.isSpare(s, &run):
			continue
		case run.Archived && !slices.ContainsFunc(o.offers[0], func(read model.Segment) bool { return read.ID == run.ID && read.After == run.After }):
			o.standby = append(o.standby, run)
		default:
			wanted = append(wanted, run)
		}
		keep = append(keep, run.ID)
	}
	slices.Sort(keep)
	stay, spared := judge(summary, offered, keep)
	keep = append(keep, stay...)
	slices.Sort(keep)
	if o.offers == nil {
		o.offers, o.spared = map[model.NodeID][]model.Segment{}, map[model.NodeID][]control.OrphanFile{}
		o.kept = map[model.NodeID][]model.ExtentID{}
	}
	keep = slices.Compact(keep)
	o.kept[offered.Store] = keep
	o.offers[offered.Store], o.spared[offered.Store] = wanted, spared
	if len(wanted) == 0 {
		delete(o.offers, offered.Store)
	}
	return keep
}

// isBeforeAJump is false for an id that this state has issued since its last, as a jump raises the ids too.
func isBeforeAJump(bounds *control.Bounds, id model.ExtentID) bool {
	return slices.ContainsFunc(bounds.Jumps, func(j model.Jump) bool { return id <= model.ExtentID(j.Next) })
}

// needed reports whether the window has some of a run's events only in an older form.
func needed(s State, bounds *control.Bounds, run *model.Segment) bool {
	return run.Last > max(run.After, bounds.Trimmed) && (run.Last > bounds.Rewritten || olderSegment(s, run, nil) != nil)
}

// olderSegment returns the first segment that overlaps a run, is older, and is not being replaced.
func olderSegment(s State, run *model.Segment, drafts []state.Draft) *model.Segment {
	for segment := range s.SegmentsAbove(run.After) {
		if segment.After >= run.Last {
			break
		}
		if segment.ID < run.ID && !replacing(drafts, segment.ID) {
			return new(segment)
		}
	}
	return nil
}

func replacing(drafts []state.Draft, id model.ExtentID) bool {
	return slices.ContainsFunc(drafts, func(d state.Draft) bool { return d.Replaces == id })
}

// Find returns the orphan from which to read the first event above after, if there is one, and its stores.
func (o *Orphans) Find(s State, after model.Seq) (best *model.Segment, stores []model.NodeID) {
	o.mu.RLock()
	defer o.mu.RUnlock()
	if len(o.offers) == 0 {
		return nil, nil
	}
	summary := s.Summary()
	after = summary.Bounds.PastJumps(after)
	own := segmentAfter(s, after).ID
	for holder, runs := range o.offers {
		if n, member := summary.View.Node(holder); holder != 0 && (!member || n.Down) {
			continue
		}
		for _, run := range runs {
			switch {
			case run.After > after || run.Last <= after || run.ID <= own:
			case best == nil || isBetter(&run, best):
				best, stores = &run, nil
				if holder != 0 {
					stores = []model.NodeID{holder}
				}
			case run.ID == best.ID && run.Size == best.Size && holder != 0: // a store that was down may have another file under a reissued id
				stores = append(stores, holder)
			}
		}
	}
	return best, stores
}

// isBetter puts the stores' newest first, and then the archive's oldest: an erasure that was this relay's has left no older one.
func isBetter(run, other *model.Segment) bool {
	if run.Archived != other.Archived {
		return other.Archived
	}
	return run.Archived && run.ID < other.ID || !run.Archived && run.ID > other.ID
}

// Outdated returns a segment that must be written again from an orphan, or nil.
func (o *Orphans) Outdated(s State) *model.Segment {
	o.mu.RLock()
	defer o.mu.RUnlock()
	drafts := s.Summary().Drafts
	if len(drafts) >= 2*MaxDrafts {
		return nil
	}
	for _, runs := range o.offers {
		for i := range runs {
			if older := olderSegment(s, &runs[i], drafts); older != nil {
				return older
			}
		}
	}
	return nil
}

// OfferOrphans answers control.OfferOrphans.
func (l *Leader) OfferOrphans(_ context.Context, offered *control.Orphans) (*[]model.ExtentID, error) {
	if offered.Store == 0 {
		keep, err := l.offerListing(offered)
		return &keep, err
	}
	defer l.reviewStandby()
	return new(l.withoutBequeathed(offered.Store, l.orphans.Offer(l.State, offered))), nil
}

// cover reports whether orphans have every event of a segment that is in the window.
func (o *Orphans) cover(s State, segment *model.Segment) bool {
	for after := max(segment.After, s.Summary().Bounds.Trimmed); after < segment.Last; {
		orphan, _ := o.Find(s, after)
		if orphan == nil {
			return false
		}
		after = orphan.Last
	}
	return true
}

// readOrphan returns nil unless the first event above after is to be read from an orphan.
func (l *Leader) readOrphan(after model.Seq) *control.OrderReply {
	orphan, stores := l.orphans.Find(l.State, after)
	if orphan == nil {
		return l.readUntilOrphan(after)
	}
	bounds := l.State.Summary().Bounds
	if after < bounds.Trimmed {
		return nil
	}
	bounds.Redactions.Erased = 0 // it may have been written by a state that knew of none
	return &control.OrderReply{Bounds: bounds, Segment: orphan, Stores: map[model.ExtentID][]model.NodeID{orphan.ID: stores}}
}

// readUntilOrphan ends a segment where an orphan takes over. Its file may be gone, and only what no orphan has is then lost.
func (l *Leader) readUntilOrphan(after model.Seq) *control.OrderReply {
	next := l.orphans.nextStart(after)
	if next == control.NoEnd {
		return nil
	}
	bounds, segments := l.State.Segments(after, 1)
	if after < bounds.Trimmed || len(segments) == 0 || next >= segments[0].Last || next <= bounds.PastJumps(after) {
		return nil
	}
	s := segments[0]
	s.Last, s.FileLast = next, s.Last
	return &control.OrderReply{Bounds: bounds, Segment: &s, Stores: l.storesOf(s)}
}

// nextStart is the After of the first run that begins later than after, or control.NoEnd.
func (o *Orphans) nextStart(after model.Seq) model.Seq {
	o.mu.RLock()
	defer o.mu.RUnlock()
	next := control.NoEnd
	for _, runs := range o.offers {
		for _, run := range runs {
			if run.After > after {
				next = min(next, run.After)
			}
		}
	}
	return next
}
