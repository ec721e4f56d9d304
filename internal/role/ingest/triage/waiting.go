package triage

import (
	"cmp"
	"slices"
	"time"
)

// TickInterval is how often Tick is to be called.
const TickInterval = 100 * time.Millisecond

// visitsPerTick keeps a host with very many waiting accounts from making Tick slow for all.
const visitsPerTick = 512

const stallCost = 512

// grace is how long events are spared while the buffer is merely crowded. An
// ordinary lookup, or an ordinary lag of the directory, is over by then.
const grace = 2 * time.Second

// OverdueAfter is the wait for a lookup that health warns of. It goes on for overdueMemory after the last, so that it does not flap.
const OverdueAfter, overdueMemory = 10 * time.Second, 15 * time.Second

// buffer accounts for the events that wait for the directory. They leave their
// reader's window, so that the host's other accounts flow on.
type buffer struct {
	// Beyond size, each host with waiting events gets an equal part of it.
	size    int
	waiting int // the sum of what every source has buffered
	hosts   int // sources that hold anything
}

func (b *buffer) hostShare() int { return min(b.size/4, 32<<20) }

func (b *buffer) hold(it *Item) {
	if !it.buffered {
		it.buffered = true
		b.charge(it.line, it.Cost)
		it.Source.reader.Release(it)
	}
}

func (b *buffer) unhold(it *Item) {
	if it.buffered {
		it.Source.reader.Hold(it.Cost) // until its receipt
		b.charge(it.line, -it.Cost)
	}
}

func (b *buffer) charge(l *line, bytes int) {
	s := l.source
	if s.buffered == 0 {
		b.hosts++
	}
	s.buffered += bytes
	b.waiting += bytes
	s.reader.Hold(bytes)
	if s.buffered == 0 {
		b.hosts--
	}
	b.regulate(s)
}

func (b *buffer) share() int {
	if b.waiting > b.size {
		return min(b.hostShare(), b.size/b.hosts)
	}
	return b.hostShare()
}

func (b *buffer) regulate(s *Source) {
	if full := s.buffered > b.share(); full != s.paused {
		s.paused = full
		s.reader.Pause(full)
	}
}

// open returns a line's stall, and begins one if need be.
func (c *Core) open(l *line, now time.Time) *stall {
	if l.stall == nil {
		l.stall = &stall{since: now, queried: now}
		c.buffer.charge(l, stallCost)
	}
	if !l.listed {
		l.listed = true
		l.source.stalls.push(l)
	}
	if s := l.source; !s.stalling {
		s.stalling = true
		c.stalled.push(s)
	}
	return l.stall
}

// suspend moves a line's events to the waiting buffer.
func (c *Core) suspend(l *line, now time.Time) *stall {
	for _, it := range slices.Backward(l.items) {
		if it.buffered {
			break
		}
		c.buffer.hold(it)
	}
	return c.open(l, now)
}

func (c *Core) resume(l *line) {
	l.stall = nil
	c.buffer.charge(l, -stallCost)
}

// Waiting is the number of bytes that wait for the directory.
func (c *Core) Waiting() int { return c.buffer.waiting }

// Overdue reports that an event has lately waited OverdueAfter for the directory's answer.
func (c *Core) Overdue(now time.Time) bool { return now.Sub(c.overdue) < overdueMemory }

// overdue leaves out a did:web, whose site is no directory, and events against which the directory has answered.
func (l *line) overdue(now time.Time) bool {
	return l.unchecked > 0 && !isWeb(l.did) && now.Sub(l.stall.since) >= OverdueAfter && now.Sub(l.stall.answered) >= OverdueAfter &&
		slices.ContainsFunc(l.items, func(it *Item) bool { return it.stage == unchecked && now.Sub(it.Read) >= OverdueAfter })
}

// Tick repeats the questions that are due, and makes room in the waiting buffer.
func (c *Core) Tick(now time.Time) {
	c.tendAside(now)
	for range c.stalled.len() {
		s := c.stalled.pop()
		c.buffer.regulate(s)
		c.enrol(s, now)
		for left, visits := s.stalls.len(), 0; left > 0 && visits < visitsPerTick; left-- {
			l := s.stalls.pop()
			// A line that only waits for its lookup's turn needs no visit.
			if l.stall != nil && (len(l.items) > 0 || !l.stall.looking || s.dropped) {
				visits++
				c.visit(l, now)
			}
			l.listed = l.stall != nil
			if l.listed {
				s.stalls.push(l)
			}
		}
		s.stalling = s.stalls.len() > 0
		if s.stalling {
			c.stalled.push(s)
		}
	}
}

func (c *Core) visit(l *line, now time.Time) {
	if l.source.dropped {
		delete(c.lines, lineKey{l.source, l.did})
		c.resume(l)
		return
	}
	if l.overdue(now) {
		c.overdue = now
	}
	// The sequencer may have heard better, or may now let a stored identity serve without the directory.
	if st := l.stall; l.unsure() > 0 && retryDue(cmp.Or(st.lastMismatch, st.since), st.queried, now) {
		c.query(l)
	}
	c.shed(l, now)
	c.setAside(l, now)
	c.pursue(l, now)
	c.advance(l, now)
}

// shed refuses mismatched events early once they fill half of their host's share, so
// that they do not pause its other accounts. A buffer that is full of anything
// else, as at a cold start, is no reason to refuse.
func (c *Core) shed(l *line, now time.Time) {
	s, st := l.source, l.stall
	if l.mismatched == 0 || s.mismatched <= c.buffer.hostShare()/2 {
		return
	}
	for _, it := range l.items {
		if it.stage != mismatched || !s.paused && now.Sub(it.Read) < grace {
			continue
		}
		switch {
		case !it.deniedAt.IsZero():
			c.refuseForNow(it, now)
		case s.failing(now) && !it.Read.After(st.queried):
			// The host cannot afford its lookups, so the stored identity decides for now.
			c.refuseForNow(it, now)
			st.owed = it.Read
		}
	}
}

// setAside keeps a line that the directory has let down from holding back its host. Frames that lack an answer
// go only if they pause the host, or if it is a did:web site that owes it: unlike the directory, that may be gone for good.
func (c *Core) setAside(l *line, now time.Time) {
	st, gone := l.stall, l.gone()
	blocked, unanswered := gone != nil && gone.due, l.unsure() > 0 && !st.unanswered.IsZero()
	lookup, awaitsKey := l.awaitsKey(now)
	if awaitsKey {
		c.tendPause(l, lookup, now)
	}
	if !blocked && !unanswered && !awaitsKey && (!st.denied || l.mismatched == 0) {
		return
	}
	c.passOver(l, now)
	overdue := func(it *Item) bool { return now.Sub(it.Read) >= patience && isWeb(l.did) }
	switch {
	case blocked && l.source.paused:
		c.letGo(l, l.blocks, now)
	case unanswered:
		pressed := l.source.paused && (gone != nil || now.Sub(st.unanswered) >= patience)
		c.letGo(l, func(it *Item) bool { return it.stage.needsIdentity() && (pressed || overdue(it)) }, now)
		for _, it := range l.items {
			if it.stage.needsIdentity() && overdue(it) {
				if it.mislaid = it.signed(); it.isAtItsPlace() {
					c.shelve(it, now)
				}
				it.refuse(errNoDocument) // it cannot be set aside
			}
		}
	}
}
