package accounts

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Every event of an account gets its seq in this file.

// Telling is an event that has just been given its seq.
type Telling struct {
	DID  string
	Kind event.Kind // as consumers get it, so a commit that goes out as a #sync is event.Sync
	Seq  model.Seq
	Home model.HostID
	// Head and Status are what consumers have now, and Was and WasStatus what they had before.
	Head, Was         model.Head
	Status, WasStatus model.Status
	// Listed is what they had before, if Was is zero. Claim is that of a commit.
	Listed model.Listed
	Claim  *model.Claim
	// Broken says that they may have lacked something of Was, so that a #sync matters even if the tree is the same.
	Broken bool
	// Own is set if the relay wrote the event, which is otherwise stored At.
	Own bool
	At  storage.Spot
}

// Observer follows what consumers are told. It must not keep the Telling.
type Observer interface {
	Told(*Telling)
	// BeganLate says that consumers may lack an account's records, as when its first commit builds on one that never came.
	BeganLate(did string, home model.HostID)
	// Arrived says that listRepos shows a head whose records no event has brought: its first, or again another.
	Arrived(did string, home model.HostID, again bool)
	// Headless says whether a host has an active account of which no head is known.
	Headless(did string, host model.HostID, active bool)
	// DeletedUntold says that an account has been deleted, which its takedown keeps from the feed.
	DeletedUntold(did string)
}

// Told is what consumers were last told of an account.
func (m *Machine) Told(did string) model.Told {
	a := m.account(did)
	return model.Told{Home: a.Place.Home, Head: a.Told.Head, Listed: a.Told.Listed, Active: !a.Told.Status.Inactive}
}

// observe comes after an event has its seq, and before the account shows it.
func (m *Machine) observe(a open, kind event.Kind, head model.Head, status model.Status, c *model.Claim, at storage.Spot) {
	if m.Observer != nil {
		m.telling = Telling{
			DID: a.did, Kind: kind, Seq: m.Totals.Head, Home: a.Place.Home, Head: head, Was: a.Told.Head, Listed: a.Told.Listed, Claim: c,
			Status: status, WasStatus: a.Told.Status, Broken: a.Told.Broken, Own: at == storage.Spot{}, At: at,
		}
		m.Observer.Told(&m.telling)
	}
}

func (m *Machine) sequenceOwn(ev *event.Event) {
	m.storage.SequenceOwn(model.Payload(nil).Append(ev, m.At))
}

// accept relays a commit or a #sync of the present host and key.
func (m *Machine) accept(a open, c *model.Claim, at storage.Spot) {
	m.hearActivity(a)
	m.payIdentity(a)
	m.relay(a, c, at)
}

// relay has a commit that does not chain go out as a #sync.
func (m *Machine) relay(a open, c *model.Claim, at storage.Spot) {
	chains, listed, kind := m.chains(a, c), a.Told.Listed.Rev, event.Sync
	a.Told.Broken = m.beginChain(a, c) || a.Told.Broken
	switch {
	case c.Kind == model.ClaimCommit && (a.Told.Broken || !chains):
		at.Width = cmp.Or(at.Width, event.MaxOps) + 1 // the records feed gives its ops and then the break
		m.storage.SequenceWithSince(at, model.AsPlainSync)
	case c.Kind == model.ClaimSync && at.Width > 1: // ingest made it of a commit
		m.storage.SequenceWithSince(at, model.AsPlainSync)
	case c.Kind == model.ClaimSync:
		m.storage.Sequence(at)
	case c.LacksSince() && a.hasHead():
		kind = event.Commit
		m.storage.SequenceWithSince(at, a.Told.Head.Rev)
	default:
		kind = event.Commit
		m.storage.Sequence(at)
	}
	if listed != 0 { // a sweep found it first
		m.arrivals[a.Place.Home]++
	}
	if kind == event.Commit && !a.hasHead() && c.Since != listed && m.Observer != nil && c.Since.Time().After(m.hosts.ByID(a.Place.Home).Added) {
		m.Observer.BeganLate(a.did, a.Place.Home)
	} else if !a.listable() && m.Observer != nil && !m.Reached(model.Version7) { // from then on the Telling says enough
		m.Observer.Arrived(a.did, a.Place.Home, false)
	}
	m.setHead(a, kind, c.Head, c, at)
	if kind == event.Commit && m.Reached(model.Version7) {
		m.compareWithList(a, c, listed)
	}
	a.Told.ListsImport = false
	if last := &a.Seen.LastCommit; !last.sameStream(c) || c.HostSeq > last.Seq {
		a.Told.Rebuilt = a.Told.Unheard != 0 && a.rebuiltSince(c) && m.Reached(model.Version7)
		*last = sightingOf(c)
	}
}

