package legacy

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Judge decides the claims of a batch, moves its hosts' cursors, and returns what it has refused.
func (m *Machine) Judge(b *model.Batch) (refused []model.RefusedClaim) {
	at := storage.Spot{Location: b.Location}
	for i := range b.Claims {
		c := &b.Claims[i]
		if i < len(b.Ops) && m.Upgraded() {
			at.Width = max(b.Ops[i], 1)
		}
		var verdict model.Verdict
		if _, disputed := slices.BinarySearch(b.Disputed, i); disputed {
			verdict = m.judgeDisputed(b.Node, *c, at)
		} else {
			verdict = m.judge(b.Node, c, at)
		}
		m.verdicts[verdict]++
		// Moving a host makes it replay, so replays must not be a reason to move it again.
		if verdict != model.Replayed && verdict != model.StaleAssignment {
			m.hosts.AddLoad(m.hosts.ByID(c.Host))
		}
		if c.Kind != model.ClaimRefusal {
			at.Index++
		}
		if !slices.Contains([]model.Verdict{model.Sequenced, model.Replayed, model.Parked, model.Noted}, verdict) {
			refused = append(refused, model.RefusedClaim{Index: i, Verdict: verdict})
		}
	}
	for _, p := range b.Progress {
		if h := m.hosts.Assigned(b.Node, p.Host, p.Assignment); h != nil {
			m.hosts.Advance(h, p.Position)
		}
	}
	return refused
}

// judge decides one claim, and acts on the decision.
func (m *Machine) judge(from model.NodeID, c *model.Claim, at storage.Spot) model.Verdict {
	h := m.hosts.Assigned(from, c.Host, c.Assignment)
	if h == nil {
		return model.StaleAssignment
	}
	m.hosts.NoteClaimed(h, c)
	a := m.account(c.DID)
	if a.Identity.Host != h.Name {
		if a.Identity.Exists() && a.Mark == 0 {
			m.note(a, "refused an event from "+h.Name+", which the directory does not name")
		}
		if c.Kind != model.ClaimRefusal || m.mayBeFormerHosts(a, c) {
			m.noteUnheard(a, c)
		}
		if c.Kind == model.ClaimRefusal {
			return model.Noted
		}
		m.followLostStart(a, c)
		return model.WrongHost
	}
	if a.Home != h.ID {
		m.arrivals[h.ID]++
	}
	m.moveHome(a, h)
	if a.Held {
		return m.judgeHeld(a, c)
	}
	// A resync lets parked commits out in steps. These would pass over the rest, so that goes first.
	if (c.Kind == model.ClaimSync || c.Kind == model.ClaimAccount) && a.Parked > 0 && !a.status().Inactive && m.Reached(model.Version5) {
		m.releaseParked(a)
	}
	switch c.Kind {
	case model.ClaimCommit, model.ClaimSync:
		return m.judgeCommit(a, c, at)
	case model.ClaimIdentity, model.ClaimAccount:
		return m.judgeNotice(a, c, at)
	}
	m.noteUnheard(a, c)
	m.mark(a, "refused an event: "+c.Reason)
	a.Refused = m.Upgraded()
	return model.Noted
}

// followLostStart has an account checked whose first commit was on its way when it moved.
// Ingest has verified that commit, so this is not a stranger's word.
func (m *Machine) followLostStart(a open, c *model.Claim) {
	if m.Upgraded() && c.Head.Rev != 0 && a.Resolved != 0 && !a.hasHead() && a.Mark == 0 {
		m.change(a).Missed = true
		m.followMove(a)
	}
}

func (m *Machine) judgeCommit(a open, c *model.Claim, at storage.Spot) model.Verdict {
	if a.hasHead() && c.Head.Rev <= a.Head.Rev && !m.signsAgain(a, c) {
		// An old rev in a new event is a replay, or the first sign of a rewind.
		// A resync may have overtaken it, and it is then the only sign that the account is active again.
		switch {
		case c.Head != a.Head && a.LastCommit.precedes(c):
			m.mark(a, "the host sent a rev that is not above the last one")
			if c.Head.Rev == a.Unheard && m.Reached(model.Version5) { // the chain began with its successor
				m.noteUnheard(a, c)
			}
		case a.HostStatus.Inactive && a.LastNotice.precedes(c) && m.Upgraded():
			m.mark(a, "the host sent a commit while the account was inactive")
		}
		return model.Replayed
	}
	switch {
	case c.Key != a.Identity.Key:
		m.noteUnheard(a, c)
		m.mark(a, "refused a commit signed with a key that the directory has replaced")
		a.Refused = m.Upgraded()
		return model.WrongKey
	case a.TakenDown:
		m.noteUnheard(a, c)
		m.change(a).Missed = true
		return model.TakenDown
	}
	if c.Head.Rev > a.Listed.Rev || c.Kind == model.ClaimSync && c.Head.Rev == a.Listed.Rev { // it is no backlog from before its host listed the account
		m.adoptListed(a)
	}
	switch stray := m.mayBeStray(a, c); {
	case a.hasHead() && c.Head.Rev <= a.Head.Rev && !m.signsAgain(a, c): // the commits that it has borne out reach so far
		return model.Replayed
	case a.HostStatus.Inactive:
		m.park(a, c, at)
		m.mark(a, "the host sent a commit while the account was inactive")
		return model.Parked
	case stray:
		m.park(a, c, at)
		m.mark(a, "a commit may be from when the account was at another host")
		return model.Parked
	case !m.chains(a, c):
		m.parkBehindGap(a, c, at)
		m.mark(a, "a commit does not chain from the last one relayed")
		return model.Parked
	}
	m.accept(a, c, at)
	m.releaseParked(a)
	return model.Sequenced
}

