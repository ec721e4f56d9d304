package legacy

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// A notice is an #identity or an #account. It has no rev, so a replay is known by its place
// in the host's stream or, once the host has renumbered that, by the very time that it bears.

// rememberedNotices is how many of an account's notices are known again by their time, beside the last.
const rememberedNotices = 16

func (m *Machine) judgeNotice(a open, c *model.Claim, at storage.Spot) model.Verdict {
	last, isStatus := a.LastNotice, c.Kind == model.ClaimAccount
	if last.sameStream(c) && c.HostSeq <= last.Seq {
		return model.Replayed
	}
	if m.mayBeOld(a, c) {
		if isStatus && c.Status != a.HostStatus {
			m.mark(a, "the host sent a status that is older than its last one")
		}
		return model.Replayed
	}
	m.noteNotice(a, c)
	switch {
	case !isStatus && a.TakenDown:
		if m.Reached(model.Version5) {
			m.oweIdentity(a)
		}
		return model.TakenDown
	case !isStatus:
		m.storage.Sequence(at)
		m.change(a).OwesIdentity = false
		return model.Sequenced
	}
	switch {
	case last.Host != c.Host:
	case last.Epoch != c.Epoch:
		m.mark(a, "the host sent a status after it reset its stream")
	case c.Time != 0 && c.Time == last.Time && c.Status.Inactive != a.HostStatus.Inactive && m.Upgraded():
		m.mark(a, "the host sent a status that may be a replay of its last one")
	}
	m.setHostStatus(a, c.Status)
	if a.TakenDown {
		return model.TakenDown
	}
	a.StatusSeq = m.storage.Sequence(at)
	m.passOn(a, c.Status)
	if m.hearHost(a); a.Rewound && m.Reached(model.Version5) {
		m.tell(a)
	}
	m.resume(a)
	return model.Sequenced
}

// mayBeOld reports a notice that was relayed before, or a status that a reset stream may
// have brought back. For such a status the host is asked.
func (m *Machine) mayBeOld(a open, c *model.Claim) bool {
	switch last := a.LastNotice; {
	case !m.Upgraded():
		return last.predates(c, m.At)
	case last.Host != c.Host || c.Time == 0:
		return false
	case c.Time == last.Time: // in one stream, two events of the same instant
		return last.Epoch != c.Epoch
	case c.Kind == model.ClaimAccount && last.resetAndOlder(c):
		return true
	}
	earlier := m.earlierNotices(a)
	forgotten := len(earlier) == rememberedNotices && c.Time < slices.Min(earlier) && m.Reached(model.Version5)
	return slices.Contains(earlier, c.Time) || forgotten && a.LastNotice.resetAndOlder(c)
}

func (s sighting) resetAndOlder(c *model.Claim) bool {
	return s.Host == c.Host && s.Epoch != c.Epoch && c.Time != 0 && c.Time < s.Time
}

func (m *Machine) noteNotice(a open, c *model.Claim) {
	earlier := c.Time
	// One that may belong to a replay leaves the doubt on the statuses behind it.
	if !m.Upgraded() || !a.LastNotice.resetAndOlder(c) {
		earlier, m.change(a).LastNotice = a.LastNotice.Time, sightingOf(c)
	}
	if m.Upgraded() && earlier != 0 && earlier != a.LastNotice.Time {
		times := append(m.earlierNotices(a), earlier)
		m.Write.Visible.Set(ledger.Notices.ByName(a.did), codec.Marshal(times[max(0, len(times)-rememberedNotices):]))
	}
}

func (m *Machine) earlierNotices(a open) (times []int64) {
	m.Check(m.Write.Get(ledger.Notices.ByName(a.did), ledger.Into(&times)))
	return times
}

// predates is the rule of Version1, which went by the host's clock.
func (s sighting) predates(c *model.Claim, now time.Time) bool {
	const clockSlack = int64(time.Second / time.Microsecond)
	switch future := now.UnixMicro() + clockSlack; {
	case s.Host != c.Host || c.Time == 0:
		return false
	case s.Time > future && c.Time <= future:
		return false
	case s.Epoch != c.Epoch:
		return c.Time <= s.Time
	}
	return c.Time < s.Time-clockSlack
}
