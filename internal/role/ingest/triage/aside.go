package triage

import (
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// An event that the directory does not bear out is set aside: the cursor passes it, and the same batch
// records where it is. Its frame is kept in memory for a while, and after that it must be read again.

const (
	// AsidePerHost is how many of a host's accounts may have events set aside. Beyond asidePerNode, it is fewAside.
	AsidePerHost           = 1024
	asidePerNode, fewAside = 1 << 16, 8

	// The directory is asked again after a quarter of the wait so far, within these bounds.
	shortestProbe, longestProbe = time.Second, time.Minute
	probesPerTick               = 1024
	// A host's probes make four lookups a second, after a burst of 20.
	probeCost, probesAllowed = 250 * time.Millisecond, 5 * time.Second
)

// aside is what one host has set aside for one account.
type aside struct {
	source *Source
	// gone are the events whose frames have been let go.
	gone model.SetAside
	// line has the others, and is nil if there are none.
	line *line
	kept int
	// changed is set while the next batch is to record it.
	changed bool

	due      bool      // the directory's last answer bears the gone events out
	ending   bool      // that answer has no document, and they have a status that needs none
	answered uint64    // the core's serial when that was asked for
	awaited  bool      // a barrier waits for a newer answer
	failing  time.Time // since when readings have brought nothing
	audited  bool      // at the last query, the sequencer could tell a former host's refusal from a stranger's
	moot     tid.TID   // no status waits for commits up to it: the feed is past them, or they need a head

	since, next time.Time // when gone last grew; when to ask or read again
}

// Adopt takes up what a host's earlier readers have set aside. Its first item does so too.
func (c *Core) Adopt(s *Source, now time.Time) {
	if s.dropped {
		return
	}
	for _, gone := range s.inherited {
		a := c.newAside(s, gone.DID)
		a.gone, a.since, a.next = gone, now, now
		a.gone.Recall = 0
		c.batcher.record(a) // a reader that was evicted may not have
	}
	inherited := s.inherited
	if s.inherited = nil; inherited != nil {
		c.Recall(s, inherited, now)
	}
}

func (c *Core) newAside(s *Source, did string) *aside {
	if s.asides == nil {
		s.asides = map[string]*aside{}
	}
	a := &aside{source: s, gone: model.SetAside{DID: did}}
	s.asides[did] = a
	c.asides.push(a)
	return a
}

// asideFor returns nil if an event cannot be set aside: there is no room, or its seq would not find it again.
func (c *Core) asideFor(it *Item, did string, seq int64) *aside {
	switch s := it.Source; {
	case s.dropped || seq <= 0 || seq != it.Position.Cursor:
		return nil
	case s.asides[did] != nil:
		return s.asides[did]
	case len(s.asides) >= AsidePerHost || len(s.asides) >= fewAside && c.asides.len() >= asidePerNode:
		return nil
	}
	return c.newAside(it.Source, did)
}

// isAtItsPlace is false for an old event that its host has repeated.
func (it *Item) isAtItsPlace() bool { return it.Event.Seq > 0 && it.Event.Seq == it.Position.Cursor }

// place describes an item that is still in its line.
func (it *Item) place() model.SetAside {
	ev := it.Event
	place := model.SetAside{DID: ev.DID, Epoch: it.Position.Epoch, From: ev.Seq, Through: ev.Seq, Rev: ev.Rev, LastRev: ev.Rev, Shelved: it.shelved}
	if it.stage == mismatched && errors.Is(it.mismatch, verify.ErrSignature) {
		place.BadKey = it.badKey
	}
	place.Foreign = it.stage == mismatched && errors.Is(it.mismatch, errWrongHost)
	if it.needsNoDocument() && !place.Foreign {
		place.Ends = ev.Seq
	}
	return place
}

// whole is what the host's next reader would have to read again.
func (a *aside) whole() model.SetAside {
	whole := a.gone
	if a.line != nil {
		for _, it := range a.line.items {
			if it.passed {
				whole.Extend(it.place(), a.source.oldest)
			}
		}
	}
	return whole
}

// SetAside is what a source that has been dropped leaves to the host's next one.
func (s *Source) SetAside() []model.SetAside { return s.inherited }

// dropAside releases the items that the ledger no longer has.
func (c *Core) dropAside(s *Source) {
	for did, a := range s.asides {
		if a.gone = a.whole(); !a.gone.Empty() {
			s.inherited = append(s.inherited, a.gone)
		}
		if l := a.line; l != nil {
			for _, it := range l.items {
				if it.passed {
					c.buffer.unhold(it)
					c.release(it)
				}
			}
			l.items, a.line = nil, nil
			delete(c.lines, lineKey{s, did})
		}
	}
	slices.SortFunc(s.inherited, byPlace)
	s.asides = nil
}

// passOver lets the cursor go on without a line's items.
func (c *Core) passOver(l *line, now time.Time) {
	for _, it := range l.items {
		if it.passed || it.stage == verifying || c.shelfIsBusy() { // a later tick sees to those two
			continue
		}
		if a := c.asideFor(it, l.did, it.Event.Seq); a != nil {
			c.shelve(it, now)
			c.leaveLedger(it)
			c.keep(a, it)
		}
	}
}

func (c *Core) keep(a *aside, it *Item) {
	it.passed, a.line = true, it.line
	a.kept++
	c.batcher.record(a)
}

func (c *Core) unkeep(it *Item) {
	a := it.Source.asides[it.line.did]
	if a.kept--; a.kept == 0 {
		a.line = nil
	}
	c.batcher.record(a)
}

func (c *Core) addGone(a *aside, place model.SetAside, now time.Time) {
	a.gone.Extend(place, a.source.oldest)
	a.since = now
	if !a.due {
		a.next, a.answered = now.Add(shortestProbe), 0
	}
	c.batcher.record(a)
}

// refuseForNow refuses a mismatched item, and has it read again if the directory changes its answer.
// A notice from another's host is not, since it would be stale by then.
// Any host can copy a rev, so until the sequencer has the audit log, that is left to a second refusal.
func (c *Core) refuseForNow(it *Item, now time.Time) {
	place := it.place()
	place.Refused = !place.Foreign || place.Rev == 0 || it.line.stall.audited
	if !place.Refused || it.Err == nil && (it.signed() || !place.Foreign) {
		// Joined to events that are due, one that has just been read again would be so for ever.
		a := c.asideFor(it, place.DID, place.From)
		// At a second refusal, later commits may have been verified already, and so go ahead of it.
		it.mislaid = it.signed() && (a == nil || it.again && !errors.Is(it.mismatch, verify.ErrSignature))
		if !it.disproved() && it.isAtItsPlace() && (a != nil || it.signed() || !place.Foreign) {
			c.shelve(it, now)
		}
		if place.Shelved = it.shelved; a != nil && (!it.again || !a.due) {
			c.addGone(a, place, now)
			if it.early {
				a.moot = max(a.moot, place.Rev)
			}
			if !place.Refused {
				it.Event.Rev = 0
			}
		}
	}
	it.refuse(it.mismatch)
}

// changedMeanwhile sets aside an event that was on its way to the sequencer when its account's identity changed.
// The sequencer has recorded it already. If nobody is to read it again, that record must be taken back, or it would hold up the account's repair.
func (c *Core) changedMeanwhile(it *Item, place model.SetAside, now time.Time) {
	switch a, s := c.asideFor(it, place.DID, place.From), it.Source; {
	case a != nil:
		c.addGone(a, place, now)
	case s.asides[place.DID] != nil:
		c.batcher.record(s.asides[place.DID])
	case slices.ContainsFunc(s.inherited, func(run model.SetAside) bool { return run.DID == place.DID }): // the next source records it
	default:
		c.batcher.record(&aside{source: s, gone: model.SetAside{DID: place.DID}})
	}
}

// letGo frees the frames of a line's items that are set aside and meet a condition.
func (c *Core) letGo(l *line, condition func(*Item) bool, now time.Time) {
	l.items = slices.DeleteFunc(l.items, func(it *Item) bool {
		if !it.passed || it.stage == verifying || !condition(it) {
			return false
		}
		c.addGone(l.source.asides[l.did], it.place(), now)
		c.discardEvent(it)
		return true
	})
}

// gone returns the line's aside, if that has events to read again.
func (l *line) gone() *aside {
	if a := l.source.asides[l.did]; a != nil && !a.gone.Empty() {
		return a
	}
	return nil
}

// blocks reports an item that must wait until the events before it have been read again.
func (l *line) blocks(it *Item) bool {
	a := l.gone()
	return a != nil && a.due && a.precedes(it)
}

func (a *aside) precedes(it *Item) bool {
	return it.Position.Epoch > a.gone.Epoch || it.Position.Cursor > a.gone.From
}

// outlive forgets commits that failed with the key with which a later one has verified: their place in the chain is taken.
func (c *Core) outlive(it *Item, now time.Time) {
	if a := it.line.gone(); a != nil && it.signed() && a.gone.BadKey == it.key && it.Event.Rev >= a.gone.Rev && !it.isWithin(model.StreamPosition{Epoch: a.gone.Epoch, Cursor: a.gone.Through}) {
		c.refuseGone(a, verify.ErrSignature, now)
		c.clearGone(a)
	}
}

func (c *Core) clearGone(a *aside) {
	a.gone, a.due, a.awaited, a.failing = model.SetAside{DID: a.gone.DID}, false, false, time.Time{}
	a.audited, a.ending = false, false
	c.batcher.record(a)
}

// tendAside asks about the events that are gone, and forgets the accounts that have none.
func (c *Core) tendAside(now time.Time) {
	for range min(c.asides.len(), probesPerTick) {
		a := c.asides.pop()
		switch {
		case a.source.dropped:
			continue
		case a.gone.Empty() && a.kept == 0:
			delete(a.source.asides, a.gone.DID)
			continue
		case a.gone.Empty() || now.Before(a.next):
		case now.Sub(a.since) > model.ReplayWindow:
			c.giveUp(a, now)
		case a.due:
			c.enrolRereading(a.source)
		default:
			a.next = now.Add(min(max(now.Sub(a.since)/4, shortestProbe), longestProbe))
			c.probe(a)
		}
		c.asides.push(a)
	}
}

// probe asks through a line of its own, which has no items.
func (c *Core) probe(a *aside) { c.query(&line{source: a.source, did: a.gone.DID}) }

// probed takes the sequencer's answer for a line that may have events which are gone.
func (c *Core) probed(l *line, stored *control.StoredIdentity, q *Query, now time.Time) {
	switch a, s := l.gone(), l.source; {
	case a == nil:
	case stored.Fresh == control.NotStored && !a.due && a.gone.BadKey != sig.Key{}: // the wrong key stays the reason
		c.refuseGone(a, verify.ErrSignature, now)
		c.clearGone(a)
	case stored.Fresh == control.NotStored:
		c.giveUp(a, now)
	case stored.Fresh > 0:
		c.review(a, c.cache.compact(stored.Identity), q.serial, now)
	case len(l.items) == 0 && (a.awaited || s.probes.owed(now) < probesAllowed):
		s.probes.add(probeCost, now)
		c.owe(c.line(s, l.did), q.began, now)
	}
}

// review holds the events that are gone against an answer. Answers can cross, and one that bears them out lets later
// events through too. So it always counts, and stands until a question that is asked after it.
func (c *Core) review(a *aside, id identity, asked uint64, now time.Time) {
	named := id.host == a.source.name
	due := named && id.key != a.gone.BadKey
	if due {
		c.serial++
		asked = c.serial
	}
	if asked < a.answered {
		return
	}
	was := a.due
	a.answered, a.awaited, a.due = asked, false, due
	a.ending = id == identity{} && a.gone.Ends != 0
	switch foreign := !named && id != (identity{}); {
	case a.due && !was, a.ending:
		a.next = now
		c.enrolRereading(a.source)
	case foreign && !a.gone.Refused && !a.audited:
		if !a.gone.Foreign {
			a.gone.Foreign, a.next = true, now.Add(shortestProbe)
			c.batcher.record(a)
		}
	case foreign && (!a.gone.Foreign || !a.gone.Refused):
		a.gone.Foreign = true
		c.refuseGone(a, errWrongHost, now)
	case named && !a.due && !a.gone.Refused:
		c.refuseGone(a, verify.ErrSignature, now)
	}
}

// refuseGone stands in for the refusals that the events would have had in their line, if they left it unrefused.
func (c *Core) refuseGone(a *aside, why error, now time.Time) {
	if !a.gone.Refused {
		c.claimRefusal(a, why, now)
	}
	a.gone.Refused = true
	c.batcher.record(a)
}

// giveUp has the account checked in place of its events.
func (c *Core) giveUp(a *aside, now time.Time) {
	c.claimRefusal(a, errNotReplayed, now)
	c.clearGone(a)
}

// claimRefusal tells the sequencer of the events that are gone.
func (c *Core) claimRefusal(a *aside, why error, now time.Time) {
	a.source.reader.Refused(a.gone.DID, Label(why), Describe(why))
	refusal := refusalOf(a.source, &a.gone, why, now)
	refusal.mislaid = !a.failing.IsZero()
	c.batcher.add(refusal, now)
}

// refusalOf is an item that stands for a run of events.
func refusalOf(s *Source, run *model.SetAside, why error, now time.Time) *Item {
	return &Item{
		Source: s, Event: &event.Event{Kind: event.Commit, DID: run.DID, Seq: run.From, Rev: run.Rev}, Err: refusedRun{why, run.LastRev},
		Position: model.StreamPosition{Epoch: run.Epoch, Cursor: run.From}, Read: now, buffered: true,
	}
}
