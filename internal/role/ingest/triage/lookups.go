package triage

import (
	"errors"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file decides when a line needs a lookup in the directory, and takes the answer.

func (l *line) wantsLookup() bool { return l.unsure() > 0 || !l.stall.owed.IsZero() }

// feedDecides reports that the directory has named another host once, and that the
// sequencer would hear of a move. Queries then bring all that lookups could.
func (c *Core) feedDecides(l *line, now time.Time) bool {
	return l.stall.followed && l.elsewhere() && c.cache.wasDenied(l.did, l.source.name, now)
}

func (c *Core) lookupDue(l *line, now time.Time) bool {
	st := l.stall
	switch {
	case !st.owed.IsZero():
	case l.querying && st.unanswered.IsZero(), c.feedDecides(l, now):
		return false
	case l.unchecked > 0 && st.unanswered.IsZero():
		return true
	case st.followed && st.denied && !st.lastMismatch.After(st.answered):
		return now.Sub(st.looked) >= patience/3
	}
	return retryDue(st.since, st.looked, now)
}

// pursue queues a stalled line's next lookup, if it is due.
func (c *Core) pursue(l *line, now time.Time) {
	st, s := l.stall, l.source
	if !st.looking && l.wantsLookup() && c.lookupDue(l, now) {
		st.looking = true
		if st.denied || l.unsure() == 0 {
			s.retries.push(l)
		} else {
			s.lookups.push(l)
		}
	}
	c.enrol(s, now)
}

// affordable returns the queue from which the host may start a lookup now, or nil.
func (s *Source) affordable(now time.Time) *fifo[*line] {
	switch owed := s.failures.owed(now); {
	case s.dropped || s.running >= lookupsPerHost:
	case s.lookups.len() > 0 && owed < failuresAllowed:
		return &s.lookups
	case s.retries.len() > 0 && owed < failuresAllowed/2 && s.running < retriesPerHost:
		return &s.retries
	}
	return nil
}

// failing reports whether the host's lookups mostly teach nothing.
func (s *Source) failing(now time.Time) bool { return s.failures.owed(now) > failuresAllowed/3 }

func (c *Core) enrol(s *Source, now time.Time) {
	if !s.looking && s.affordable(now) != nil {
		s.looking = true
		c.looking.push(s)
	}
}

// Lookup asks the directory about a DID.
type Lookup struct {
	DID    string
	Host   model.HostID
	line   *line
	began  time.Time
	serial uint64
}

// NextLookup returns a lookup whose outcome goes to LookedUp, or nil. Hosts take turns.
func (c *Core) NextLookup(now time.Time) *Lookup {
	for c.looking.len() > 0 {
		s := c.looking.pop()
		s.looking = false
		queue := s.affordable(now)
		if queue == nil {
			continue
		}
		l := queue.pop()
		if l.wantsLookup() {
			s.running++
			s.failures.add(failureCost, now)
			c.enrol(s, now)
			return &Lookup{DID: l.did, Host: s.ID, line: l, began: now, serial: c.serial}
		}
		l.stall.looking = false
		c.advance(l, now)
		c.enrol(s, now)
	}
	return nil
}

// LookedUp takes the outcome of a lookup. An error means that there was no answer.
func (c *Core) LookedUp(lookup *Lookup, id model.Identity, err error, now time.Time) {
	l, s := lookup.line, lookup.line.source
	s.running--
	if s.dropped {
		return
	}
	l.stall.looked, l.stall.looking = now, false
	if err == nil {
		l.stall.unanswered = time.Time{}
		c.answered(lookup, id, now)
	} else {
		l.unanswered(now)
	}
	c.advance(l, now)
	c.enrol(s, now)
}

// answered judges the events that arrived before the lookup began. Whether its answer
// serves later ones is for the sequencer to say, so it is not cached.
func (c *Core) answered(lookup *Lookup, id model.Identity, now time.Time) {
	l, st := lookup.line, lookup.line.stall
	before, unsure := l.identity, l.unsure()
	c.cache.evict(l.did)
	l.identity = c.cache.compact(id)
	if a := l.gone(); a != nil {
		c.review(a, l.identity, lookup.serial, now)
	}
	for _, it := range l.items {
		switch {
		case !it.stage.needsIdentity():
		case !it.Read.After(lookup.began):
			c.judge(it, now)
		case it.stage == mismatched && l.identity != before:
			it.enter(unchecked)
			l.unchecked++
		}
	}
	cost := min(max(now.Sub(lookup.began)/4, leastCost), failureCost)
	if l.identity.host == l.source.name && (l.identity != before || l.unsure() < unsure) {
		cost = 0
	}
	l.source.failures.add(cost-failureCost, now) // it paid in full when the lookup began
	if !st.owed.After(lookup.began) {
		st.owed = time.Time{}
	}
	if l.elsewhere() {
		c.cache.noteDenied(l.did, l.source.name, now.Add(denialMemory))
	}
	firstDenial := l.elsewhere() && !st.denied
	c.deny(l, lookup.began, now)
	if l.unchecked > 0 || firstDenial { // see foretell
		c.query(l)
	}
}

// deny counts an answer against the mismatched events that arrived before it was asked for.
func (c *Core) deny(l *line, asked, now time.Time) {
	l.stall.answered, l.stall.denied = asked, l.mismatched > 0
	for _, it := range l.items {
		switch {
		case it.stage != mismatched || it.Read.After(asked):
		case it.hasHadItsPatience():
			c.refuseForNow(it, now)
		case it.deniedAt.IsZero():
			it.deniedAt = now
		case now.Sub(it.deniedAt) < patience:
			it.early = it.early || l.elsewhere() && now.Sub(it.deniedAt) >= grace
		case it.endsWithItsDocument():
			it.enter(ready)
		default:
			c.refuseForNow(it, now)
		}
	}
}

// hasHadItsPatience reports a commit that has been read again, and fails with the present key. It can be set aside anew for
// a later key, so a second wait would only hold back its account's later events.
func (it *Item) hasHadItsPatience() bool {
	return it.again && errors.Is(it.mismatch, verify.ErrSignature) && it.line.gone() == nil
}

// endsWithItsDocument reports the last word on a did:web whose host served its document. The sequencer takes it only from the last host named.
func (it *Item) endsWithItsDocument() bool {
	return errors.Is(it.mismatch, errUnknownDID) && it.needsNoDocument()
}

// needsNoDocument reports a did:web's inactive status, unless that is to wait behind the events that are set aside.
func (it *Item) needsNoDocument() bool {
	if it.Err != nil || it.Event.Kind != event.Account || it.Event.Active || !isWeb(it.line.did) {
		return false
	}
	a := it.line.gone()
	return a == nil || !a.gone.HoldsBack(it.Event.Status)
}

func isWeb(did string) bool { return strings.HasPrefix(did, "did:web:") }

func (l *line) unanswered(now time.Time) {
	if l.stall.unanswered.IsZero() {
		l.stall.unanswered = now
	}
	if isWeb(l.did) {
		l.stall.owed = time.Time{} // its next event or probe is looked up anyway
	}
}
