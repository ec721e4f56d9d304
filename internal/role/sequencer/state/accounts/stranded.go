package accounts

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// Parked commits go out before a new host or key, and before an inactive status. They cannot while their stores are away,
// while they are in doubt or behind a dead branch, or while the account is inactive because its activation was lost.
// The change then counts at once, and strands them: for strandedPatience they stay ahead of its #identity, of its status and
// of the account's later commits.
//
// A stranded commit is a copy of a parked one, so the rules for those need not know of it. This needs Version8.

// Logs are replayed by strandedPatience, so it must not change.
const strandedPatience = time.Minute

const awaitsStranded = "commits from before a change wait for their stores, for a head, or for the account to be active"

// stranding sums up an account's stranded commits.
type stranding struct {
	Count uint32
	Until time.Duration // log time
	// Doubted is the highest rev among those that wait for the present host's head.
	Doubted tid.TID
	// Latest is set once a further change has stranded more, and Told is the stay whose #identity consumers have. Both need Version9.
	Latest stay
	Told   uint32
}

// stay is a run of stranded commits with one host and key. The first has the number 0.
type stay struct {
	Number uint32
	Host   model.HostID
	Key    sig.Key
}

func (m *Machine) latestStay(a open) stay {
	latest := a.Stranded.Latest
	if latest.Number == 0 {
		m.eachStrandedRow(a.did, 0, func(p *parkedCommit) bool { latest.Host, latest.Key = p.Claim.Host, p.Claim.Key; return false })
	}
	return latest
}

func (a *account) hasStranded() bool { return a.Stranded.Count > 0 }

// defers reports a status that would keep the stranded commits from going out. An operator's takedown waits for none.
func (a *account) defers(status model.Status) bool {
	return a.hasStranded() && status.Inactive && !a.Told.Status.Inactive && !a.barred()
}

// strand follows releaseOverGaps, and comes before the change. It takes only commits that have passed the fence.
// Those in doubt need a head, which a new host or key may yet bring, and an inactive status cannot.
func (m *Machine) strand(a open, withDoubted bool) {
	pauseIsUntold := a.status().Inactive && !a.Told.Status.Inactive // they may be from that pause
	gapMayClose := m.maySeekUnread(a) || a.unreadAt(a.Place.Home).TriedBelow > a.Told.Head.Rev
	if !m.Reached(model.Version8) || a.barred() || pauseIsUntold || gapMayClose {
		return
	}
	ending := stay{a.Stranded.Latest.Number, a.Place.Home, a.Identity.Key}
	isFurther := a.hasStranded() && ending != m.latestStay(a)
	if isFurther && !m.Reached(model.Version9) {
		return
	}
	var commits []*parkedCommit
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool {
		p.Doubted = a.doubts(p.Claim.Head.Rev)
		if a.outdated(p) || p.Doubted && !withDoubted {
			return true
		}
		if p.Fenced {
			commits = append(commits, p)
		}
		return p.Fenced
	})
	if len(commits) > 0 && !a.hasStranded() {
		m.payIdentity(a) // of an earlier change, which they follow
		m.change(a).Stranded.Until = m.Totals.Now + strandedPatience
		m.schedule(ledger.Stranded, a, m.Totals.Now)
	}
	if len(commits) > 0 && isFurther {
		ending.Number++
		m.change(a).Stranded.Latest, a.Stranded.Until = ending, m.Totals.Now+strandedPatience
	}
	for _, p := range commits {
		if m.addStranded(a, p) && p.Doubted {
			a.Stranded.Doubted = max(a.Stranded.Doubted, p.Claim.Head.Rev)
		}
	}
}

func (m *Machine) addStranded(a open, p *parkedCommit) (isNew bool) {
	p.stranded, p.Stay = true, a.Stranded.Latest.Number
	var twin parkedCommit
	m.Check(m.Write.Get(p.key(), ledger.Into(&twin)))
	if twin.Claim.DID != "" {
		return false
	}
	m.Write.Visible.Set(p.key(), codec.Marshal(p))
	m.storage.Pin(p.At.Location.Extent, +1)
	m.change(a).Stranded.Count++
	return true
}

// keepAsLink takes a commit that the change has cut off. It never goes out, but the present host's head may lead back
// to the stranded commits only through it. Their host could have vouched for them itself, so the link gives it no new power.
func (m *Machine) keepAsLink(a open, c *model.Claim, at storage.Spot) {
	if a.Stranded.Doubted == 0 || c.Head.Rev <= a.Stranded.Doubted || a.Stranded.Count >= model.MaxParked {
		return
	}
	if latest := m.latestStay(a); latest.Host == c.Host && latest.Key == c.Key {
		m.addStranded(a, &parkedCommit{Claim: *c, At: at, Doubted: true, suffix: suffixOf(c)})
	}
}

