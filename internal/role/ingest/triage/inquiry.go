package triage

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
)

const (
	// patience is how long an event's frame is kept while the directory answers against it, or not at all. That spares most a second reading.
	patience = 30 * time.Second
	// denialMemory is how long one lookup stands for all that a host sends for another's account.
	denialMemory = time.Hour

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
	since        time.Time
	lastMismatch time.Time
	// owed asks for a lookup that begins after this moment, though no event waits for it.
	owed time.Time

	queried    time.Time // when the last answered query began
	answered   time.Time // when the last answered lookup began
	looked     time.Time // when the last lookup ended
	unanswered time.Time // since when lookups have got no answer
	followed   bool      // the change feed keeps the stored identity current
	looking    bool      // a lookup is queued or running
	audited    bool      // as an aside's
	denied     bool      // the last answer left events mismatched
	foretold   bool      // the sequencer has been told of the commits that wait
}

func (s *stall) settled() bool { return !s.looking && s.owed.IsZero() }

// retryDue reports whether a question last asked at asked is due again. The gap
// grows with the age of the matter.
func retryDue(began, asked, now time.Time) bool {
	return now.Sub(asked) >= min(max(now.Sub(began)/3, shortestRetry), longestRetry)
}

// Query asks for the stored identities of DIDs.
type Query struct {
	DIDs []string
	// Disputed are those for which a host has spoken that their identity does not name.
	Disputed []string
	// Unaudited is for the caller to set, to those of Disputed whose audit logs the sequencer has yet to read.
	Unaudited []string
	// JustChanged is for the caller to set too, to those of Disputed that the directory has lately changed.
	JustChanged []string
	lines       []*line
	began       time.Time
	serial      uint64
	near        bool
	// Redactions had been made by then, and Watermark was the sequencer's.
	Redactions uint64
	Watermark  int64
}

func (q *Query) audited() map[string]bool {
	audited := make(map[string]bool, len(q.Disputed))
	for _, did := range q.Disputed {
		audited[did] = true
	}
	for _, did := range q.Unaudited {
		delete(audited, did)
	}
	return audited
}

func (c *Core) query(l *line) {
	switch {
	case l.querying:
	case c.nearVoter && l.identity == identity{} && len(l.items) > 0 && c.routine(l):
		c.nearQueries.push(l)
	default:
		c.queries.push(l)
	}
	l.querying = true
}

// SetFollowed says whether stored identities keep up with the directory. While they
// do not, the sequencer is asked about every event, and only a lookup speaks against one.
func (c *Core) SetFollowed(followed bool) { c.cache.bypassed = !followed }

// SetWatermark passes on the sequencer's. After a new one, it is asked about every account again.
func (c *Core) SetWatermark(watermark int64, now time.Time) {
	if watermark != c.watermark {
		c.watermark, c.watermarked = watermark, now
		c.cache.empty(now)
	}
}

// elsewhere reports whether events are mismatched because the account's identity names another host.
func (l *line) elsewhere() bool {
	return l.mismatched > 0 && l.identity != identity{} && l.identity.host != l.source.name
}

// Unasked counts the DIDs that wait for a query.
func (c *Core) Unasked() int { return c.queries.len() }

// NextQuery returns a query whose answer goes to Stored, or nil.
func (c *Core) NextQuery(now time.Time) *Query { return c.nextQuery(&c.queries, now) }

func (c *Core) nextQuery(from *fifo[*line], now time.Time) *Query {
	n := min(from.len(), queryLimit)
	if n == 0 {
		return nil
	}
	c.handedOut++
	q := &Query{DIDs: make([]string, n), lines: make([]*line, n), began: now, serial: c.serial, Redactions: c.cache.redactions, Watermark: c.watermark}
	for i := range n {
		q.lines[i] = from.pop()
		q.DIDs[i] = q.lines[i].did
		if a := q.lines[i].gone(); q.lines[i].elsewhere() || a != nil && a.gone.Foreign && !a.gone.Refused && !a.due {
			q.Disputed = append(q.Disputed, q.DIDs[i])
		}
	}
	return q
}

// Stored takes the answer to a query, which has an entry for each DID.
func (c *Core) Stored(q *Query, answer []control.StoredIdentity, now time.Time) {
	c.handedOut--
	audited := q.audited()
	for i, l := range q.lines {
		if q.near && !c.settles(l, &answer[i]) {
			c.queries.push(l)
			continue
		}
		if a := l.gone(); a != nil {
			a.audited, a.moot = audited[l.did], max(a.moot, answer[i].Relayed.Rev)
		}
		c.probed(l, &answer[i], q, now)
		if l.source.dropped || len(l.items) == 0 {
			l.querying = false
			continue
		}
		takenDown := answer[i].Fresh == control.NotStored
		if l.unsure() == 0 {
			l.querying = false
			c.noteTakedown(l, takenDown, q.Redactions)
			c.advance(l, now)
			continue
		}
		c.skipRelayed(l, answer[i].Relayed)
		c.noteTakedown(l, takenDown, q.Redactions)
		switch stored := answer[i]; {
		case l.unsure() == 0:
		case stored.Fresh > 0:
			c.learn(l, c.cache.put(l.did, stored.Identity, q.began, stored.Fresh), now)
		case l.stall != nil && l.stall.denied && l.identity.host != l.source.name:
			c.learn(l, l.identity, now)
		default:
			c.suspend(l, now) // for a lookup that begins after each event arrived
		}
		l.querying = false
		if l.stall != nil {
			l.stall.queried, l.stall.followed = q.began, answer[i].Fresh > 0 && !c.cache.bypassed
			l.stall.audited = audited[l.did]
			if l.stall.audited && slices.Contains(q.JustChanged, l.did) {
				c.foretell(l, now)
			}
			if c.feedDecides(l, now) {
				c.deny(l, q.began, now)
			}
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
