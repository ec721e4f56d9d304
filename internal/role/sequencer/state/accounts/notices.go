package accounts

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

const (
	fromElsewhere   = "the host sent a status that may be from when the account was at another host"
	olderThanCommit = "the host sent a status that is older than its last commit"
)

func (m *Machine) judgeNotice(a open, c *model.Claim, at storage.Spot, how circumstances) model.Verdict {
	last := a.Seen.LastNotice
	if last.sameStream(c) && c.HostSeq <= last.Seq {
		return model.Replayed
	}
	m.finishRelease(a)
	if m.mayBeOld(a, c) {
		const older = "the host sent a status that is older than its last one"
		switch {
		case c.Kind != model.ClaimAccount:
		case m.Reached(model.Version7):
			m.withholdStatus(a, c, older)
		case c.Status != a.Seen.Status:
			m.ask(a, older)
		}
		return model.Replayed
	}
	if c.Kind == model.ClaimAccount && !m.hasComeBack(a, c, how) && m.waitsForUnread(a, c.Status) {
		m.withholdForATime(a, c, how, "a status waits for commits that are to be read again") // that reading brings it too
		m.shelveBehindUnread(a, c, at)
		m.seekSoon(a)
		return model.Noted
	}
	m.noteNotice(a, c)
	switch withholds := c.Kind == model.ClaimAccount && m.Reached(model.Version7); {
	case withholds && how.repeated:
		m.withholdStatus(a, c, "the host sent a status from behind its later events")
		return model.Noted
	case withholds && (how.early && c.Status.Inactive || m.doubtsStatus(a, c)):
		m.withholdForATime(a, c, how, fromElsewhere)
		return model.Noted
	case withholds && m.isOutdated(a, c):
		m.withholdForATime(a, c, how, olderThanCommit)
		return model.Noted
	case c.Kind == model.ClaimAccount:
		return m.judgeStatus(a, c, at, last)
	case a.Ban.TakenDown:
		m.oweIdentity(a)
		return model.TakenDown
	case a.hasStranded(), m.isOutdated(a, c), m.predatesMove(a, c), m.isRedactedIdentity(a, c): // the relay's own has no handle
		m.oweIdentity(a)
		return model.Noted
	}
	m.tellIdentity(a, at)
	return model.Sequenced
}

// isOutdated reports a notice from before a commit that consumers have. Its place in one stream shows that,
// and otherwise its date. Revs may run ahead of their host's clock, and of another's.
func (m *Machine) isOutdated(a open, c *model.Claim) bool {
	if !a.hasHead() || !m.Reached(model.Version9) {
		return false
	}
	last, slack := a.Seen.LastCommit, time.Millisecond // to which dates are cut
	if last.precedes(c) || last.Host != c.Host {
		slack = clockError
	}
	changesNothing := c.Kind == model.ClaimAccount && !c.Status.Inactive && !a.Seen.Status.Inactive && !a.Seen.Hint.Withheld()
	return last.follows(c) || c.Time != 0 && a.Told.Head.Rev.Time().Sub(time.UnixMicro(c.Time)) > slack && !changesNothing
}

// predatesMove reports a notice that is dated before the directory named its host. A new host may announce an account just before that.
func (m *Machine) predatesMove(a open, c *model.Claim) bool {
	named := a.Move.Since.Time()
	if !a.Earlier.Has(a.Identity.Host) {
		named = named.Add(-clockError)
	}
	return a.hasMoved() && a.Move.Dated && c.Time != 0 && time.UnixMicro(c.Time).Before(named) && m.Reached(model.Version9)
}

func (m *Machine) judgeStatus(a open, c *model.Claim, at storage.Spot, last sighting) model.Verdict {
	switch {
	case a.Move.Returned && c.Status.Inactive && !m.isLongAfterMove(a, time.UnixMicro(c.Time)):
		m.ask(a, fromElsewhere)
	case c.Status.Inactive && c.Time != 0 && c.Time < a.Told.Head.Rev.Time().UnixMicro():
		m.ask(a, olderThanCommit)
	case last.Host != c.Host:
	case last.Epoch != c.Epoch:
		m.ask(a, "the host sent a status after it reset its stream")
	case c.Time != 0 && c.Time == last.Time && c.Status.Inactive != a.Seen.Status.Inactive:
		m.ask(a, "the host sent a status that may be a replay of its last one")
	}
	if c.Status.Inactive && a.flows() && m.Reached(model.Version8) && m.followsAllParked(a, c) {
		m.change(a).Parked.Mislaid.Reread = 0 // a second reading has passed all that is parked
	}
	m.setStatus(a, c.Status, c.Time)
	if a.Ban.TakenDown {
		return model.TakenDown
	}
	if a.defers(c.Status) {
		return model.Noted
	}
	m.passOn(a, c.Status, at)
	m.resume(a)
	return model.Sequenced
}

// followsAllParked is false across a break in the host's stream, where seqs do not compare.
func (m *Machine) followsAllParked(a open, c *model.Claim) bool {
	follows := true
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool {
		follows = sightingOf(c).follows(&p.Claim)
		return follows
	})
	return follows
}

// mayBeOld reports a notice that was relayed before, or a status that a reset stream may
// have brought back. For such a status the host is asked.
func (m *Machine) mayBeOld(a open, c *model.Claim) bool {
	last := a.Seen.LastNotice
	ends := c.Status.Inactive && !a.Seen.Status.Inactive && m.Reached(model.Version7)
	switch {
	case last.Host != c.Host || c.Time == 0:
		return false
	case c.Time == last.Time: // in one stream, two events of the same instant
		return last.Epoch != c.Epoch || ends && a.Seen.NoticeEnds
	case c.Kind == model.ClaimAccount && m.resetAndOlder(last, c):
		return true
	}
	earlier := m.earlierNotices(a)
	forgotten := len(earlier) == rememberedNotices && c.Time < slices.Min(earlier)
	return slices.Contains(earlier, c.Time) || forgotten && (ends || m.resetAndOlder(last, c))
}

// resetAndOlder reports a notice that may be a replay. Being older than one that is dated far ahead is no sign of that.
func (m *Machine) resetAndOlder(last sighting, c *model.Claim) bool {
	latest := m.At.Add(clockError).UnixMicro()
	misdated := m.Reached(model.Version7) && c.Time <= latest && latest < last.Time
	return last.Host == c.Host && last.Epoch != c.Epoch && c.Time != 0 && c.Time < last.Time && !misdated
}

func (m *Machine) noteNotice(a open, c *model.Claim) {
	last, earlier := &m.change(a).Seen.LastNotice, c.Time
	// One that may belong to a replay leaves the doubt on the statuses behind it.
	if !m.resetAndOlder(*last, c) {
		earlier, *last = last.Time, sightingOf(c)
		a.Seen.NoticeEnds = c.Status.Inactive && m.Reached(model.Version7)
	}
	if earlier != 0 && earlier != last.Time {
		times := append(m.earlierNotices(a), earlier)
		m.Write.Visible.Set(ledger.Notices.ByName(a.did), codec.Marshal(times[max(0, len(times)-rememberedNotices):]))
	}
}

func (m *Machine) earlierNotices(a open) (times []int64) {
	m.Check(m.Write.Get(ledger.Notices.ByName(a.did), ledger.Into(&times)))
	return times
}
