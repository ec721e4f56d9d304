package state

import (
	"math"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Over either limit the account's oldest parked commit makes room, since a
// resync lands near the newest.
const (
	maxParkedPerAccount = 1024
	maxParkedPerHost    = 1 << 16
)

// park keeps a commit under its since, which is the head that releases it. A
// #sync cannot wait that way: the mark brings one from the host if it is needed.
func (m *Machine) park(a open, c *model.Claim, at spot) {
	m.change(a).ParkedRev = max(a.ParkedRev, c.Head.Rev)
	if c.Kind != model.ClaimCommit {
		return
	}
	if twin := m.firstParked(a, c.Since); twin != nil && twin.Claim.Since == c.Since {
		m.unpark(a, twin)
	} else if a.Parked >= maxParkedPerAccount || m.host(a.Home).Parked >= maxParkedPerHost {
		oldest := m.firstParked(a, a.ParkedFrom)
		if oldest == nil {
			return
		}
		m.unpark(a, oldest)
		a.ParkedFrom = oldest.Claim.Since
	}
	if a.Parked == 0 || c.Since < a.ParkedFrom {
		a.ParkedFrom = c.Since
	}
	m.write.Visible.Set(parkedKey(a.did, c.Since), codec.Marshal(&parkedCommit{*c, at}))
	m.countParked(a, at, +1)
}

func (m *Machine) unpark(a open, p *parkedCommit) {
	m.write.Visible.Delete(parkedKey(a.did, p.Claim.Since))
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

// firstParked returns the account's parked commit with the lowest since at or above from.
func (m *Machine) firstParked(a open, from tid.TID) (first *parkedCommit) {
	if a.Parked > 0 {
		m.check(eachRow(m.write.Reader, parkedPrefix(a.did), number(uint64(from)), func(_ []byte, p *parkedCommit) bool {
			first = p
			return false
		}))
	}
	return first
}

// takeParked unparks and returns the first commit whose since is at most upTo.
func (m *Machine) takeParked(a open, upTo tid.TID) *parkedCommit {
	p := m.firstParked(a, a.ParkedFrom)
	if p == nil || p.Claim.Since > upTo {
		return nil
	}
	m.unpark(a, p)
	a.ParkedFrom = p.Claim.Since
	return p
}

// releaseParked accepts the parked commits that now chain, and drops those that
// never can. The account is active, and a move has already dropped what its old
// host sent.
func (m *Machine) releaseParked(a open) {
	for a.Parked > 0 {
		upTo := a.Head.Rev
		if !a.hasHead() {
			upTo = math.MaxUint64
		}
		p := m.takeParked(a, upTo)
		if p == nil {
			return
		}
		c := &p.Claim
		if c.Head.Rev > a.Head.Rev && a.chains(c) && c.Key == a.Identity.Key && m.extents[p.At.Location.Extent] != nil {
			m.accept(a, c, p.At)
		}
	}
}

func (m *Machine) dropParked(a open) {
	for m.takeParked(a, math.MaxUint64) != nil {
	}
	m.change(a).ParkedRev = 0
}
