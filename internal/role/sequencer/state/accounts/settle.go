package accounts

import (
	"fmt"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// maxNote bounds a note, which can quote a host.
const maxNote = 200

// note leaves the reason for a refusal in place, for as long as that is the host's last commit.
func (m *Machine) note(a open, text string) {
	m.change(a)
	if a.Seen.Refused == 0 {
		a.Note = note{strings.ToValidUTF8(text[:min(len(text), maxNote)], ""), m.At.Unix()}
	}
}

// ask records that what the host has shown may be out of date.
func (m *Machine) ask(a open, why string) {
	m.note(a, why)
	if a.Seen.Question == 0 {
		a.Ahead.Tracked = m.Reached(model.Version9)
	}
	m.Totals.LastMark++
	a.Seen.Question = m.Totals.LastMark
}

// lacks reports whether consumers are without something that they can be given.
func (a *account) lacks() bool {
	ahead := max(a.Seen.Rev, a.Parked.Rev) > a.Told.Head.Rev
	outOfReach := a.Seen.Course == rewound || a.Seen.HeadHidden && !a.known()
	return a.flows() && (a.Parked.Count > 0 || (ahead || a.Told.Broken) && !outOfReach)
}

// settle ends all work on an account, and draws the consequences of what has been recorded.
func (m *Machine) settle(a open) {
	m.tell(a)
	if a.hasStranded() {
		m.releaseStranded(a)
	}
	if a.Seen.Question == 0 && a.lacks() {
		m.ask(a, "consumers lack something that its host has")
	}
	m.setDue(a, a.Seen.Question != 0 && a.Place.Home != 0 && !a.barred() && !a.awaitsTurn())
	m.keepAhead(a)
	m.watchGap(a)
	m.recount(a)
	m.number(a)
	if broken := a.brokenInvariant(); broken != "" && m.violation == nil {
		m.violation = fmt.Errorf("after entry %d, %s %s: %+v", m.Totals.Applied, a.did, broken, *a.account)
	}
}

func (m *Machine) setDue(a open, due bool) {
	if a.Place.Due == due {
		return
	}
	m.change(a).Place.Due = due
	if key, h := ledger.Marks.ByHost(a.Place.Home, a.did), m.hosts.ByID(a.Place.Home); due {
		m.Write.Blind.Set(key, nil)
		m.hosts.CountMarked(h, +1)
	} else {
		m.Write.Blind.Delete(key)
		m.hosts.CountMarked(h, -1)
	}
}

// brokenInvariant names what no command may leave behind, or is empty.
func (a *account) brokenInvariant() string {
	told, parked := &a.Told, &a.Parked
	switch {
	case a.hasHead() && told.Listed.Rev != 0:
		return "has both a head and a listed one"
	case a.Place.Home == 0 && (parked.Count > 0 || a.Place.Held || a.Place.Due):
		return "has no home, and is counted under one"
	case a.Ban.WithHost && !a.Ban.TakenDown:
		return "went down with its host, and is not down"
	case a.Ban.TakenDown && a.Resolved != 0 && !told.Status.Inactive:
		return "is taken down, and consumers have it as active"
	case a.Seen.Status.Inactive && a.known() && a.Resolved != 0 && !a.Place.Held && !told.Status.Inactive && !a.hasStranded():
		return "is inactive at its host, and consumers have it as active"
	case a.lacks() && a.Place.Home != 0 && !a.Place.Due && !a.awaitsTurn():
		return "is behind its host, and no check is due"
	case (a.Seen.Course == stalled) != (a.Seen.StalledAt != 0):
		return "has stalled at no time"
	case parked.Sync > parked.Rev:
		return "has a parked #sync above all that is parked"
	}
	return ""
}

// Violation is the first invariant that this process has found broken, which shows a bug. The feed goes on.
func (m *Machine) Violation() error { return m.violation }
