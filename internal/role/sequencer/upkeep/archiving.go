package upkeep

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const (
	// Full sweeps bound the life of an object that arrived after its segment was replaced.
	// They are close together after an erasure or a loss, and the pause then doubles.
	firstSweepInterval, fullSweepInterval = time.Minute, time.Hour
	// splitSegments fit in one page of a listing, with room for objects that the state does not know.
	splitSegments = 960
	// sweeping is the lease on the sweep. No segment has this id.
	sweeping model.ExtentID = 0
)

// Archiving chooses uploads and sweeps. The zero value is a new leader's.
type Archiving struct {
	leases leases
	// Uploads go round from the last one handed out, so that one which cannot be done holds up no other.
	// Segments go first, and then kept files.
	handedOut [2]model.Seq
	gone      map[model.ExtentID]bool // these wait until a store has a copy again
	keptAt    time.Time               // when a kept file last arrived
	// A store that has made a request has ended the upload before it, of that kind of work.
	requests    uint64
	lastRequest map[problemKey]uint64
	listings    map[model.NodeID]*listing

	sweeps, lastFull uint64 // the numbers of the last sweep that began, and of the last full one that ended
	fullAfter        uint64 // a full sweep with a higher number is wanted
	keptReleased     uint64 // as the state had it when a sweep was last wanted for that
	sweptThrough     model.Seq
	sweptAt, fullAt  time.Time
	relistedAt       time.Time // when a reader last caused one
	fullPause        time.Duration
	hasListed        bool
	unfinished       bool   // the last full sweep kept orphans, or old versions
	kept             string // why it kept old versions
	superseded       bool   // an erasure has uploaded a segment since the last full sweep began, whose old object may fill a quota
	uploadNext       bool
}

// Next returns a store's task, which may be empty. Expired objects are swept once in a period. A store that is behind only lists.
func (a *Archiving) Next(s State, r *control.TaskRequest, behind bool, period time.Duration, now time.Time) (task control.Task) {
	summary := s.Summary()
	a.noteRequest(r.Node, archiving)
	a.leases.release(r.Node, summary.View, now)
	for id, c := range a.listings {
		n, _ := summary.View.Node(id)
		c.given = c.given && n.Roles.Has(model.Store) // a former store asks no more
	}
	own := a.listings[r.Node]
	if own == nil || own.run != r.Run {
		own = &listing{run: r.Run}
		a.listings[r.Node] = own
	}
	own.given, own.during = r.Archives, nil
	if r.Archive == 0 {
		return task
	}
	// They take turns, so that a bucket which refuses the one still gets the other.
	if behind || !a.uploadNext {
		task.Sweep = a.nextSweep(s, r.Node, behind, period, now)
	}
	a.uploadNext = task.Sweep != nil
	if a.uploadNext || behind {
		return task
	}
	for i, due := range []iter.Seq[model.Segment]{
		s.SegmentsOf(storage.OnStores, a.handedOut[0]), s.SegmentsOf(storage.OnStores, 0), s.KeptObjects(false, a.handedOut[1]), s.KeptObjects(false, 0),
	} {
		for segment := range due {
			// One with no copy is still tried, since the archive may have it from before a restore.
			e, _ := s.Extent(segment.ID)
			noCopy := !slices.ContainsFunc(e.Whole, summary.View.Serves)
			if (!noCopy || !a.gone[segment.ID]) && (noCopy || !couldRedactForRival(summary, &segment)) && a.leases.take(segment.ID, r.Node, now) {
				a.handedOut[i/2] = segment.Last
				task = (control.Task{Upload: new(segment), NoCopy: noCopy})
				if !own.compared {
					task.Newest = newestArchived(s)
				}
				return task
			}
		}
	}
	return task
}

func (a *Archiving) noteRequest(node model.NodeID, work string) {
	if a.lastRequest == nil {
		a.lastRequest, a.listings = map[problemKey]uint64{}, map[model.NodeID]*listing{}
	}
	a.requests++
	a.lastRequest[problemKey{node, work}] = a.requests
}

// mayBeUploading reports whether an upload that a store began before so many requests may be under way.
func (a *Archiving) mayBeUploading(node model.NodeID, requests uint64) bool {
	return min(a.lastRequest[problemKey{node, archiving}], a.lastRequest[problemKey{node, erasing}]) <= requests
}

