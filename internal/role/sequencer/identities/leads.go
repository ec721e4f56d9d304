package identities

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/backoff"
)

// A refused commit may be the only sign of an account that has moved to a silent host. Unless the audit log shows its
// sender to be a stranger, the host that the directory names is asked. Only if that has a recent head is the account
// counted and checked there, so a stranger gains nothing but these paced calls.
//
// Such a commit is a lead for as long as the state has it set aside. A leader keeps only the pace, and which it has ended.

// One call begins in each leadInterval, and a sender has one at a time, senderPause apart.
const leadInterval, senderPause = 100 * time.Millisecond, time.Second

const headTimeout = 8 * time.Second

var leadRetry = backoff.Doubling{First: 5 * time.Second, Most: 10 * time.Minute}

// leads are the accounts to ask about. Senders take turns. It is safe for concurrent use.
type leads struct {
	mu       sync.Mutex
	bySender map[model.HostID]*leadSender
	turns    []*leadSender // those with no call running
}

type attempt struct {
	wait time.Duration
	next time.Time
}

type leadSender struct {
	id   model.HostID
	next time.Time
	// revs has the last refused rev of each account, as of an edition of the sender's rows.
	edition uint64
	revs    map[string]tid.TID
	tries   map[string]attempt // of those that have not ended
}

// outdated forgets the senders that have nothing set aside, and returns those whose rows have changed.
func (l *leads) outdated(editions map[model.HostID]uint64) (senders []model.HostID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.bySender, func(id model.HostID, _ *leadSender) bool { return editions[id] == 0 })
	l.turns = slices.DeleteFunc(l.turns, func(s *leadSender) bool { return l.bySender[s.id] != s })
	for id, edition := range editions {
		if s := l.bySender[id]; s == nil || s.edition != edition {
			senders = append(senders, id)
		}
	}
	return senders
}

// update takes a sender's refused revs. Those that are new become leads, as far as sift keeps them.
func (l *leads) update(sender model.HostID, edition uint64, revs map[string]tid.TID, sift func(dids []string) ([]string, error)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySender == nil {
		l.bySender = map[model.HostID]*leadSender{}
	}
	s := l.bySender[sender]
	if s == nil {
		s = &leadSender{id: sender, tries: map[string]attempt{}}
		l.bySender[sender], l.turns = s, append(l.turns, s)
	}
	var news []string
	for did, rev := range revs {
		if _, open := s.tries[did]; !open && s.revs[did] != rev {
			news = append(news, did)
		}
	}
	news, err := sift(news)
	if err != nil {
		return err
	}
	s.edition, s.revs = edition, revs
	maps.DeleteFunc(s.tries, func(did string, _ attempt) bool { return revs[did] == 0 })
	for _, did := range news {
		s.tries[did] = attempt{}
	}
	return nil
}

// take returns nil if nothing is due. Otherwise the caller owes a call to end.
func (l *leads) take(now time.Time) (*leadSender, string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, s := range l.turns {
		if now.Before(s.next) {
			continue
		}
		for did, try := range s.tries {
			if !now.Before(try.next) {
				l.turns, s.next = slices.Delete(l.turns, i, i+1), now.Add(senderPause)
				return s, did
			}
		}
	}
	return nil, ""
}

func (l *leads) end(s *leadSender, did string, answered bool, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turns = append(l.turns, s)
	if try, open := s.tries[did]; open && !answered {
		wait := leadRetry.Next(try.wait)
		s.tries[did] = attempt{wait: wait, next: now.Add(wait)}
		return
	}
	delete(s.tries, did)
}

// findLeads compares the leads with what the hosts have set aside.
func (ids *Leader) findLeads() error {
	editions := ids.State.SetAsideEditions()
	for _, sender := range ids.leads.outdated(editions) {
		name := ids.State.HostName(sender)
		revs := map[string]tid.TID{}
		for _, run := range ids.State.SetAside(&model.Host{ID: sender, Name: name}) {
			if run.Foreign && run.Refused && run.LastRev != 0 {
				revs[run.DID] = run.LastRev
			}
		}
		err := ids.leads.update(sender, editions[sender], revs, func(dids []string) (unread []string, err error) {
			accounts, err := ids.State.Accounts(dids)
			for i := range accounts {
				if unreadElsewhere(&accounts[i], name) {
					unread = append(unread, dids[i])
				}
			}
			return unread, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unreadElsewhere reports an account that is at another host than the sender, or has a tombstone, and has neither a head nor a check.
func unreadElsewhere(a *model.Account, sender string) bool {
	return a.Head.Rev == 0 && a.Mark == 0 && (a.Identity.Exists() && a.Identity.Host != sender || a.Identity.Deleted() && !a.Resolved.IsZero())
}

// followLeads returns a task, whose questions are added to calls.
func (ids *Leader) followLeads(calls *sync.WaitGroup) leading.Task {
	return func() error {
		if s, did := ids.leads.take(time.Now()); s != nil {
			calls.Go(func() { ids.leads.end(s, did, ids.followLead(ids.State.HostName(s.id), did) == nil, time.Now()) })
		}
		return nil
	}
}

var errUnaudited = errors.New("the account's audit log is yet to be read")

func (ids *Leader) followLead(sender, did string) error {
	stored, err := ids.State.Accounts([]string{did})
	if err != nil || !unreadElsewhere(&stored[0], sender) {
		return err
	}
	if !stored[0].Identity.Exists() {
		return errors.New("the account has a tombstone, which may be undone")
	}
	if len(ids.requestAuditLogs([]string{did})) > 0 {
		return errUnaudited
	}
	if audited := ids.auditLog(did); audited.Present == stored[0].Identity && !audited.Names(sender) {
		return nil
	}
	host := stored[0].Identity.Host
	if err := ids.State.Admissible(host); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ids.Ctx, headTimeout)
	defer cancel()
	rev, _, err := ids.LatestCommit(ctx, host, did)
	if err == nil && (ids.Now().Sub(rev.Time()) < model.ReplayWindow || model.IsCounter(rev)) {
		_, err = ids.Commit(ids.Ctx, &state.Command{Identities: &state.Identities{Unread: []string{did}}})
	}
	return err
}
