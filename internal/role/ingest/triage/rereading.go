package triage

import (
	"cmp"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// A reading ends with about rereadBytes. It serves the accounts whose events are at most rereadGap seqs apart.
	rereadBytes = 2 << 20
	rereadGap   = 10_000
	// Readings may bring nothing for rereadPatience before the account is checked instead. Its later events wait meanwhile.
	rereadPatience = time.Minute
)

// Rereading is one pass over a host's shelf, or over a part of its stream on a second connection, for events that were set aside.
// Until it goes to Reread it may be used from any one goroutine.
type Rereading struct {
	Source *Source
	// From is the seq of the first event that it wants.
	From int64
	DIDs []string
	// Returned has those that have come back to the host, so that a #sync may be from while they were away.
	Returned map[string]bool
	// Shelved says that the shelf has them all. Clear it before Take gets any from the host.
	Shelved bool
	// Untried says that the host could not be asked, which does not count against it.
	Untried bool

	epoch            uint32
	through, reached int64
	wanted           map[string]model.SetAside
	items            []*Item
	bytes            int
}

func byPlace(a, b model.SetAside) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.DID, b.DID))
}

func (c *Core) enrolRereading(s *Source) {
	if !s.rereading {
		s.rereading = true
		c.rereaders.push(s)
	}
}

// NextRereading returns a reading to make and hand to Reread, or nil. A host has one at a time.
func (c *Core) NextRereading(now time.Time) *Rereading {
	for c.rereaders.len() > 0 {
		s := c.rereaders.pop()
		r := &Rereading{Source: s, epoch: s.ledger.read.Epoch, wanted: map[string]model.SetAside{}, Returned: map[string]bool{}}
		for _, gone := range s.dueAside(now) {
			switch {
			case gone.Epoch != r.epoch && (gone.Epoch < s.oldest || gone.Through > s.ledger.read.Cursor): // a backlog was dropped, or the stream reset
				c.giveUp(s.asides[gone.DID], now)
			case r.From == 0 || r.mayServe(&gone):
				r.Shelved = gone.Shelved
				r.From, r.through = cmp.Or(r.From, gone.From), max(r.through, gone.Through)
				r.DIDs, r.wanted[gone.DID] = append(r.DIDs, gone.DID), gone
			}
		}
		if s.rereading = r.From != 0; s.rereading {
			return r
		}
	}
	return nil
}

func (r *Rereading) mayServe(run *model.SetAside) bool {
	if r.Shelved {
		return run.Shelved && len(r.DIDs) < shelfRuns
	}
	return !run.Shelved && run.From-r.through <= rereadGap
}

// dueAside leaves out the accounts whose last reading has yet to leave their line.
func (s *Source) dueAside(now time.Time) (due []model.SetAside) {
	for _, a := range s.asides {
		switch gone := a.gone; {
		case now.Before(a.next):
		case a.ending && gone.Ends != 0:
			due = append(due, model.SetAside{DID: gone.DID, Epoch: gone.Epoch, From: gone.Ends, Through: gone.Ends, Shelved: gone.Shelved})
		case a.due && (a.line == nil || !a.line.items[0].again || a.line.blocks(a.line.items[0])):
			due = append(due, gone)
		}
	}
	slices.SortFunc(due, byPlace)
	return due
}

// Take is given each event that the host replays, and the parser's complaint. It reports whether it has kept the frame.
func (r *Rereading) Take(ev *event.Event, frame *[]byte, invalid error) (kept bool) {
	if ev.Seq <= r.reached {
		return false
	}
	r.reached = ev.Seq
	gone, wanted := r.wanted[ev.DID]
	if !wanted || ev.Seq < gone.From || ev.Seq > gone.Through || ev.Kind == event.Unknown {
		return false
	}
	// Only a commit waits for the host to bear it out. A refusal has the host asked about the rest.
	if gone.Foreign && ev.Kind != event.Commit && (ev.Kind != event.Sync || r.Returned[ev.DID]) {
		invalid = errWasElsewhere
	}
	it := &Item{
		Source: r.Source, Event: ev, Frame: frame, Err: invalid, Position: model.StreamPosition{Epoch: gone.Epoch, Cursor: ev.Seq},
		Cost: ItemOverhead + len(*frame) + ev.HiddenBytes(), Limited: true, again: true, shelved: r.Shelved, early: gone.Foreign, buffered: true,
	}
	r.items, r.bytes = append(r.items, it), r.bytes+it.Cost
	return true
}

