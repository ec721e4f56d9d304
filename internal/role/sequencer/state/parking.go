package state

import (
	"encoding/binary"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Over either limit the account's oldest parked commit makes room.
const (
	maxParkedPerHost  = 1 << 16
	version1MaxParked = 1024
)

// Parked commits keep an extent that the window no longer needs for parkTime. If its
// room is wanted they keep it only for parkGrace, in which a gap may close by itself.
const parkTime, parkGrace = time.Hour, 5 * time.Second

// ReleaseStep is the most parked commits that a finding releases each time it is applied.
// Live events would wait behind thousands, at the stores and on every consumer's link.
const ReleaseStep = 32

func (m *Machine) maxParked() uint32 {
	if m.upgraded() {
		return model.MaxParked
	}
	return version1MaxParked
}

// parkedCommit is a valid commit, already stored, that does not chain yet.
type parkedCommit struct {
	Claim model.Claim
	At    spot

	// place ends its key. It is the commit's since, or the highest that a missing one can be.
	place tid.TID
}

// park keeps a commit until the head that releases it. A #sync cannot wait
// that way: the mark brings one from the host if it is needed.
func (m *Machine) park(a open, c *model.Claim, at spot) {
	m.noteUnheard(a, c) // it may never be released
	m.change(a).ParkedRev = max(a.ParkedRev, c.Head.Rev)
	if c.Kind != model.ClaimCommit {
		return
	}
	// Rows whose bytes are gone would otherwise stay for as long as the account is stuck.
	for i := 0; i < 2 && m.reached(model.Version3); i++ {
		m.takeParked(a, func(p *parkedCommit) bool { return m.extents[p.At.Location.Extent] == nil })
	}
	place := c.Since
	if m.fillsSince(c) {
		place = c.Head.Rev - 1
	}
	if twin := m.firstParked(a, place); twin != nil && twin.place == place {
		m.unpark(a, twin)
	} else if a.Parked >= m.maxParked() || m.host(a.Home).Parked >= maxParkedPerHost {
		oldest := m.firstParked(a, a.ParkedFrom)
		if oldest == nil {
			return
		}
		m.unpark(a, oldest)
		a.ParkedFrom = oldest.place
	}
	if a.Parked == 0 || place < a.ParkedFrom {
		a.ParkedFrom = place
	}
	m.write.Visible.Set(parkedKey(a.did, place), codec.Marshal(&parkedCommit{Claim: *c, At: at}))
	m.countParked(a, at, +1)
}

func (m *Machine) unpark(a open, p *parkedCommit) {
	m.write.Visible.Delete(parkedKey(a.did, p.place))
	m.countParked(a, p.At, -1)
}

func (m *Machine) countParked(a open, at spot, delta int) {
	m.change(a).Parked += uint32(delta)
	h := m.host(a.Home)
	h.Parked += int64(delta)
	m.dirty.progress[h] = true
	if e := m.extents[at.Location.Extent]; e != nil {
		e.Pins += delta
		m.changeExtent(e)
	}
}

// firstParked returns the account's parked commit with the lowest place at or above from.
func (m *Machine) firstParked(a open, from tid.TID) (first *parkedCommit) {
	if a.Parked > 0 {
		m.check(eachRow(m.write.Reader, parkedPrefix(a.did), number(uint64(from)), func(place []byte, p *parkedCommit) bool {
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

// releaseSome accepts no more than limit, and reports whether that stopped it.
func (m *Machine) releaseSome(a open, limit int) (more bool) {
	due := func(p *parkedCommit) bool { return p.place <= a.Head.Rev || m.chains(a, &p.Claim) }
	for a.Parked > 0 && limit > 0 {
		p := m.takeParked(a, due)
		if p == nil {
			return false
		}
		if m.releasable(a.account, p) && m.chains(a, &p.Claim) {
			m.accept(a, &p.Claim, p.At)
			limit--
		}
	}
	return a.Parked > 0
}

func (m *Machine) releasable(a *account, p *parkedCommit) bool {
	e := m.extents[p.At.Location.Extent]
	return p.Claim.Head.Rev > a.Head.Rev && p.Claim.Key == a.Identity.Key && e != nil && !e.unconfirmed()
}

func (m *Machine) dropParked(a open) {
	for m.takeParked(a, func(*parkedCommit) bool { return true }) != nil {
	}
	m.change(a).ParkedRev = 0
}

// Overstayed returns the extents that may be kept no longer for their parked
// commits, given those whose room is wanted, and each account's highest rev in them.
func (m *Machine) Overstayed(wanted []model.ExtentID) (extents []model.ExtentID, revs map[string]tid.TID, err error) {
	m.mu.RLock()
	for spent := range m.Catalog().walk(expiryList, 0, m.spentThrough()) {
		e := m.extents[spent.ID]
		idle := m.totals.Now - e.Used
		due := idle >= parkTime || idle >= parkGrace && slices.Contains(wanted, e.ID) || m.overridesPins(e, pinGrace/2)
		if e.Pins > 0 && due && (!e.unconfirmed() || !m.awaitsStores()) {
			extents = append(extents, e.ID)
		}
	}
	m.mu.RUnlock()
	if len(extents) == 0 {
		return nil, nil, nil
	}
	if err := m.flush(); err != nil {
		return nil, nil, err
	}
	slices.Sort(extents)
	revs = map[string]tid.TID{}
	err = eachRow(m.db.Reader, parkedTable.key(), nil, func(_ []byte, p *parkedCommit) bool {
		if _, found := slices.BinarySearch(extents, p.At.Location.Extent); found {
			revs[p.Claim.DID] = max(revs[p.Claim.DID], p.Claim.Head.Rev)
		}
		return true
	})
	return extents, revs, err
}
