package accounts

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Take applies a finding. It returns 0 unless the same finding would release more parked commits, and else about how many bytes it has.
func (m *Machine) Take(f *model.Finding) (_ model.Account, more int) {
	a := m.account(f.Basis.DID)
	sameStay := a.Identity == f.Basis.Identity && (f.Basis.Mark == 0 || f.Basis.Mark > a.Move.LastQuestion)
	mustWait := a.hasStranded() && f.Kind != model.StatusDiffers && f.Kind != model.Named // the rest go by the head that consumers have
	if a.Identity.Exists() && sameStay && !mustWait && !a.barred() && a.Place.Home != 0 {
		switch m.change(a).Move.JudgedMany = false; f.Kind {
		case model.InStep:
			m.takeInStep(a, &f.Basis)
		case model.StatusDiffers:
			m.takeStatus(a, f)
		case model.HostRewound:
			m.takeRewind(a, &f.Basis)
		case model.Stalled:
			m.takeStall(a, f)
		case model.Named:
			m.takeNamed(a, f)
		case model.Resynced:
			more = m.resync(a, f)
		}
		m.settle(a)
	}
	return a.export(a.did), more
}

// answers reports whether nothing has put the account in question since its host was asked.
func (a *account) answers(basis *model.Basis) bool {
	return basis.Mark != 0 && basis.Mark == a.Seen.Question && basis.StatusSeq == a.Told.StatusSeq
}

// answer ends the question: the host has nothing that consumers lack, but for what is parked.
func (m *Machine) answer(a open) {
	a.Seen.Question = 0
	a.Seen.show(0)
	a.Seen.follow()
	if a.Seen.Hint.Withheld() {
		a.Seen.Hint = model.Hint{}
	}
	if a.Parked.Count == 0 {
		a.Parked = parking{}
	}
	if a.Told.OldIdentity { // a row from before Version5 has waited for its check
		m.scheduleIdentity(a)
	}
}

func (m *Machine) takeInStep(a open, basis *model.Basis) {
	seen := &a.Seen
	if !a.answers(basis) || a.flows() && a.Parked.Count > 0 { // a host's answer drops no commit that it has signed
		return
	}
	m.tellConfirmed(a)
	m.answer(a)
	// One with no head may be inactive too, since that is not announced.
	seen.StatusUnknown, seen.HeadHidden = false, seen.Status.Inactive || !a.hasHead()
	if a.hasHead() {
		seen.Refused = 0
	}
	if a.flows() && a.listable() {
		a.Move.Settling = false
		m.vouchByStep(a)
	}
}

func (m *Machine) takeStatus(a open, f *model.Finding) {
	switch {
	case a.Told.StatusSeq != f.Basis.StatusSeq:
	case m.overtakesUnread(a, f.Status):
		m.seekUnread(a)
	default:
		if f.Status.Inactive && a.flows() && m.Reached(model.Version7) {
			a.Parked.Mislaid.Reread = 0 // the stream has caught up
		}
		m.setStatus(a, f.Status, 0)
		m.resume(a)
	}
}

func (m *Machine) takeRewind(a open, basis *model.Basis) {
	if a.Told.Head != basis.Head || a.Parked.Count > 0 {
		return
	}
	if a.answers(basis) { // a check's own dial can bring a new question each time
		m.answer(a)
	}
	a.Seen.Course, a.Seen.StalledAt = rewound, 0
}

func (m *Machine) takeStall(a open, f *model.Finding) {
	ahead, hidden := f.Head.Rev > a.Told.Head.Rev, f.Status.Inactive && m.Reached(model.Version7)
	owesSync := a.Told.Broken && m.Reached(model.Version8)
	if (ahead || hidden || owesSync) && a.flows() {
		if ahead {
			a.Seen.show(f.Head.Rev)
		}
		m.stall(a)
	}
}

func (m *Machine) stall(a open) {
	a.Seen.Course, a.Seen.StalledAt = stalled, cmp.Or(a.Seen.StalledAt, m.At.Unix())
}

// resync takes an account to a signed head. Each parked commit up to there goes out, as a #sync if it
// does not chain. It may stop short, so as not to hold up live events.
func (m *Machine) resync(a open, f *model.Finding) (more int) {
	if !a.flows() || !m.judgeForResync(a, f) {
		return 0
	}
	m.recallUnkept(a, f.Head.Rev)
	if f.Frame == nil && a.Seen.Refused > f.Head.Rev && m.Reached(model.Version9) { // the new head would forget it
		m.ask(a, "a commit after the parked ones was refused")
	}
	for steps := 0; steps < ReleaseStep && more < stepBytes; steps++ {
		if m.readAgain(a) {
			return 0
		}
		if p := m.releaseOne(a, f.Head.Rev); p != nil {
			more += p.size()
		} else if !m.passOver(a, f) {
			return 0
		}
	}
	return max(more, 1)
}

// passOver takes a resync a step on when no parked commit can go out, and reports whether there may be more to do.
func (m *Machine) passOver(a open, f *model.Finding) bool {
	head, next := a.Told.Head, m.nextParked(a)
	switch {
	case next == nil:
	case m.lost(next):
		m.take(a, next)
		return true
	case next.Claim.Head.Rev <= f.Head.Rev: // no #sync passes a commit whose stores may return
		return false
	case next.place() < max(head.Rev, f.Head.Rev): // a fork, which the host has left only if its export is the newer
		left := f.Frame != nil && next.Claim.Head.Rev <= f.Basis.ParkedRev && next.Number <= f.Basis.Mark
		if left {
			m.dropBranch(a, next.Claim.Head.Rev)
			m.take(a, next)
		}
		return left
	}
	// With nothing parked, a head that has moved shows that the stream may yet bring the rest.
	stuck := head == f.Basis.Head || a.Parked.Count > 0
	if stuck && f.Frame != nil && (f.Head.Rev > head.Rev || a.Told.Broken && f.Head == head || f.Head.SignsAgain(head)) {
		m.sync(a, f.Head, f.Frame)
		return true
	}
	reached := head == f.Head || head != f.Basis.Head && head.Rev >= f.Head.Rev
	// With no frame, the head may be only the last that was parked, and the host may have shown a later one.
	isPartial := f.Frame == nil && a.Seen.Rev > head.Rev && m.Reached(model.Version8)
	if reached && !isPartial && f.Basis.Mark != 0 && f.Basis.Mark == a.Seen.Question && a.Parked.Rev == 0 {
		m.answer(a)
	}
	return false
}

// dropBranch drops what builds on a commit that the host has left, as far as its stream has left that too.
func (m *Machine) dropBranch(a open, root tid.TID) {
	var branch []*parkedCommit
	dead, tip := map[tid.TID]bool{root: true}, root
	m.eachParked(a, root, func(p *parkedCommit) bool {
		if c := &p.Claim; dead[c.Since] && a.Seen.LastCommit.follows(c) {
			dead[c.Head.Rev], tip, branch = true, max(tip, c.Head.Rev), append(branch, p)
		}
		return p.place() <= tip
	})
	for _, p := range branch {
		m.unpark(a, p)
	}
}
