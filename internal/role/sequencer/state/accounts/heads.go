package accounts

import (
	"math"
	"slices"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Only heads count: a commit in doubt goes out if a head that its host has named since the move leads back to it.
// What lies before a break is dropped, since a valid commit and a stray look the same there, and a #sync stands in.
//
// The first head may be from before the move, with strays still behind it in the stream. A second, higher one was made
// after the first was named. So the stream has passed the move once it has brought that one, and the doubt ends.

// namedHead is a host's answer.
type namedHead struct {
	model.Head
	// question is the account's when the host was asked.
	question uint64
	// lacksThrough is set if the host has kept to its answer. It then has no commit above its head and up to there that came before the question.
	lacksThrough tid.TID
}

func namedBy(f *model.Finding) namedHead {
	named := namedHead{Head: f.Head, question: f.Basis.Mark}
	if f.Stands {
		named.lacksThrough = f.Basis.ParkedRev
	}
	return named
}

// takeNamed judges the commits in doubt by a head, and lets out those that then chain.
func (m *Machine) takeNamed(a open, f *model.Finding) {
	var undone bool
	refused := a.Seen.Refused != 0 // the answer may be older than that commit
	if a.Stranded.Doubted != 0 {
		m.judgeStranded(a, namedBy(f))
	}
	switch {
	case !m.Reached(model.Version8):
		undone = m.takeNamed7(a, f)
	case a.isInDoubt():
		undone = m.judgeByHead(a, f)
	}
	m.release(a)
	if undone {
		m.finishRelease(a)
		m.breakChain(a)
	}
	reached := a.Told.Head.Commit == f.Head.Commit || f.Head.Commit.IsZero() && a.Told.Head.Rev == f.Head.Rev
	if reached && a.hasHead() && !refused && m.Reached(model.Version8) {
		m.takeInStep(a, &f.Basis)
	}
}

// judgeByHead reports that consumers may have fetched a tree which the host announced, and has since left.
func (m *Machine) judgeByHead(a open, f *model.Finding) (undone bool) {
	v := &m.change(a).Move
	v.Settling = false
	l := m.followBack(a, namedBy(f))
	if l.overtaken {
		return false
	}
	announced := func(p *parkedCommit) bool {
		return p.Claim.Kind == model.ClaimSync && a.Seen.LastNotice.precedes(&p.Claim)
	}
	undone = slices.ContainsFunc(l.strays, announced) && len(l.cutOff) == 0 && !l.endsAtSync()
	if len(l.cutOff) > 0 && (m.readAgain(a) || m.awaitsReading(a) || !l.endsAtSync()) {
		m.dropStrays(a, &l)
		v.Confirmed = l.signed
	} else {
		m.vouch(a, &l)
	}
	return undone
}

// judgeForResync judges the commits in doubt once the stream can close no gap, and reports whether the resync may go on.
func (m *Machine) judgeForResync(a open, f *model.Finding) bool {
	if !m.Reached(model.Version8) {
		return m.judgeForResync7(a, f)
	}
	if a.Move.Confirmed != 0 {
		if m.readAgain(a) {
			return false
		}
		m.vouchByConfirmed(a)
	}
	switch {
	case f.Frame != nil && a.needsHead(f.Head.Rev):
		l := m.followBack(a, namedBy(f))
		if l.overtaken || len(l.cutOff) > 0 && m.readAgain(a) {
			return false
		}
		m.vouch(a, &l)
	case !f.Head.Commit.IsZero() || !a.needsHead(a.Parked.Rev):
	case !a.doubts(a.Parked.Rev):
		m.cutOffDoubted(a)
	case !a.hasMoved(): // the host names no head, and nothing shows a move, so its stream's last must do
		l := m.followBack(a, namedHead{Head: model.Head{Rev: a.Parked.Rev}, question: math.MaxUint64})
		m.vouch(a, &l)
	case a.Told.Head == f.Basis.Head && m.nextParked(a) == nil:
		m.stall(a)
	}
	return true
}

// judgeWithoutHead is for when the parked commits can wait no longer. Those to which no head has led stay in doubt.
func (m *Machine) judgeWithoutHead(a open) {
	switch {
	case !m.Reached(model.Version8):
		m.judgeWithoutHead7(a)
	case a.Move.Confirmed != 0 && !m.awaitsReading(a):
		m.vouchByConfirmed(a)
	}
}

func (m *Machine) vouchByConfirmed(a open) {
	l := m.followBack(a, namedHead{Head: model.Head{Rev: a.Move.Confirmed}, question: math.MaxUint64})
	m.vouch(a, &l)
}

// vouch drops the commits to which a head does not lead back, and lifts the doubt from those to which it does.
func (m *Machine) vouch(a open, l *lineage) {
	if len(l.cutOff) > 0 {
		// Broken would make a #sync of an earlier commit that is yet to go out, so it is only for a break that the chain does not show.
		shows := a.hasStranded() || l.endsAtSync() || a.hasHead() && (l.oldest == nil || !m.chains(a, &l.oldest.Claim))
		m.change(a).Told.Broken = a.Told.Broken || !shows
		l.strays, l.cutOff = append(l.strays, l.cutOff...), nil
	}
	m.dropStrays(a, l)
	v := &a.Move
	if v.Named && l.signed > v.Vouched && l.passesAll() {
		v.Returned = false
	}
	v.Named, v.Vouched, v.Confirmed = true, max(v.Vouched, l.named.Rev), 0
}

func (m *Machine) dropStrays(a open, l *lineage) {
	k, v := &m.change(a).Parked, &a.Move
	for _, p := range l.strays {
		m.unpark(a, p)
		if c := &p.Claim; c.Head.Rev >= v.Denied.Rev {
			v.Denied = model.Relayed{Host: c.Host, Epoch: c.Epoch, Seq: c.HostSeq, Rev: c.Head.Rev}
		}
	}
	k.Rev, k.Sync = 0, 0
	for _, p := range slices.Concat(l.led, l.sure, l.cutOff, l.later) {
		k.include(&p.Claim)
	}
	if k.Mislaid.Rev > l.named.Rev && k.Mislaid.Rev <= l.named.lacksThrough {
		k.Mislaid = mislaid{}
	}
}
