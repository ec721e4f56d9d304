package triage

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
)

// A voter in the reader's own zone is a second cache, for the lines that the first would have served.

// SetNearVoter says whether there is one.
func (c *Core) SetNearVoter(exists bool) { c.nearVoter = exists }

// routine reports that an identity is all that the line needs.
func (c *Core) routine(l *line) bool {
	return !c.cache.bypassed && l.stall == nil && l.gone() == nil && !slices.ContainsFunc(l.items, (*Item).reread)
}

// settles reports whether a near voter's answer will do. It may be old, so only the leader's may speak against an event.
func (c *Core) settles(l *line, answer *control.StoredIdentity) bool {
	return answer.Fresh > 0 && c.routine(l) && c.cache.compact(answer.Identity).host == l.source.name
}

// NextNearQuery returns a query whose answer goes to Stored, or nil. What that leaves open goes on to NextQuery.
func (c *Core) NextNearQuery(now time.Time) *Query {
	q := c.nextQuery(&c.nearQueries, now)
	if q != nil {
		q.near = true
	}
	return q
}
