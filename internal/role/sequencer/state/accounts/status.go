package accounts

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// setStatus takes the host's word on the account's status, from its stream or, with no date, from a check. The caller tells consumers.
func (m *Machine) setStatus(a open, status model.Status, micros int64) {
	m.finishRelease(a)
	if untold := a.status(); a.defers(untold) && status != a.Seen.Status { // or else consumers would never hear of it
		m.announce(a, untold)
	}
	if status.Inactive && a.flows() {
		m.releaseBeforePause(a, micros)
	}
	if status == model.Deleted && a.Seen.Status != model.Deleted {
		m.noteDeletion(a)
	}
	seen := &m.change(a).Seen
	seen.Status, seen.StatusUnknown, seen.Hint = status, false, model.Hint{}
	switch {
	case status.Inactive:
		seen.HeadHidden = seen.HeadHidden || a.hasHead()
	case seen.HeadHidden:
		seen.HeadHidden = false
		m.ask(a, "active again, and commits may have been missed")
	}
	a.Move.Settling = a.Move.Settling && status.Inactive
}

func (m *Machine) noteDeletion(a open) {
	if a.Ban.TakenDown && a.listable() && m.Observer != nil && m.Reached(model.Version7) {
		m.Observer.DeletedUntold(a.did)
	}
}

func (m *Machine) releaseBeforePause(a open, micros int64) {
	if a.holdsUpLater() {
		m.judgeWithoutHead(a)
	}
	if a.holdsUpLater() && !m.awaitsReading(a) {
		m.cutOffDoubted(a)
	}
	if m.Reached(model.Version7) {
		m.releaseOverGaps(a)
	} else {
		m.judgeAtPause(a, revAt(time.UnixMicro(micros)))
	}
	m.releaseAll(a)
	if next := m.nextParked(a); next != nil && (!m.readable(next) || a.abandoned(next)) {
		m.strand(a, false)
	}
}

// hearActivity takes a head that is about to be told as the host's word that the account is active.
func (m *Machine) hearActivity(a open) {
	if m.change(a).Move.Settling = false; !a.Seen.Hint.Withheld() { // which may have come after that head
		a.Seen.Hint = model.Hint{}
	}
	if a.Seen.StatusUnknown {
		a.Seen.StatusUnknown = false
		m.tell(a)
	}
}

// hintOfActivity is for a new commit or a new host, either of which outdates an inactive status.
func hintOfActivity(last model.Status) model.Hint { return model.Hint{Firm: last.Inactive} }

// hint takes a status from the host's list. That may be cached, so it counts only once it has stood, with no event between.
func (m *Machine) hint(a open, listed model.Status) {
	switch hint, now := &m.change(a).Seen.Hint, m.At.Unix(); {
	case hint.Firm && hint.Listed == 0, hint.Withheld():
	case listed.AddsNothingTo(a.Seen.Status):
		*hint = model.Hint{}
	case hint.Listed == 0 || hint.Status != listed:
		*hint = model.Hint{Status: listed, Listed: now}
	default:
		hint.Firm = now-hint.Listed >= int64(model.ListStands/time.Second)
	}
}

// resume tells consumers what has changed for an account that may flow again, and lets out what has waited.
func (m *Machine) resume(a open) {
	m.tell(a)
	m.release(a)
}