func (a *Archiving) nextSweep(s State, node model.NodeID, behind bool, period time.Duration, now time.Time) *control.Sweep {
	if now.Sub(a.fullAt) > a.fullPause {
		a.fullAt, a.fullAfter, a.fullPause = now, a.sweeps, min(cmp.Or(2*a.fullPause, fullSweepInterval), fullSweepInterval)
	}
	own, sweep := a.listings[node], &control.Sweep{Number: a.sweeps + 1, Through: control.NoEnd, Expired: s.Summary().Bounds.Trimmed}
	suspects := slices.ContainsFunc(own.missing, func(was model.Segment) bool {
		now := s.Object(&was) // another store may have found it since
		return now.ID == was.ID && now.Gone == 0
	})
	switch trimmed := sweep.Expired; {
	case !own.compared || suspects && now.Sub(own.at) >= period:
	case behind, a.unfinished && now.Sub(a.sweptAt) < period:
		return nil
	case a.lastFull <= a.fullAfter, a.superseded && now.Sub(a.sweptAt) >= period:
	case trimmed <= a.sweptThrough || now.Sub(a.sweptAt) < period:
		return nil
	default:
		sweep.Through = trimmed
	}
	if !a.leases.take(sweeping, node, now) {
		return nil
	}
	a.sweeps, a.sweptAt = sweep.Number, now
	if sweep.Through == control.NoEnd {
		own.during, own.sweep, own.at, sweep.Unsettled = map[model.ExtentID]uint32{}, sweep.Number, now, unsettledUploads(s)
		sweep.Splits, a.superseded = s.EveryLast(splitSegments), false
	}
	return sweep
}

// sweepSoon makes the next full sweeps come close together.
func (a *Archiving) sweepSoon() { a.fullAt, a.fullPause = a.sweptAt, firstSweepInterval }

// uploaded tells the listings that are under way of an object which they may miss.
func (a *Archiving) uploaded(s *model.Segment, view *model.View) {
	for store, c := range a.listings {
		if n, member := view.Node(store); !member || n.Down {
			c.during = nil
		} else if c.during != nil {
			c.during[s.ID] = s.Size
		}
	}
}

// retiredUploads yields the uploads that may still bring back a file, with the segment that has replaced it.
func retiredUploads(s State) iter.Seq2[model.Upload, model.Segment] {
	return func(yield func(model.Upload, model.Segment) bool) {
		for _, segment := range slices.AppendSeq(s.KeptUploads(), s.SegmentsOf(storage.Unsettled, 0)) {
			for _, u := range segment.Uploads {
				if u.File != segment.ID && !yield(u, segment) {
					return
				}
			}
		}
	}
}

func unsettledUploads(s State) (files []model.Segment) {
	seen := map[model.ExtentID]bool{}
	for u, segment := range retiredUploads(s) {
		if !seen[u.File] {
			seen[u.File], files = true, append(files, model.Segment{ID: u.File, History: u.History, Last: segment.Last})
		}
	}
	return files
}

// revocable counts the erased redactions that a retired file's upload would undo, and says which that is.
// The upload of one that stays for a backup, and is free of them, would undo none.
func revocable(s State, orphans *Orphans) (count uint64, why string) {
	summary := s.Summary()
	erased := summary.Bounds.Redactions.Erased
	for u, segment := range retiredUploads(s) {
		if u.Erased < min(segment.Redactions, erased-count) && !orphans.isClean(summary, 0, u.File, erased) {
			count = erased - u.Erased
			what, until := fmt.Sprintf("seqs %d to %d", segment.After+1, segment.Last), "once those seqs expire"
			if model.IsKeptObject(segment.Last) {
				what, until = "kept records", "after one retention"
			}
			why = fmt.Sprintf("they have left every store and the bucket, but an upload of %s got no answer, and this bucket cannot refuse it: "+
				"if it still arrives it is deleted within an hour, and it counts as settled %s", what, until)
		}
	}
	return count, why
}

// Swept takes a sweep that has ended, or nil.
func (a *Archiving) Swept(sweep *control.Sweep) {
	if sweep == nil || sweep.Number > a.sweeps { // another leader began it
		return
	}
	for _, c := range a.listings {
		a.hasListed = a.hasListed || c.compared
	}
	switch {
	case sweep.Unfinished || sweep.Kept != "":
		a.unfinished, a.fullAfter, a.kept = true, a.sweeps, sweep.Kept
	case sweep.Through == control.NoEnd:
		a.unfinished, a.kept, a.lastFull = false, "", max(a.lastFull, sweep.Number)
	default:
		a.sweptThrough = max(a.sweptThrough, sweep.Through)
	}
}

// Gone takes a segment that a store found nowhere, or 0.
func (a *Archiving) Gone(id model.ExtentID) {
	if a.gone == nil {
		a.gone = map[model.ExtentID]bool{}
	}
	a.gone[id] = true
}

// inUse reports whether a member's store was given an archive, or the state has segments in one.
func (a *Archiving) inUse(s State) bool {
	return anyArchived(s) || slices.ContainsFunc(s.Summary().View.Nodes, func(n model.Node) bool {
		return a.listings[n.ID] != nil && a.listings[n.ID].given
	})
}

// listed reports whether a sweep has been through the whole archive, if there is one.
func (a *Archiving) listed(s State) bool { return !a.inUse(s) || a.hasListed }

// newestArchived is nil if that is known to be lost.
func newestArchived(s State) *model.Segment {
	ends := s.ArchivedEnds()
	if len(ends) == 0 || ends[len(ends)-1].Gone != 0 || model.IsKeptObject(ends[0].Last) {
		return nil
	}
	return &ends[len(ends)-1]
}

func anyArchived(s State) bool { return len(s.ArchivedEnds()) > 0 }
