package upkeep

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// Each store lists the archive when it or the leader starts. A segment that is missing then may be one that has yet to
// be copied there, so it waits for an operator. One that the same process has listed before has vanished, and is lost.

// listing is what one process of a store has found in the archive.
type listing struct {
	run   uint64
	given bool // it has an --archive
	// during has the sizes of the segments that were uploaded since its full sweep began. It is nil between those.
	during   map[model.ExtentID]uint32
	sweep    uint64
	compared bool
	at       time.Time // when its last full sweep began
	missing  []model.Segment
	suspect  map[model.ExtentID]bool // missing since its first
	newest   model.ExtentID          // of the archived segments
	// keepsRedacted is set if it has left an object from before the last redaction, because that awaits its successor.
	keepsRedacted bool
}

// compare takes the sizes of the objects, and returns the segments whose Gone must change.
func (c *listing) compare(s State, sizes map[model.ExtentID]uint32, needless func(*model.Segment) bool) (changed []model.Segment) {
	earlier := c.suspect
	c.missing, c.suspect = nil, map[model.ExtentID]bool{}
	look := func(segment model.Segment) {
		found := segment.Name()
		if sizes[segment.ID] != segment.Size {
			c.missing, found.Gone = append(c.missing, segment), segment.Gone
			if c.suspect[segment.ID] = (!c.compared || earlier[segment.ID]) && !needless(&segment); !c.suspect[segment.ID] {
				found.Gone = max(found.Gone, model.Vanished)
			}
		}
		if found.Gone != segment.Gone {
			changed = append(changed, found)
		}
	}
	for segment := range s.SegmentsAbove(0) {
		if segment.Archived {
			c.newest = segment.ID
			look(segment)
		}
	}
	for object := range s.KeptObjects(true, 0) {
		look(object)
	}
	c.compared = true
	return changed
}

// needlessKept tells the missing objects of kept files that no operator is asked about: those that can be made
// again, and those that a history which was undone has merged or purged, as its own objects of the same seqs show.
func needlessKept(s State, unused []control.OrphanFile) func(*model.Segment) bool {
	replacedThrough := map[bool]model.Seq{} // of the import, and of the log
	imported := func(last model.Seq) bool { return last < (&model.KeptFile{Last: model.FirstLogRow}).Object().Last }
	for _, file := range unused {
		if model.IsKeptObject(file.Last) && file.Last < (&model.KeptFile{Tier: 1}).Object().Last && s.Summary().IsUnknown(file.ID) {
			replacedThrough[imported(file.Last)] = max(replacedThrough[imported(file.Last)], file.Last)
		}
	}
	return func(object *model.Segment) bool {
		return model.IsKeptObject(object.Last) && (object.Last <= replacedThrough[imported(object.Last)] || s.CanRemakeKept(object))
	}
}

// shortfall is the archived segments that the stores which are up have found missing, and that no orphan stands in for.
type shortfall struct {
	at       time.Time
	segments []model.Segment // by seq, without those that were given up
	suspect  int
	kept     []model.Segment // the objects of kept files that wait for an operator
	// behind are the stores that lack the newest one. Theirs may be an old copy of the prefix, so they change nothing there.
	behind map[model.NodeID]bool
}

// shortfall is found at most once a second. The caller holds mu.
func (l *Leader) shortfall() *shortfall {
	if l.short != nil && l.Now().Sub(l.short.at) < time.Second {
		return l.short
	}
	l.short = &shortfall{at: l.Now(), behind: map[model.NodeID]bool{}}
	missing := map[model.Seq]model.Segment{}
	for store, c := range l.archiving.listings {
		if n, member := l.State.Summary().View.Node(store); !member || n.Down {
			continue
		}
		for _, was := range c.missing {
			if s := l.State.Object(&was); s.ID == was.ID && s.Gone != model.Forgone && !l.orphans.cover(l.State, &s) {
				missing[s.Last] = s
				l.short.behind[store] = l.short.behind[store] || s.ID == c.newest && s.Gone == 0
			}
		}
	}
	for _, last := range slices.Sorted(maps.Keys(missing)) {
		if model.IsKeptObject(last) {
			if missing[last].Gone == 0 {
				l.short.kept = append(l.short.kept, missing[last])
			}
		} else if l.short.segments = append(l.short.segments, missing[last]); missing[last].Gone == 0 {
			l.short.suspect++
		}
	}
	return l.short
}

func (s *shortfall) span() model.SeqRange {
	if len(s.segments) == 0 {
		return model.SeqRange{}
	}
	return model.SeqRange{After: s.segments[0].After, Last: s.segments[len(s.segments)-1].Last}
}

const (
	putBackAdvice     = "finish the copy of the prefix, correct --archive, put the objects back or, if they are lost for good, run driftwood cluster skip-lost"
	missingAdvice     = putBackAdvice + " --yes"
	missingKeptAdvice = putBackAdvice + " records --yes"
)

