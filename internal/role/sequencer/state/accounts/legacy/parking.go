package legacy

import (
	"encoding/binary"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Over either limit the account's oldest parked commit makes room.
const (
	maxParkedPerHost  = 1 << 16
	version1MaxParked = 1024
)

// ReleaseStep is the most parked commits that a finding releases each time it is applied.
// Live events would wait behind thousands, at the stores and on every consumer's link.
// A claim does not tell its size, so a commit from a largeBatch counts as all of that, and ends the step.
const ReleaseStep, stepBytes, largeBatch = 32, 32 * 5500, 512 << 10

func (m *Machine) maxParked() uint32 {
	if m.Upgraded() {
		return model.MaxParked
	}
	return version1MaxParked
}

// parkedCommit is a valid commit, already stored, that does not chain yet.
type parkedCommit struct {
	Claim model.Claim
	At    storage.Spot

	// place ends its key. It is the commit's since, or the highest that a missing or impossible one can be.
	place tid.TID
}

// park keeps a commit until the head that releases it. A #sync cannot wait
// that way: the mark brings one from the host if it is needed.
func (m *Machine) park(a open, c *model.Claim, at storage.Spot) {
	m.parkWithin(a, c, at, true)
}

func (m *Machine) parkingFull(a open) bool {
	return a.Parked >= m.maxParked() || m.hosts.ByID(a.Home).Parked >= maxParkedPerHost
}

// parkBehindGap parks a commit that only a gap holds back. Over a limit, the oldest makes room by going out as a #sync.
func (m *Machine) parkBehindGap(a open, c *model.Claim, at storage.Spot) {
	if !m.Reached(model.Version5) || !m.parkingFull(a) {
		m.park(a, c, at)
		return
	}
	m.parkWithin(a, c, at, false)
	oldest := m.takeParked(a, func(*parkedCommit) bool { return true })
	if !m.releasable(a.Row, oldest) {
		m.noteMislaid(a, &oldest.Claim)
		return
	}
	a.OwesSync = a.OwesSync || !m.chains(a, &oldest.Claim)
	m.accept(a, &oldest.Claim, oldest.At)
	m.releaseParked(a)
}

func (m *Machine) parkWithin(a open, c *model.Claim, at storage.Spot, bounded bool) {
	m.noteUnheard(a, c) // it may never be released
	m.change(a).ParkedRev = max(a.ParkedRev, c.Head.Rev)
	if c.Kind != model.ClaimCommit {
		return
	}
	// Rows whose bytes are gone would otherwise stay for as long as the account is stuck.
	for i := 0; i < 2 && m.Reached(model.Version3); i++ {
		if p := m.takeParked(a, func(p *parkedCommit) bool { return m.storage.Row(p.At.Location.Extent) == nil }); p != nil {
			m.noteMislaid(a, &p.Claim)
		}
	}
	place := c.Since
	if m.fillsSince(c) || place >= c.Head.Rev && m.Reached(model.Version5) {
		place = c.Head.Rev - 1
	}
	if twin := m.firstParked(a, place); twin != nil && twin.place == place {
		m.unpark(a, twin)
	} else if bounded && m.parkingFull(a) {
		oldest := m.firstParked(a, a.ParkedFrom)
		if oldest == nil {
			m.noteMislaid(a, c)
			return
		}
		m.noteMislaid(a, &oldest.Claim)
		m.unpark(a, oldest)
		a.ParkedFrom = oldest.place
	}
	if a.Parked == 0 || place < a.ParkedFrom {
		a.ParkedFrom = place
	}
	m.Write.Visible.Set(parkedKey(a.did, place), codec.Marshal(&parkedCommit{Claim: *c, At: at}))
	m.countParked(a, at, +1)
}

func (m *Machine) unpark(a open, p *parkedCommit) {
	m.Write.Visible.Delete(parkedKey(a.did, p.place))
	m.countParked(a, p.At, -1)
}

func (m *Machine) countParked(a open, at storage.Spot, delta int) {
	m.change(a).Parked += uint32(delta)
	m.hosts.CountParked(m.hosts.ByID(a.Home), int64(delta))
	m.storage.Pin(at.Location.Extent, delta)
}

// firstParked returns the account's parked commit with the lowest place at or above from.
func (m *Machine) firstParked(a open, from tid.TID) (first *parkedCommit) {
	if a.Parked > 0 {
		m.Check(ledger.EachRow(m.Write.Reader, parkedPrefix(a.did), ledger.Number(uint64(from)), func(place []byte, p *parkedCommit) bool {
			first, p.place = p, tid.TID(binary.BigEndian.Uint64(place))
			return false
		}))
	}
	return first
}

// takeParked unparks and returns the first commit, if it is due.
func (m *Machine) takeParked(a open, due func(*parkedCommit) bool) *parkedCommit {
	p := m.firstParked(a, a.ParkedFrom)
	if p == nil || !due(p) {
		return nil
	}
	m.unpark(a, p)
	a.ParkedFrom = p.place
	return p
}

// releaseParked accepts the parked commits that now chain, and drops those that
// never can. The account is active, and a move has already dropped what its old
// host sent.
func (m *Machine) releaseParked(a open) { m.releaseSome(a, model.MaxParked) }

// releaseSome accepts no more than limit, and returns stepBytes if that stopped it.
func (m *Machine) releaseSome(a open, limit int) (more int) {
	due := func(p *parkedCommit) bool {
		if m.Reached(model.Version5) { // the others are left to the account's check
			return outdated(a.Row, p) || a.Returned == 0 && m.releasable(a.Row, p) && m.chains(a, &p.Claim)
		}
		return p.place <= a.Head.Rev || m.chains(a, &p.Claim)
	}
	for a.Parked > 0 && limit > 0 {
		p := m.takeParked(a, due)
		if p == nil {
			return 0
		}
		if m.releasable(a.Row, p) && m.chains(a, &p.Claim) {
			m.accept(a, &p.Claim, p.At)
			limit--
		}
	}
	return stepBytes * int(min(a.Parked, 1))
}

func (m *Machine) releasable(a *Row, p *parkedCommit) bool {
	e := m.storage.Row(p.At.Location.Extent)
	return !outdated(a, p) && e != nil && !e.Unconfirmed()
}

func outdated(a *Row, p *parkedCommit) bool {
	return p.Claim.Head.Rev <= a.Head.Rev || p.Claim.Key != a.Identity.Key
}

func (m *Machine) dropParked(a open) {
	for m.takeParked(a, func(*parkedCommit) bool { return true }) != nil {
	}
	m.change(a).ParkedRev, a.Mislaid = 0, mislaid{}
}

func parkedPrefix(did string) []byte { return append(ledger.Parked.ByName(did), 0) }

func parkedKey(did string, since tid.TID) []byte {
	return append(parkedPrefix(did), ledger.Number(uint64(since))...)
}