// sync sends the relay's own #sync.
func (m *Machine) sync(a open, head model.Head, frame model.Payload) {
	m.hearActivity(a)
	m.payIdentity(a)
	m.storage.SequenceOwn(frame)
	m.setHead(a, event.Sync, head, nil, storage.Spot{})
	a.Told.Withheld = nil // the host's present head is past all that it wrote then, whatever revs were claimed
}

func (m *Machine) setHead(a open, kind event.Kind, head model.Head, c *model.Claim, at storage.Spot) {
	m.observe(a, kind, head, a.Told.Status, c, at)
	told, seen := &m.change(a).Told, &a.Seen
	told.Head, told.Listed, told.Broken = head, model.Listed{}, false
	if m.Reached(model.Version7) {
		told.Silence = told.Silence.BrokenAt(m.Totals.NextMicros-1, m.storage.Keeping())
	}
	seen.Refused, seen.HeadHidden = 0, false
	if kind == event.Sync {
		told.Unheard = 0
	}
	if a.Ahead.Rev <= head.Rev {
		a.Ahead.Rev = 0
	}
	told.forgetWithheld()
	m.restartGapClock(a)
	if seen.Rev <= head.Rev {
		seen.show(0)
	}
	if seen.Course == rewound || seen.Rev == 0 {
		seen.follow()
	}
	if max(a.Parked.Rev, a.Parked.Mislaid.Reread) <= head.Rev {
		a.Parked = parking{Count: a.Parked.Count, From: a.Parked.From}
	}
}

func (s *seen) show(rev tid.TID) {
	if rev != s.Rev {
		s.Rev, s.ListedAt = rev, 0
	}
}

func (s *seen) follow() { s.Course, s.StalledAt = following, 0 }

// tell sends the relay's own #account, if consumers have another status.
func (m *Machine) tell(a open) {
	switch status := a.status(); {
	case status == a.Told.Status, a.defers(status):
	case a.Resolved == 0: // the DID may be mistyped
	case a.Ban.TakenDown || a.Told.StatusSeq != 0:
		m.announce(a, status)
	case a.Place.Held && !a.Identity.Deleted():
		if a.listable() { // and so shown as throttled
			m.change(a).Told.Status = status
		}
	case a.known() || !a.Identity.Deleted():
		m.announce(a, status)
	}
}

func (m *Machine) announce(a open, status model.Status) {
	m.sequenceOwn(event.NewAccount(a.did, !status.Inactive, status.Reason))
	m.setToldStatus(a, status, storage.Spot{})
}

// passOn relays a host's own #account. The lexicon lets that leave out the reason, which then looks like model.Absent.
func (m *Machine) passOn(a open, status model.Status, at storage.Spot) {
	paused := status == model.Absent && (a.Told.Paused || !a.Told.Status.Gone())
	m.storage.Sequence(at)
	m.setToldStatus(a, status, at)
	a.Told.Paused = paused
}

func (m *Machine) setToldStatus(a open, status model.Status, at storage.Spot) {
	m.observe(a, event.Account, a.Told.Head, status, nil, at)
	if a.Told.Status.Gone() && !a.Told.Paused && !status.Gone() {
		m.breakChain(a)
	}
	told := &m.change(a).Told
	told.Status, told.StatusSeq, told.Paused = status, m.Totals.Head, false
}

// breakChain records that consumers may have dropped what they had of the account.
func (m *Machine) breakChain(a open) {
	if a.listable() {
		m.change(a).Told.Broken = true
	}
}

// tellIdentity sends the host's #identity, or with a zero Spot the relay's own.
func (m *Machine) tellIdentity(a open, at storage.Spot) {
	if at == (storage.Spot{}) {
		m.sequenceOwn(&event.Event{Kind: event.Identity, DID: a.did})
	} else {
		m.storage.Sequence(at)
	}
	m.observe(a, event.Identity, a.Told.Head, a.Told.Status, nil, at)
	m.change(a).Told.OldIdentity = false
}