func (s *shortfall) warning() string {
	switch {
	case slices.Contains(slices.Collect(maps.Values(s.behind)), true):
		return fmt.Sprintf("the bucket lacks %d segments and the newest, like an old copy of the archive, so their replays fail and nothing there is changed: %s", len(s.segments)-1, missingAdvice)
	case s.suspect > 0:
		return fmt.Sprintf("the bucket lacks %d segments, so their replays fail: %s", len(s.segments), missingAdvice)
	case len(s.segments) > 0:
		return fmt.Sprintf("the bucket has lost %d segments, and consumers are told to skip them: put the objects back, or run driftwood cluster skip-lost --yes", len(s.segments))
	case len(s.kept) > 0:
		return fmt.Sprintf("the bucket lacks %d files of kept records, so backfills fail: %s", len(s.kept), missingKeptAdvice)
	}
	return ""
}

// offerListing takes the archive's orphans together with its listing.
func (l *Leader) offerListing(offered *control.Orphans) (keep []model.ExtentID, _ error) {
	found := offered.Listing
	l.mu.Lock()
	if found == nil || l.archiving.listings[found.Store] == nil {
		l.mu.Unlock()
		return nil, control.ErrTaskOver
	}
	c := l.archiving.listings[found.Store]
	if c.during == nil || c.run != found.Run || c.sweep != found.Sweep { // another leader began it
		l.mu.Unlock()
		return nil, control.ErrTaskOver
	}
	maps.Copy(c.during, found.Sizes)
	found.Sizes, c.during = c.during, nil
	changed := c.compare(l.State, found.Sizes, needlessKept(l.State, offered.Files))
	keep, l.short = l.orphans.Offer(l.State, offered), nil
	l.reviewStandby()
	if l.shortfall().behind[found.Store] {
		keep = fileIDs(offered.Files)
	}
	awaiting := fileIDs(slices.DeleteFunc(slices.Clone(offered.Files), func(file control.OrphanFile) bool {
		_, kept := slices.BinarySearch(keep, file.ID)
		return kept || !awaitsSuccessor(l.State, file, found.Sizes)
	}))
	keep = slices.Sorted(slices.Values(slices.Concat(keep, awaiting)))
	c.keepsRedacted = len(awaiting) > 0 && awaiting[0] <= l.State.Summary().RedactedExtents
	if len(changed) > 0 {
		l.archiving.sweepSoon()
	}
	l.mu.Unlock()
	return keep, l.noteListed(changed)
}

func fileIDs(files []control.OrphanFile) (ids []model.ExtentID) {
	for _, file := range files {
		ids = append(ids, file.ID)
	}
	slices.Sort(ids)
	return ids
}

func (l *Leader) noteListed(changed []model.Segment) (err error) {
	for some := range slices.Chunk(changed, maxPlacements) {
		if _, err = l.Commit(&state.Command{Segment: &state.SegmentChange{Listed: some}}); err != nil {
			break
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.short = nil
	return err
}

// forgo gives up objects that the archive lacks.
func (l *Leader) forgo(objects []model.Segment) error {
	if len(objects) == 0 {
		return nil
	} else if unread := l.orphans.Unread(l.State.Summary()); len(unread) > 0 {
		return fmt.Errorf("%w: %s", control.ErrUnsafe, unread[0])
	}
	l.mu.Lock()
	if l.archiving.kept == l.shortfall().warning() {
		l.archiving.kept = ""
	}
	l.losses.inSegment = loss{}
	l.mu.Unlock()
	var changed []model.Segment
	for _, s := range objects {
		changed = append(changed, s.Name())
		changed[len(changed)-1].Gone = model.Forgone
	}
	return l.noteListed(changed)
}

// relistPause bounds the listings that readers can cause.
const relistPause = 5 * time.Second

// AbsentFromArchive answers control.AbsentFromArchive.
func (l *Leader) AbsentFromArchive(_ context.Context, denied *model.Segment) (*control.None, error) {
	own := l.State.Object(denied)
	archived := denied.Archived || own.ID == denied.ID && own.Archived
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case own.ID == denied.ID && own.Gone != 0, !archived && l.orphans.unlisted(denied.ID):
		return &control.None{}, nil
	case own.ID == denied.ID && own.Archived && slices.ContainsFunc(slices.Concat(l.shortfall().segments, l.shortfall().kept), func(s model.Segment) bool { return s.ID == own.ID }):
		return nil, errors.New("it was missing at the start: " + missingAdvice)
	case own.ID != denied.ID && model.IsKeptObject(denied.Last):
		return nil, control.ErrKeepingMoved
	case l.Now().Sub(l.archiving.relistedAt) > relistPause:
		l.archiving.relistedAt, l.archiving.fullAfter = l.Now(), l.archiving.sweeps
	}
	return nil, errors.New("a store is looking for it")
}
