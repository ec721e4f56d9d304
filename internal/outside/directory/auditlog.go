package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
)

// maxAuditLog has room for thousands of operations.
const maxAuditLog = 4 << 20

// IsPLC reports whether a DID is one of the directory's.
func IsPLC(did string) bool { return strings.HasPrefix(did, "did:plc:") }

// FormerKey says at which host one was last in force, and until which Unix millisecond.
type FormerKey struct {
	Host  string
	Until int64
}

// AuditLog is what an account's audit log says. It is empty if no directory serves one.
type AuditLog struct {
	// All has the identity after each operation, even one that a later one has overruled.
	All     []model.Identity
	At      []int64 // the Unix milliseconds of each
	Present model.Identity
	// FormerKeys lacks those of overruled operations.
	FormerKeys map[sig.Key]FormerKey
	// Withheld says that the directory gave the document, and failed to give a log that it may have.
	Withheld bool
	// Lacking says that the directory keeps no log.
	Lacking bool
}

// Names reports whether a host has ever been the account's.
func (h *AuditLog) Names(host string) bool {
	return slices.ContainsFunc(h.All, func(id model.Identity) bool { return id.Host == host })
}

// AmendedAfter reports whether an operation other than the first is dated after a moment.
func (h *AuditLog) AmendedAfter(moment time.Time) bool {
	return len(h.At) > 1 && h.At[len(h.At)-1] > moment.UnixMilli()
}

// EndsWith reports whether the log has come as far as a change, which has no date if amended is 0.
func (h *AuditLog) EndsWith(present model.Identity, amended int64) bool {
	return len(h.At) > 0 && h.Present == present && (amended == 0 || h.At[len(h.At)-1] == amended)
}

// Last returns a copy of the log's end.
func (h *AuditLog) Last(operations int) AuditLog {
	from := max(0, len(h.All)-operations)
	return AuditLog{All: slices.Clone(h.All[from:]), At: slices.Clone(h.At[from:]), Present: h.Present}
}

// AuditLog reads the audit log of a did:plc. An error means that there was no answer.
func (c *Client) AuditLog(ctx context.Context, did string) (log AuditLog, failure error) {
	if err := c.awaitLookup(ctx); err != nil {
		return AuditLog{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for _, r := range c.resolvers {
		_, err := r.call(ctx, func() (_ model.Identity, err error) {
			if log, err = c.getAuditLog(ctx, r.url, did); hasNoLog(err) {
				err = nil
			}
			return log.Present, err
		})
		if err == nil && len(log.All) > 0 {
			return log, nil
		}
		if err != nil {
			failure = fmt.Errorf("read the audit log of %.100s: %w", did, err)
		}
	}
	return AuditLog{}, failure
}

// hasNoLog reports a failure that is the server's answer to a request for an audit log.
func hasNoLog(err error) bool { return namesNobody(err) || isAbsent(err) }

func (c *Client) getAuditLog(ctx context.Context, directory, did string) (AuditLog, error) {
	body, err := c.get(ctx, directory, "/"+url.PathEscape(did)+"/log/audit", maxAuditLog)
	if err != nil {
		return AuditLog{}, err
	}
	return c.readAuditLog(did, body)
}

func (h *AuditLog) noteReplaced(by sig.Key, millis int64) {
	if !h.Present.Exists() || h.Present.Key == by {
		return
	}
	if h.FormerKeys == nil {
		h.FormerKeys = map[sig.Key]FormerKey{}
	}
	h.FormerKeys[h.Present.Key] = FormerKey{h.Present.Host, millis}
}

func (c *Client) readAuditLog(did string, body []byte) (log AuditLog, err error) {
	var lines []json.RawMessage
	if err := decode(body, &lines); err != nil {
		return AuditLog{}, err
	}
	log.Present = model.Unusable
	for _, line := range lines {
		e, err := c.readEntry(line)
		if err != nil || e.DID != did {
			return AuditLog{}, fmt.Errorf("%.80q is not an operation of the account's", line)
		}
		log.All, log.At = append(log.All, e.Identity), append(log.At, e.millis)
		if !e.nullified {
			log.noteReplaced(e.Identity.Key, e.millis)
			log.Present = e.Identity
		}
	}
	return log, nil
}
