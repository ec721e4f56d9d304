package sequencer

import (
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/backoff"
)

// A refused commit may be the only sign of an account that has moved to a silent host. If no audit log tells its
// sender from a stranger, the host that the directory names is asked. Only if that has a recent head is the account
// counted and checked there, so a stranger gains nothing but these paced calls.

const (
	// One call begins in each leadInterval, and a sender has one at a time, senderPause apart.
	leadInterval, senderPause = 100 * time.Millisecond, time.Second
	// Beyond mostLeads in all, a sender has fewLeads.
	leadsPerSender, mostLeads, fewLeads = 1024, 1 << 14, 4
)

// leadRetry ends a lead once it has reached its longest pause.
var leadRetry = backoff.Doubling{First: 5 * time.Second, Most: time.Hour}

// leads are the accounts to ask about. Senders take turns. It is safe for concurrent use.
type leads struct {
	mu       sync.Mutex
	bySender map[model.HostID]*leadSender
	turns    []*leadSender // those with no call running
	count    int
}

type leadSender struct {
	id    model.HostID
	next  time.Time
	tries map[string]attempt
}

func (l *leads) add(sender model.HostID, did string) {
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
	if _, has := s.tries[did]; !has && (len(s.tries) < fewLeads || len(s.tries) < leadsPerSender && l.count < mostLeads) {
		s.tries[did] = attempt{}
		l.count++
	}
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
	l.turns = slices.DeleteFunc(l.turns, func(s *leadSender) bool {
		idle := len(s.tries) == 0 && !now.Before(s.next)
		if idle {
			delete(l.bySender, s.id)
		}
		return idle
	})
	return nil, ""
}

func (l *leads) end(s *leadSender, did string, answered bool, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turns = append(l.turns, s)
	if wait := leadRetry.Next(s.tries[did].wait); !answered && wait < leadRetry.Most {
		s.tries[did] = attempt{wait: wait, next: now.Add(wait)}
		return
	}
	delete(s.tries, did)
	l.count--
}

// noteLeads takes the refusals of a batch that no audit log has cleared or borne out.
func (o *leadership) noteLeads(b *model.Batch) {
	for i := range b.Claims {
		c := &b.Claims[i]
		if c.Kind != model.ClaimRefusal || c.Head.Rev == 0 {
			continue
		}
		if _, former := slices.BinarySearch(b.Former, i); former {
			continue
		}
		if host, _ := o.hostOfUnread(c.DID); host != "" && host != o.state.HostName(c.Host) {
			o.leads.add(c.Host, c.DID)
		}
	}
}

// hostOfUnread is empty for an account that has a head or a check.
func (o *leadership) hostOfUnread(did string) (string, error) {
	stored, err := o.state.Accounts([]string{did})
	if err != nil || stored[0].Head.Rev != 0 || stored[0].Mark != 0 {
		return "", err
	}
	return stored[0].Identity.Host, nil
}

// followLeads returns a task, whose questions are added to calls.
func (o *leadership) followLeads(calls *sync.WaitGroup) task {
	return func() error {
		if !o.state.Summary().View.Reached(model.Version6) {
			return nil
		}
		if s, did := o.leads.take(time.Now()); s != nil {
			calls.Go(func() { o.leads.end(s, did, o.followLead(did) == nil, time.Now()) })
		}
		return nil
	}
}

func (o *leadership) followLead(did string) error {
	host, err := o.hostOfUnread(did)
	if host == "" {
		return err
	}
	if err := o.state.Admissible(host); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(o.ctx, describeTime)
	defer cancel()
	rev, _, err := o.LatestCommit(ctx, host, did)
	if err == nil && (o.now().Sub(rev.Time()) < model.ReplayWindow || model.IsCounter(rev)) {
		_, err = o.commit(o.ctx, &state.Command{Identities: &state.Identities{Unread: []string{did}}})
	}
	return err
}
