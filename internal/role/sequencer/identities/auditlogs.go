package identities

import (
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/directory"
)

// A refused commit can show that an account's chain began too late, and then causes a #sync. Anyone can copy
// a rev, so it counts only if its host may once have been the account's. The directory's audit log tells.

const (
	// auditInterval paces the requests. A refusal whose account has no audit log is believed.
	auditInterval = 100 * time.Millisecond
	mostAuditLogs = 1 << 14
	mostUnread    = 256
	// A directory that fails a request auditTries times, while it is otherwise well, has no such log to give.
	auditTries = 5
)

// audit is an account's audit log, as far as the directory has given it.
type audit struct {
	directory.AuditLog
	queued, answered bool
	failures         int
}

// requestAuditLogs has the audit logs read of accounts for which another host has spoken. It returns those whose refusals must wait for that.
func (ids *Leader) requestAuditLogs(dids []string) (unaudited []string) {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	for _, did := range dids {
		a, known := ids.auditLogs.Get(did)
		if !known {
			a = &audit{answered: !directory.IsPLC(did)}
		}
		if !a.answered && !a.queued && len(ids.unread) < mostUnread {
			ids.auditLogs.Add(did, a)
			a.queued, ids.unread = true, append(ids.unread, did)
		}
		if !a.answered && a.failures < auditTries {
			unaudited = append(unaudited, did)
		}
	}
	return unaudited
}

// keepAuditLog spares an account that has moved the line for a log which its first lookup has just read, or found lacking.
// It needs the mutex.
func (ids *Leader) keepAuditLog(did string, audited *directory.AuditLog, present model.Identity, amended int64) {
	moved := slices.ContainsFunc(audited.All, func(was model.Identity) bool { return was.Host != present.Host })
	if audited.Lacking || moved && audited.EndsWith(present, amended) && audited.AmendedAfter(ids.Now().Add(-model.ReplayWindow)) {
		ids.auditLogs.Add(did, &audit{AuditLog: *audited, answered: true})
	}
}

func (ids *Leader) readAuditLog() error {
	ids.mu.Lock()
	if len(ids.unread) == 0 {
		ids.mu.Unlock()
		return nil
	}
	did := ids.unread[0]
	ids.unread = ids.unread[1:]
	into, wanted := ids.auditLogs.Peek(did) // a change of the account's removes it
	ids.mu.Unlock()
	if !wanted {
		return nil
	}
	audited, unanswered := ids.Directory.AuditLog(ids.Ctx, did)
	outage, _ := ids.DirectoryProblem()
	failed := unanswered != nil && outage == ""
	ids.mu.Lock()
	defer ids.mu.Unlock()
	into.AuditLog, into.queued, into.answered = audited, false, unanswered == nil
	if failed { // the next dispute asks again
		into.failures++
	}
	return nil
}

// auditLog is empty unless it has been read.
func (ids *Leader) auditLog(did string) directory.AuditLog {
	ids.mu.Lock()
	defer ids.mu.Unlock()
	if known, ok := ids.auditLogs.Get(did); ok {
		return known.AuditLog
	}
	return directory.AuditLog{}
}

// clearStrangers takes the revs out of each refusal from a host that the account has never had, and lists those from one that it has.
func (ids *Leader) clearStrangers(claims model.Claims) (former []int) {
	for i := range claims {
		c := &claims[i]
		if c.Kind != model.ClaimRefusal || c.Head.Rev == 0 {
			continue
		}
		switch audited := ids.auditLog(c.DID); {
		case len(audited.All) == 0:
		case audited.Names(ids.State.HostName(c.Host)):
			former = append(former, i)
		case ids.Gate.Current():
			if stored, err := ids.State.Accounts([]string{c.DID}); err == nil && stored[0].Identity == audited.Present {
				c.Head.Rev, c.Since = 0, 0
			}
		}
	}
	return former
}

var errStaleAnswer = errors.New("its answer differs from what it has said before, and its audit log does not lead from that to this")

// checkAnswer holds an answer that would replace a followed identity against the audit log. The feed has either
// yet to show a change, or has missed one, or the answer is from a cache that has outlasted the feed's word.
func (ids *Leader) checkAnswer(did string, l *lookup, answer model.Identity) (model.Identity, error) {
	accounts, err := ids.State.Accounts([]string{did})
	if err != nil {
		return answer, err
	}
	stored := &accounts[0]
	if answer == model.Unusable || answer == stored.Identity || !directory.IsPLC(did) || !ids.Gate.Current() ||
		stored.Resolved.IsZero() || ids.Now().Sub(stored.Resolved) > model.IdentityLifetime || ids.distrusted(stored) {
		return answer, nil
	}
	switch audited, err := ids.Directory.AuditLog(ids.Ctx, did); {
	case err != nil || len(audited.All) == 0:
		return answer, err
	case !slices.Contains(audited.All, stored.Identity):
		ids.contested.add(did, time.Now())
		return answer, errStaleAnswer
	default:
		l.audited = audited
		return audited.Present, nil
	}
}
