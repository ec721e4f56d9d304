package directory

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
)

// Trace is Resolve by way of the audit log, which costs the same one request and also tells where the account has been.
// Where there is no log to be had, the document answers.
func (c *Client) Trace(ctx context.Context, did string) (identity model.Identity, log AuditLog, err error) {
	identity, err = c.resolve(ctx, did, func(ctx context.Context, s *server, did string) (identity model.Identity, err error) {
		identity, log, err = c.fetchTraced(ctx, s, did)
		return identity, err
	})
	return identity, log, err
}

func (c *Client) fetchTraced(ctx context.Context, s *server, did string) (model.Identity, AuditLog, error) {
	if !s.logs.worthAsking(time.Now()) {
		identity, err := c.fetch(ctx, s, did)
		return identity, AuditLog{Lacking: true}, err
	}
	log, err := c.getAuditLog(ctx, s.url, did)
	refusal := outbound.Refusal(err)
	switch {
	case len(log.All) > 0:
		s.logs.served()
		return log.Present, log, nil
	case refusal.Status == http.StatusNotFound && strings.HasPrefix(refusal.Message, unknownMessage):
		return model.Unusable, AuditLog{}, nil
	case refusal.Status == http.StatusTooManyRequests, refusal.RetryAfter > 0:
		return model.Unusable, AuditLog{}, err
	}
	c.ChargeLookup()
	withheld := err != nil && !hasNoLog(err)
	identity, err := c.fetch(ctx, s, did)
	if identity.Exists() && !withheld {
		s.logs.lacked()
	}
	return identity, AuditLog{Withheld: withheld, Lacking: !withheld}, err
}

const (
	// A directory that has had no log for so many accounts, and never one, is asked for another in each logRetry.
	lackedLogs = 8
	logRetry   = 10 * time.Second
)

// logRecord spares a directory with no audit logs a second request for each lookup. It is safe for concurrent use.
type logRecord struct {
	mu     sync.Mutex
	serves bool
	lacks  int
	asked  time.Time
}

func (r *logRecord) worthAsking(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.serves && r.lacks >= lackedLogs && now.Sub(r.asked) < logRetry {
		return false
	}
	r.asked = now
	return true
}

func (r *logRecord) served() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serves = true
}

func (r *logRecord) lacked() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lacks++
}

// Past tells where an account has been before it had an identity. Amended, if not 0, is the Unix milliseconds of the operation that
// gave it that. Where the log falls short, as a cached one may, the account may have been anywhere.
func (h *AuditLog) Past(present model.Identity, amended int64) model.Past {
	n := len(h.All)
	for n > 0 && h.All[n-1] != present && h.At[n-1] > amended { // the log can also be ahead of the feed
		n--
	}
	switch {
	case len(h.All) == 0 && amended == 0 && !h.Withheld:
		return model.Past{}
	case n == 0:
		return model.UnknownPast(0, amended)
	}
	var past model.Past
	var last model.Identity
	var leftPresent int64
	for i, next := range h.All[:n] {
		if next.Deleted() { // if that is undone, no other host has had the account
			continue
		}
		if next.Host != last.Host {
			past.Since = h.At[i]
			if last.Exists() {
				past.Hosts, past.Keys = past.Hosts.With(last.Host), past.Keys.With(string(last.Key[:]))
				past.Left = cmp.Or(past.Left, past.Since)
			}
			if last.Host == present.Host {
				leftPresent = cmp.Or(leftPresent, past.Since)
			}
		}
		last = next
	}
	if h.All[n-1] != present || h.At[n-1] < amended {
		return model.UnknownPast(cmp.Or(leftPresent, h.At[n-1]), amended)
	}
	past.Left = cmp.Or(leftPresent, past.Left)
	return past
}
