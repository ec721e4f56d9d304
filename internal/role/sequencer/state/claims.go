package state

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (m *Machine) applyBatch(b *model.Batch) (model.Receipt, error) {
	receipt := model.Receipt{Number: b.Number}
	n := m.inSession(b.Node, b.Session)
	switch {
	case n == nil:
		return receipt, control.ErrSessionOver
	case b.Number <= n.LastBatch:
		return receipt, nil
	case b.Number != n.LastBatch+1:
		return receipt, ErrBatchOrder
	case b.Location.Length > 0 && !slices.Contains(n.Open, b.Location.Extent):
		m.endSession(n)
		return receipt, control.ErrSessionOver
	}
	n.LastBatch = b.Number
	m.dirty.nodes[n.ID] = true
	n.Open = m.sealBelow(n.Open, b.Location.Extent)
	if b.Location.Length > 0 {
		m.extend(b.Location)
	}

	at := spot{Location: b.Location}
	for i := range b.Claims {
		c := &b.Claims[i]
		if i < len(b.Ops) && m.upgraded() {
			at.Width = max(b.Ops[i], 1)
		}
		var verdict model.Verdict
		if _, disputed := slices.BinarySearch(b.Disputed, i); disputed {
			verdict = m.judgeDisputed(n.ID, *c, at)
		} else {
			verdict = m.judge(n.ID, c, at)
		}
		m.verdicts[verdict]++
		// Moving a host makes it replay, so replays must not be a reason to move it again.
		if verdict != model.Replayed && verdict != model.StaleAssignment {
			m.addLoad(m.host(c.Host))
		}
		if c.Kind != model.ClaimRefusal {
			at.Index++
		}
		if !slices.Contains([]model.Verdict{model.Sequenced, model.Replayed, model.Parked, model.Noted}, verdict) {
			receipt.Refused = append(receipt.Refused, model.RefusedClaim{Index: i, Verdict: verdict})
		}
	}
	for _, p := range b.Progress {
		if h := m.assigned(n.ID, p.Host, p.Assignment); h != nil {
			m.advance(h, p.Position)
		}
	}
	return receipt, nil
}

// judge decides one claim, and acts on the decision.
func (m *Machine) judge(from model.NodeID, c *model.Claim, at spot) model.Verdict {
	h := m.assigned(from, c.Host, c.Assignment)
	if h == nil {
		return model.StaleAssignment
	}
	m.noteClaimed(h, c)
	a := m.account(c.DID)
	if a.Identity.Host != h.Name {
		if a.Identity.Exists() && a.Mark == 0 {
			m.note(a, "refused an event from "+h.Name+", which the directory does not name")
		}
		m.noteUnheard(a, c)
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
	switch c.Kind {
	case model.ClaimCommit, model.ClaimSync:
		return m.judgeCommit(a, c, at)
	case model.ClaimIdentity, model.ClaimAccount:
		return m.judgeNotice(a, c, at)
	}
	m.noteUnheard(a, c)
	m.mark(a, "refused an event: "+c.Reason)
	a.Refused = m.upgraded()
	return model.Noted
}

// followLostStart has an account checked whose first commit was on its way when it moved.
// Ingest has verified that commit, so this is not a stranger's word.
func (m *Machine) followLostStart(a open, c *model.Claim) {
	if m.upgraded() && c.Head.Rev != 0 && a.Resolved != 0 && !a.hasHead() && a.Mark == 0 {
		m.change(a).Missed = true
		m.followMove(a)
	}
}

func (m *Machine) judgeCommit(a open, c *model.Claim, at spot) model.Verdict {
	if a.hasHead() && c.Head.Rev <= a.Head.Rev {
		// An old rev in a new event is a replay, or the first sign of a rewind.
		// A resync may have overtaken it, and it is then the only sign that the account is active again.
		switch {
		case c.Head != a.Head && a.LastCommit.precedes(c):
			m.mark(a, "the host sent a rev that is not above the last one")
		case a.HostStatus.Inactive && a.LastNotice.precedes(c) && m.upgraded():
			m.mark(a, "the host sent a commit while the account was inactive")
		}
		return model.Replayed
	}
	switch {
	case c.Key != a.Identity.Key:
		m.noteUnheard(a, c)
		m.mark(a, "refused a commit signed with a key that the directory has replaced")
		a.Refused = m.upgraded()
		return model.WrongKey
	case a.TakenDown:
		m.noteUnheard(a, c)
		m.change(a).Missed = true
		return model.TakenDown
	case a.HostStatus.Inactive:
		m.park(a, c, at)
		m.mark(a, "the host sent a commit while the account was inactive")
		return model.Parked
	case !m.chains(a, c):
		m.park(a, c, at)
		m.mark(a, "a commit does not chain from the last one relayed")
		return model.Parked
	}
	m.accept(a, c, at)
	m.releaseParked(a)
	return model.Sequenced
}

// chains reports whether a claim with a higher rev may follow the head. A #sync
// always may, since it announces the break, and so may an account's first commit.
func (m *Machine) chains(a open, c *model.Claim) bool {
	first := !a.hasHead() && (!a.OwesSync || m.reached(model.Version3))
	return c.Kind == model.ClaimSync || first || (c.PrevData == a.Head.Root && (c.Since == a.Head.Rev || m.fillsSince(c)))
}

func (m *Machine) fillsSince(c *model.Claim) bool { return c.LacksSince() && m.upgraded() }

func (m *Machine) accept(a open, c *model.Claim, at spot) {
	m.payIdentity(a)
	breaks := m.followsUnheard(a, c) || a.OwesSync || c.Kind == model.ClaimSync
	if breaks {
		a.Unheard = 0
	}
	switch {
	case breaks && c.Kind == model.ClaimCommit && m.reached(model.Version3):
		at.Width = cmp.Or(at.Width, event.MaxOps) + 1 // the records feed gives its ops and then the break
		m.sequenceWithSince(at, model.AsSync)
	case m.fillsSince(c) && a.hasHead():
		m.sequenceWithSince(at, a.Head.Rev)
	default:
		m.sequence(at)
	}
	m.setHead(a, c.Head)
	if !a.LastCommit.sameStream(c) || c.HostSeq > a.LastCommit.Seq {
		a.LastCommit = sightingOf(c)
	}
}

func sightingOf(c *model.Claim) sighting {
	return sighting{Host: c.Host, Epoch: c.Epoch, Seq: c.HostSeq, Time: c.Time}
}

func (s sighting) precedes(c *model.Claim) bool { return s.sameStream(c) && c.HostSeq > s.Seq }

func (s sighting) sameStream(c *model.Claim) bool { return s.Host == c.Host && s.Epoch == c.Epoch }