// signsAgain reports a #sync of the account's very head under a new signature, as a new host may send.
func (m *Machine) signsAgain(a open, c *model.Claim) bool {
	isNews := !a.LastCommit.sameStream(c) || a.LastCommit.precedes(c)
	return c.Kind == model.ClaimSync && c.Head.SignsAgain(a.Head) && isNews && m.Reached(model.Version5)
}

// chains reports whether a claim with a higher rev may follow the head. A #sync
// always may, since it announces the break, and so may an account's first commit.
func (m *Machine) chains(a open, c *model.Claim) bool {
	first := !a.hasHead() && (!a.OwesSync || m.Reached(model.Version3)) && !m.leavesListed(a, c)
	return c.Kind == model.ClaimSync || first || (c.PrevData == a.Head.Root && (c.Since == a.Head.Rev || m.fillsSince(c)))
}

// leavesListed reports a first commit that builds on a later one than the head which we have listed.
// An earlier since shows nothing, for a host may list an imported repository under a made-up rev.
func (m *Machine) leavesListed(a open, c *model.Claim) bool {
	return a.Listed.Rev != 0 && c.Since > a.Listed.Rev && m.Reached(model.Version5)
}

func (m *Machine) fillsSince(c *model.Claim) bool { return c.LacksSince() && m.Upgraded() }

func (m *Machine) accept(a open, c *model.Claim, at storage.Spot) {
	m.hearHost(a)
	m.payIdentity(a)
	breaks := m.followsUnheard(a, c) || a.OwesSync || c.Kind == model.ClaimSync
	if breaks {
		a.Unheard = 0
	}
	switch {
	case breaks && c.Kind == model.ClaimCommit && m.Reached(model.Version3):
		at.Width = cmp.Or(at.Width, event.MaxOps) + 1 // the records feed gives its ops and then the break
		m.storage.SequenceWithSince(at, m.syncLayout())
	case c.Kind == model.ClaimSync && at.Width > 1 && m.Reached(model.Version5): // ingest made it of a commit
		m.storage.SequenceWithSince(at, model.AsPlainSync)
	case m.fillsSince(c) && a.hasHead():
		m.storage.SequenceWithSince(at, a.Head.Rev)
	default:
		m.storage.Sequence(at)
	}
	if !a.hasHead() && a.Listed.Rev != 0 { // a sweep found it first
		m.arrivals[a.Home]++
	}
	m.setHead(a, c.Head)
	if !a.LastCommit.sameStream(c) || c.HostSeq > a.LastCommit.Seq {
		a.LastCommit = sightingOf(c)
	}
}

func (m *Machine) syncLayout() tid.TID {
	if m.Reached(model.Version5) {
		return model.AsPlainSync
	}
	return model.AsSync
}

func sightingOf(c *model.Claim) sighting {
	return sighting{Host: c.Host, Epoch: c.Epoch, Seq: c.HostSeq, Time: c.Time}
}

func (s sighting) precedes(c *model.Claim) bool { return s.sameStream(c) && c.HostSeq > s.Seq }

func (s sighting) sameStream(c *model.Claim) bool { return s.Host == c.Host && s.Epoch == c.Epoch }

// judgeDisputed parks a commit until the directory has confirmed the account's identity. Any other
// event is refused, and the account's check makes up for it if the host was the right one.
func (m *Machine) judgeDisputed(from model.NodeID, c model.Claim, at storage.Spot) model.Verdict {
	const trouble = "another host spoke for the account while the directory was unreachable"
	if c.Kind != model.ClaimCommit {
		c.Kind, c.Reason = model.ClaimRefusal, trouble
		if verdict := m.judge(from, &c, at); verdict != model.Noted {
			return verdict
		}
		return model.WrongHost
	}
	h, a := m.hosts.Assigned(from, c.Host, c.Assignment), m.account(c.DID)
	if h == nil || a.Identity != (model.Identity{Host: h.Name, Key: c.Key}) || a.TakenDown || c.Head.Rev <= a.Head.Rev {
		return m.judge(from, &c, at) // which sequences none of these
	}
	m.hosts.NoteClaimed(h, &c)
	m.moveHome(a, h)
	if a.Held {
		return m.judgeHeld(a, &c)
	}
	m.park(a, &c, at)
	m.mark(a, trouble)
	return model.Parked
}
