package accounts

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Logs are replayed by these bounds, so they must not change.
const (
	// A host may have a parked commit for each parkedBytes of its share of the disk, and leastParkedPerHost in any case.
	parkedBytes, leastParkedPerHost = 2 << 10, 1 << 16
	// mostInDoubt takes the place of model.MaxParked, since a head is followed back through all of an account's commits in memory.
	// The reference host lets an account write 105,000 in the 72 hours that a stream reaches back.
	mostInDoubt = 1 << 17
	// searchedEvery parked commits of an account share one search for rows whose bytes are gone.
	searchedEvery = 16
)

// parking sums up an account's parked commits.
type parking struct {
	Count uint32
	Rev   tid.TID // the highest, also if that is mislaid
	From  tid.TID // none has a lower place
	// Sync is the rev of the host's newest parked #sync. Those before it need wait for no gap to close.
	Sync    tid.TID
	Mislaid mislaid
}

func (k *parking) include(c *model.Claim) {
	k.Rev = max(k.Rev, c.Head.Rev)
	if c.Kind == model.ClaimSync {
		k.Sync = max(k.Sync, c.Head.Rev)
	}
}

// parkedCommit is a valid commit or #sync, already stored, that cannot go out yet.
type parkedCommit struct {
	Claim model.Claim
	At    storage.Spot
	// Number is that of the question that it raised. After a rewind, revs do not show what came first.
	Number uint64 `cbor:",omitempty"`
	// Fenced says that the directory named its host and key when it came, with no dispute. It needs Version7.
	Fenced bool `cbor:",omitempty"`
	// Doubted says that it was stranded while it waited for a head.
	Doubted bool `cbor:",omitempty"`
	// Led says that a head which its host has named since the move leads back to it. It needs Version8.
	Led bool `cbor:",omitempty"`
	// Stay is the number of a stranded one's.
	Stay uint32 `cbor:",omitempty"`
	// ShelvedUntil is a log time, and is set only for a frame on a shelf.
	ShelvedUntil time.Duration `cbor:",omitempty"`

	// suffix ends its key: its place, and from Version6 on its rev and kind, so that no commit displaces another.
	suffix   []byte
	stranded bool
}

// place is the commit's since, or the highest that a missing or impossible one can be.
func (p *parkedCommit) place() tid.TID { return tid.TID(binary.BigEndian.Uint64(p.suffix)) }

func parkedPrefix(did string) []byte { return append(ledger.Parked.ByName(did), 0) }

func strandedPrefix(did string) []byte { return append(ledger.Parked.ByName(did), 1) }

func (p *parkedCommit) key() []byte {
	switch {
	case p.isShelved():
		return append(shelfPrefix(p.Claim.DID), p.suffix...)
	case p.stranded:
		return append(strandedPrefix(p.Claim.DID), p.suffix...)
	}
	return append(parkedPrefix(p.Claim.DID), p.suffix...)
}

func placeOf(c *model.Claim) tid.TID {
	if c.Kind == model.ClaimSync || c.LacksSince() || c.Since >= c.Head.Rev {
		return c.Head.Rev - 1
	}
	return c.Since
}

func suffixOf(c *model.Claim) []byte {
	return slices.Concat(ledger.Number(uint64(placeOf(c))), ledger.Number(uint64(c.Head.Rev)), []byte{byte(c.Kind)})
}

func (m *Machine) isParked(a open, c *model.Claim) bool {
	var twin parkedCommit
	m.Check(m.Write.Get(append(parkedPrefix(a.did), suffixOf(c)...), ledger.Into(&twin)))
	return twin.Claim.Head == c.Head
}

func (m *Machine) park(a open, c *model.Claim, at storage.Spot, fenced bool) {
	m.noteUnheard(a, c.Head.Rev) // it may never be released
	m.change(a)
	if c.Kind == model.ClaimCommit && a.Seen.Status.Inactive {
		a.Seen.Hint = hintOfActivity(a.Seen.Status)
	}
	if a.Move.Settling && m.Reached(model.Version7) { // a commit from after the move shows the account as active there
		a.Move.Settling = c.Head.Rev < a.Move.Since
	}
	m.mislayGone(a)
	place := placeOf(c)
	p := &parkedCommit{Claim: *c, At: at, Fenced: fenced, suffix: suffixOf(c)}
	p.Number = m.Totals.LastMark + 1
	suffixes := [][]byte{p.suffix}
	if !m.Reached(model.Version9) { // a twin from before Version6 is now dropped as outdated
		suffixes = append(suffixes, ledger.Number(uint64(place)))
	}
	for _, suffix := range suffixes { // a commit that is read again replaces its row
		twin := &parkedCommit{Claim: model.Claim{DID: a.did}, suffix: suffix}
		m.Check(m.Write.Get(twin.key(), ledger.Into(twin)))
		if twin.Claim.Head.Rev == c.Head.Rev && twin.Claim.Kind == c.Kind {
			m.unpark(a, twin)
			p.Number, p.Led = twin.Number, twin.Led && twin.Claim.Head == c.Head
		}
	}
	if a.Parked.Count == 0 && a.doubts(c.Head.Rev) { // it waits for nothing but a check
		m.hosts.Remind(m.hosts.ByID(a.Place.Home))
	}
	if a.Parked.Count == 0 || place < a.Parked.From {
		a.Parked.From = place
	}
	a.Parked.include(c)
	m.Write.Visible.Set(p.key(), codec.Marshal(p))
	m.countParked(a, at, +1)
	if m.parksTooMany(a) {
		m.makeRoom(a)
	}
}