// Done reports that the reading wants no more events.
func (r *Rereading) Done() bool { return r.reached >= r.through || r.bytes >= rereadBytes }

// Reread takes back a reading, however far it came.
func (c *Core) Reread(r *Rereading, now time.Time) {
	s := r.Source
	s.rereading = false
	if s.dropped {
		return
	}
	found := map[string][]*Item{}
	for _, it := range r.items {
		found[it.Event.DID] = append(found[it.Event.DID], it)
	}
	for _, did := range r.DIDs {
		a, asked := s.asides[did], r.wanted[did]
		switch {
		case a == nil || a.gone.Epoch != asked.Epoch || r.epoch != s.ledger.read.Epoch && s.ledger.read.Cursor < r.through:
		case a.ending && a.gone.Ends == asked.From && r.reached >= asked.From:
			c.takeEnd(a, found[did], now)
		case !a.due || a.gone.From != asked.From:
		case r.Untried:
			a.next, a.failing = now.Add(shortestProbe), time.Time{}
		case r.reached >= asked.From && asked.Epoch != s.ledger.read.Epoch && !a.isAmong(found[did]): // its seqs are other events' by now
			c.giveUp(a, now)
		case r.reached >= asked.From:
			c.takeBack(a, found[did], min(r.reached, asked.Through), now)
		case r.reached >= r.From: // it ended before this account's turn
		case !a.failing.IsZero() && now.Sub(a.failing) >= rereadPatience:
			c.giveUp(a, now)
		default:
			a.failing = cmp.Or(a.failing, now)
			a.next = now.Add(max(now.Sub(a.failing)/4, shortestProbe))
		}
	}
}

// isAmong reports whether a reading has brought the first commit that is gone, if there is one.
func (a *aside) isAmong(items []*Item) bool {
	return a.gone.Rev == 0 || slices.ContainsFunc(items, func(it *Item) bool { return it.Event.Rev == a.gone.Rev })
}

// takeEnd takes back only the status that needs no document.
func (c *Core) takeEnd(a *aside, items []*Item, now time.Time) {
	a.gone.Ends, a.ending = 0, false
	if a.gone.From == a.gone.Through {
		c.clearGone(a)
	}
	c.putInLine(a, items, now)
}

// takeBack takes back the events up to a seq.
func (c *Core) takeBack(a *aside, items []*Item, reached int64, now time.Time) {
	gone := &a.gone
	a.failing = (time.Time{})
	if !a.isAmong(items) {
		c.claimRefusal(a, errNotReplayed, now)
	}
	if gone.From, gone.Rev = reached+1, 0; gone.From > gone.Through {
		c.clearGone(a)
	}
	if gone.Ends <= reached {
		gone.Ends = 0
	}
	c.putInLine(a, items, now)
}

// putInLine puts events that have been read again each at its place.
func (c *Core) putInLine(a *aside, items []*Item, now time.Time) {
	c.batcher.record(a)
	l := c.line(a.source, a.gone.DID)
	for _, it := range items {
		at, _ := slices.BinarySearchFunc(l.items, it.Position, func(other *Item, p model.StreamPosition) int {
			return cmp.Or(cmp.Compare(other.Position.Epoch, p.Epoch), cmp.Compare(other.Position.Cursor, p.Cursor))
		})
		// An old event that the host has repeated has the position of the one before it, and would come too late.
		same := func() bool {
			return at < len(l.items) && l.items[at].Event.Seq == it.Event.Seq && l.items[at].Position.Epoch == it.Position.Epoch && l.items[at].Position.Cursor == it.Position.Cursor
		}
		for same() && l.items[at].isRefused() {
			at++ // its refusal has yet to leave the line
		}
		if same() {
			continue
		}
		c.serial++
		it.Read, it.Admitted, it.serial, it.line = now, now, c.serial, l
		l.items = slices.Insert(l.items, at, it)
		l.unchecked++
		c.buffer.charge(l, it.Cost)
		c.keep(a, it)
		c.query(l)
	}
	c.advance(l, now)
}
