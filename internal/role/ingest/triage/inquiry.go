package triage

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// patience is how long the directory may answer against an event. It may be lagging.
	patience = 30 * time.Second
	// webPatience ends the wait for a did:web server that gives no answer. Unlike
	// the directory it may be gone for good, and would hold its host's cursor for ever.
	webPatience = 10 * time.Minute
	// expiredUse is how long an expired identity serves after a lookup got no answer.
	expiredUse = 30 * time.Second

	shortestRetry = 100 * time.Millisecond
	longestRetry  = 4 * time.Second

	queryLimit = 1024

	// A lookup that teaches nothing costs its host failureCost: a burst of 500,
	// then 100 a second. A quick answer shows a directory that is near and has
	// time to spare, and costs less. Retries may use only half of the burst, so
	// that a host's new accounts go before those that moved away.
	failureCost     = 10 * time.Millisecond
	leastCost       = 200 * time.Microsecond
	failuresAllowed = 5 * time.Second
	lookupsPerHost  = 128
	retriesPerHost  = 32 // no retry starts while more lookups run
)

// stall is a line's business with the directory.
type stall struct {
	since     time.Time
	lastDoubt time.Time
	// owed asks for a lookup that begins after this moment, though no event waits for it.
	owed time.Time
	// expired is the stored identity, for use if the directory gives no answer.
	expired model.Identity

	queried    time.Time // when the last answered query began
	answered   time.Time // when the last answered lookup began
	looked     time.Time // when the last lookup ended
	unanswered time.Time // since when lookups have got no answer
	looking    bool      // a lookup is queued or running
	denied     bool      // the last answer left events in doubt
}

func (s *stall) settled() bool { return !s.looking && s.owed.IsZero() }

// retryDue reports whether a question last asked at asked is due again. The gap
// grows with the age of the matter.
func retryDue(began, asked, now time.Time) bool {
	return now.Sub(asked) >= min(max(now.Sub(began)/3, shortestRetry), longestRetry)
}

// Query asks for the stored identities of DIDs.
type Query struct {
	DIDs  []string
	lines []*line
	began time.Time
}

func (c *Core) query(l *line) {
	if !l.querying {
		l.querying = true
		c.queries.push(l)
	}
}

// Unasked counts the DIDs that wait for a query.
func (c *Core) Unasked() int { return c.queries.len() }

// NextQuery returns a query whose answer goes to Stored, or nil.
func (c *Core) NextQuery(now time.Time) *Query {
	n := min(c.queries.len(), queryLimit)
	if n == 0 {
		return nil
	}
	q := &Query{DIDs: make([]string, n), lines: make([]*line, n), began: now}
	for i := range n {
		q.lines[i] = c.queries.pop()
		q.DIDs[i] = q.lines[i].did
	}
	return q
}

// Stored takes the answer to a query, which has an entry for each DID.
func (c *Core) Stored(q *Query, answer []control.StoredIdentity, now time.Time) {
	for i, l := range q.lines {
		if l.source.dropped || l.unsure() == 0 {
			l.querying = false
			continue
		}
		c.skipRelayed(l, answer[i].Relayed)
		switch stored := answer[i]; {
		case l.unsure() == 0:
		case stored.Fresh > 0:
			c.learn(l, c.cache.put(l.did, stored.Identity, q.began.Add(stored.Fresh)), now)
		case l.stall != nil && l.stall.denied:
			c.learn(l, l.identity, now)
		default:
			c.suspend(l, now).expired = stored.Identity
		}
		l.querying = false
		if l.stall != nil {
			l.stall.queried = q.began
			c.pursue(l, now)
		}
		c.advance(l, now)
	}
}

// owe makes sure of a lookup that begins after a moment.
func (c *Core) owe(l *line, after, now time.Time) {
	if l.stall != nil && !l.stall.answered.Before(after) {
		return // the event has just waited for one
	}
	c.open(l, now).owed = after
	c.pursue(l, now)
}

func (l *line) wantsLookup() bool { return l.unsure() > 0 || !l.stall.owed.IsZero() }

// lookupDue spares the directory while queries can bring the same news: the
// sequencer follows the changes of each did:plc that it has stored.
func (l *line) lookupDue(now time.Time) bool {
	st := l.stall
	followed := l.identity != identity{} && strings.HasPrefix(l.did, "did:plc:")
	if followed && st.denied && st.owed.IsZero() && !st.lastDoubt.After(st.answered) {
		return now.Sub(st.looked) >= patience/3
	}
	return retryDue(st.since, st.looked, now)
}

// pursue queues a stalled line's next lookup, if it is due.
func (c *Core) pursue(l *line, now time.Time) {
	st, s := l.stall, l.source
	if !st.looking && l.wantsLookup() && l.lookupDue(now) {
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
	DID   string
	line  *line
	began time.Time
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
			return &Lookup{DID: l.did, line: l, began: now}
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
	if s.running--; s.dropped {
		return
	}
	l.stall.looked, l.stall.looking = now, false
	if err == nil {
		l.stall.unanswered = time.Time{}
		c.answered(lookup, id, now)
	} else {
		c.unanswered(l, now)
	}
	c.advance(l, now)
	c.enrol(s, now)
}

func (c *Core) answered(lookup *Lookup, id model.Identity, now time.Time) {
	l, st := lookup.line, lookup.line.stall
	before, unsure := l.identity, l.unsure()
	c.learn(l, c.cache.put(l.did, id, lookup.began.Add(model.IdentityLifetime(l.did))), now)
	cost := min(max(now.Sub(lookup.began)/4, leastCost), failureCost)
	if l.identity.host == l.source.name && (l.identity != before || l.unsure() < unsure) {
		cost = 0
	}
	l.source.failures.add(cost-failureCost, now) // it paid in full when the lookup began
	if !st.owed.After(lookup.began) {
		st.owed = time.Time{}
	}
	st.expired, st.answered, st.denied = model.Identity{}, lookup.began, l.unsure() > 0
	for _, it := range l.items {
		switch {
		case it.stage != doubted || it.Read.After(lookup.began):
		case it.deniedAt.IsZero():
			it.deniedAt = now
		case now.Sub(it.deniedAt) >= patience:
			it.refuse(it.doubt)
		}
	}
}

func (c *Core) unanswered(l *line, now time.Time) {
	if l.stall.unanswered.IsZero() {
		l.stall.unanswered = now
	}
	if l.stall.expired.Exists() {
		c.learn(l, c.cache.put(l.did, l.stall.expired, now.Add(expiredUse)), now)
	}
	if !strings.HasPrefix(l.did, "did:web:") {
		return
	}
	l.stall.owed = time.Time{} // its identity expires within a minute anyway
	for _, it := range l.items {
		if it.stage.needsIdentity() && now.Sub(it.Read) >= webPatience {
			it.refuse(errNoDocument)
		}
	}
}
