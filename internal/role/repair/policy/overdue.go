package policy

import (
	"strings"
	"time"
)

const (
	// OverdueAfter is how long an account may be behind its host, for whatever reason, before consumers are told so.
	OverdueAfter = 2 * time.Minute
	// SiteGoneAfter is how long a did:web's events may wait for its site before its host's word can end the account.
	SiteGoneAfter = time.Minute
)

// isBehind reports an account that consumers have as active and in step, and whose host has answered with more than they may have.
func (c *Case) isBehind() bool {
	a := &c.Current
	told, commit := a.Latest()
	ahead := c.Answer.Rev > told && c.Answer.Commit != commit
	paused := c.Answer.Status.Inactive && !Settling(a, c.Now)
	owed := a.OwesSync && !a.Rewound && c.hostIsAt(a.Head)
	seemsInStep := told != 0 && !a.StatusUnknown && !a.Status().Inactive && a.Stalled.IsZero()
	return (ahead || paused || owed) && seemsInStep && a.Mark != 0 && a.Identity == c.Basis.Identity
}

// UntilOverdue returns how soon consumers are to be told that an account is desynchronized, if they are.
// It also goes by when a sweep saw the difference, which outlasts the host's reader.
func (h *Attempts) UntilOverdue(c *Case, now time.Time) (left time.Duration, behind bool) {
	if !c.isBehind() || h.behindSince.IsZero() || c.Current.Head != h.behindAt {
		return 0, false
	}
	age := now.Sub(h.behindSince)
	if a := &c.Current; !a.ShownAt.IsZero() && a.Shown > a.Head.Rev {
		age = max(age, c.Now.Sub(a.ShownAt))
	}
	return OverdueAfter - age, true
}

// Overdue reports that this time has come.
func (h *Attempts) Overdue(c *Case, now time.Time) bool {
	left, behind := h.UntilOverdue(c, now)
	return behind && left <= 0
}

// OutlivesItsSite reports an answer that ends a did:web, whose site may be gone with it. A deactivation does not, and stays behind the commits before it.
func (c *Case) OutlivesItsSite() bool {
	return strings.HasPrefix(c.Basis.DID, "did:web:") && c.Answer.endsAccount()
}