// mislayGone drops rows whose bytes are gone, which would otherwise stay for as long as the account is stuck.
// A search costs more than all the rest of parking, so one serves many commits unless some have lately been lost.
func (m *Machine) mislayGone(a open) {
	every := uint32(1)
	if m.Reached(model.Version9) && m.Totals.Now >= m.Totals.PinsLostUntil {
		every = searchedEvery
	}
	if (a.Parked.Count+1)%every != 0 {
		return
	}
	for range 2 * every {
		p := m.firstParked(a)
		if p == nil || m.storage.Row(p.At.Location.Extent) != nil {
			return
		}
		m.mislay(a, p)
	}
}

func (m *Machine) parksTooMany(a open) bool {
	most := uint32(model.MaxParked)
	if a.needsHead(a.Parked.Rev) && m.Reached(model.Version9) {
		most = mostInDoubt
	}
	return a.Parked.Count > most || m.hosts.ByID(a.Place.Home).Parked > max(leastParkedPerHost, m.Totals.HostShare/parkedBytes)
}

// makeRoom has the oldest parked commit go out, as a #sync if need be. If it cannot, its host is to bring it again.
func (m *Machine) makeRoom(a open) {
	if a.flows() {
		m.judgeWithoutHead(a)
	}
	switch oldest := m.firstParked(a); {
	case oldest == nil:
	case a.flows() && !a.hasStranded() && !a.outdated(oldest) && !a.doubts(oldest.Claim.Head.Rev) && m.readable(oldest):
		m.take(a, oldest)
		m.accept(a, &oldest.Claim, oldest.At)
		m.release(a)
	case a.doubts(oldest.Claim.Head.Rev) && m.Reached(model.Version9): // a second reading would be in doubt, and as long
		m.take(a, oldest)
		a.Told.Broken = a.Told.Broken || !a.hasHead() // no gap shows it
	default:
		m.mislay(a, oldest)
	}
}

func (m *Machine) unpark(a open, p *parkedCommit) {
	m.Write.Visible.Delete(p.key())
	m.countParked(a, p.At, -1)
}

// take unparks the first commit.
func (m *Machine) take(a open, first *parkedCommit) {
	m.unpark(a, first)
	switch highest := a.Parked.Rev; {
	case a.Parked.Count == 0:
		a.Parked = parking{Mislaid: a.Parked.Mislaid}
		if a.Parked.Mislaid.Rev > a.Told.Head.Rev {
			a.Parked.Rev = highest
		}
	case !a.Move.Returned: // otherwise it may have been taken from behind one that is in doubt
		a.Parked.From = first.place()
	case m.Reached(model.Version9): // or else each search would pass over all that have been taken
		a.Parked.From = m.firstParked(a).place()
	}
}

func (m *Machine) countParked(a open, at storage.Spot, delta int) {
	m.change(a).Parked.Count += uint32(delta)
	m.hosts.CountParked(m.hosts.ByID(a.Place.Home), int64(delta))
	m.storage.Pin(at.Location.Extent, delta)
}

// eachParked visits the account's parked commits from a place on.
func (m *Machine) eachParked(a open, from tid.TID, visit func(*parkedCommit) bool) {
	if a.Parked.Count > 0 {
		m.eachParkedRow(a.did, from, visit)
	}
}

func (m *Machine) eachParkedRow(did string, from tid.TID, visit func(*parkedCommit) bool) {
	m.eachCommitRow(parkedPrefix(did), from, visit)
}

func (m *Machine) eachStrandedRow(did string, from tid.TID, visit func(*parkedCommit) bool) {
	m.eachCommitRow(strandedPrefix(did), from, func(p *parkedCommit) bool {
		p.stranded = true
		return visit(p)
	})
}

func (m *Machine) eachCommitRow(prefix []byte, from tid.TID, visit func(*parkedCommit) bool) {
	m.Check(ledger.EachRow(m.Write.Reader, prefix, ledger.Number(uint64(from)), func(suffix []byte, p *parkedCommit) bool {
		p.suffix = bytes.Clone(suffix)
		return visit(p)
	}))
}

func (m *Machine) firstParked(a open) (first *parkedCommit) {
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool { first = p; return false })
	return first
}

func (m *Machine) dropParked(a open) {
	for p := m.firstParked(a); p != nil; p = m.firstParked(a) {
		m.take(a, p)
	}
	m.change(a).Parked = parking{}
}