// releaseStranded lets out the stranded commits as far as they can go, and then what has waited behind them.
// When their time is up, it drops the rest.
func (m *Machine) releaseStranded(a open) {
	barred := a.barred() || a.Place.Home == 0
	givesUp := barred || m.Totals.Now >= a.Stranded.Until
	var done []*parkedCommit
	m.eachStrandedRow(a.did, 0, func(p *parkedCommit) bool {
		if !givesUp && (p.Doubted || a.Told.Status.Inactive || !m.readable(p)) {
			return false
		}
		done = append(done, p)
		return true
	})
	mayGo := !barred && !a.Told.Status.Inactive
	var forked bool
	living := a.builtOnLast(done)
	for _, p := range done {
		m.unstrand(a, p)
		switch c := &p.Claim; {
		case !mayGo || p.Doubted || c.Head.Rev <= a.Told.Head.Rev:
		case !living[c.Head.Rev] && (a.abandoned(p) || forked && a.isLeftBehind(c)): // a dead branch, and the rest of it
			forked = true
		case m.readable(p):
			m.closeGapBefore(a, p)
			if p.Stay != a.Stranded.Told {
				m.tellIdentityAgain(a)
				a.Stranded.Told = p.Stay
			}
			m.relayStranded(a, p)
		case m.isParked(a, &p.Claim) && !a.outdated(p): // it can follow the pause, unless a later one passes over it
			mayGo = false
		}
	}
	if !a.hasStranded() {
		m.endStranding(a)
	}
}

// isLeftBehind reports a commit that its host sent before the last relayed one, and that does not build on that.
func (a *account) isLeftBehind(c *model.Claim) bool {
	return a.Seen.LastCommit.follows(c) && c.Since != a.Told.Head.Rev
}

// builtOnLast returns the revs of the commits on which the one that came last in its stream builds. The host has not left those.
// The commits are in the order of their places.
func (a *account) builtOnLast(commits []*parkedCommit) map[tid.TID]bool {
	var last *model.Claim
	for _, p := range commits {
		if c := &p.Claim; !a.Seen.LastCommit.follows(c) && (last == nil || sightingOf(last).precedes(c)) {
			last = c
		}
	}
	revs := map[tid.TID]bool{}
	for _, p := range slices.Backward(commits) {
		if c := &p.Claim; c == last || revs[c.Head.Rev] {
			revs[c.Since] = true
		}
	}
	return revs
}

func (m *Machine) unstrand(a open, p *parkedCommit) {
	m.Write.Visible.Delete(p.key())
	m.storage.Pin(p.At.Location.Extent, -1)
	m.change(a).Stranded.Count--
}

// judgeStranded lifts the doubt from the stranded commits to which the present host's head leads back, and drops the others that have it.
func (m *Machine) judgeStranded(a open, named namedHead) {
	var commits []*parkedCommit
	collect := func(p *parkedCommit) bool { commits = append(commits, p); return true }
	m.eachParked(a, a.Parked.From, collect)
	m.eachStrandedRow(a.did, 0, collect)
	for _, p := range lineageOf(a.account, commits, named).led {
		switch {
		case !p.stranded:
			p.Led = true // the parked ones alone may not show that
		case p.Doubted && p.Fenced:
			p.Doubted = false
		default:
			continue
		}
		m.Write.Visible.Set(p.key(), codec.Marshal(p))
	}
	for _, p := range commits {
		if p.Doubted {
			m.unstrand(a, p)
		}
	}
	m.change(a).Stranded.Doubted = 0
	if !a.hasStranded() {
		m.endStranding(a)
	}
}

// closeGapBefore lets out the parked commits that a stranded one would pass over. They are from the account's earlier stay
// at its present host, and were read only after its return.
func (m *Machine) closeGapBefore(a open, stranded *parkedCommit) {
	if stranded.Claim.Host == a.Place.Home {
		return
	}
	was := a.Told.Head
	for p := m.nextParked(a); p != nil && p.Claim.Head.Rev <= stranded.place(); p = m.nextParked(a) {
		if a.outdated(p) {
			m.take(a, p)
			continue
		} else if !p.Led || !p.Fenced || !m.readable(p) {
			break
		}
		if a.hasHead() && a.Seen.LastCommit.Host != a.Place.Home {
			m.tellIdentityAgain(a)
		}
		m.take(a, p)
		m.relayStranded(a, p)
	}
	if a.Told.Head != was {
		m.tellIdentityAgain(a)
	}
}

// tellIdentityAgain stands between the commits of two hosts. The one for the present identity is still to come.
func (m *Machine) tellIdentityAgain(a open) {
	m.tellIdentity(a, storage.Spot{})
	m.oweIdentity(a)
}

// relayStranded keeps what the host has shown since, of which so old a commit says nothing.
func (m *Machine) relayStranded(a open, p *parkedCommit) {
	was := a.Seen
	m.relay(a, &p.Claim, p.At)
	a.Seen.Refused, a.Seen.HeadHidden = was.Refused, was.HeadHidden || was.Status.Inactive
}

func (m *Machine) endStranding(a open) {
	m.change(a).Stranded = stranding{}
	for p := m.firstParked(a); p != nil && p.Claim.Head.Rev <= a.Told.Head.Rev; p = m.firstParked(a) {
		m.take(a, p)
	}
	m.payIdentity(a)
	m.resume(a)
	m.ask(a, "commits from before a change have held it up")
}

// retryStranded runs at each tick, since a store's return touches no account.
func (m *Machine) retryStranded() {
	m.eachDue(ledger.Stranded, func(a open) {
		m.settle(a)
		if a.hasStranded() {
			m.schedule(ledger.Stranded, a, m.Totals.Now+1)
		}
	})
}
