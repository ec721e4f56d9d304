package accounts

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Before Version8, an account's history is followed back from a head through its parked commits, which shows the strays among them.
// Behind a break it shows nothing. A commit there that may be from before the move is unplaced, until
// the host's repository has been searched for what it wrote.

// word is what a host has shown of an account's history.
type word struct {
	head model.Head
	// It has none of the commits above the head and up to denied that came before the question.
	denied   tid.TID
	question uint64
	search   *model.Search
}

// lineage7 sorts an account's parked commits, highest first.
type lineage7 struct {
	word
	kept, strays []*parkedCommit
	// streamed says that the head is itself parked, and unplaced is the newest question that an unplaced stray has raised.
	streamed bool
	unplaced uint64
	// undone says that the host has left a tree that it had when it announced the account as active. Consumers may have fetched that.
	undone bool
}

func (m *Machine) followBack7(a open, w word) lineage7 {
	h, v := lineage7{word: w}, &a.Move
	var parked []*parkedCommit
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool { parked = append(parked, p); return true })
	roots := map[cid.CID]bool{a.Told.Head.Root: true}
	named, signed, byDate := w.head.Rev, w.head.Rev, !m.Reached(model.Version7)
	for _, p := range parked {
		roots[p.Claim.Head.Root] = true
		if p.Claim.Head.Commit == w.head.Commit && !byDate { // an import makes up another rev for it
			signed = min(named, p.Claim.Head.Rev)
		}
		h.streamed = h.streamed || p.Claim.Head.Rev == signed
	}
	slices.SortStableFunc(parked, func(p, q *parkedCommit) int { return cmp.Compare(q.Claim.Head.Rev, p.Claim.Head.Rev) })
	child := &model.Claim{Kind: model.ClaimCommit, Since: signed} // the oldest that is known to be in the history
	covered := w.question
	// An import makes up a rev for the head that consumers have, so that a break shows where none will be told.
	inStep := !w.head.Commit.IsZero() && w.head.Commit == cmp.Or(a.Told.Head.Commit, a.Told.Listed.Commit)
	mayBeStray := func(p *parkedCommit) bool {
		rev := p.Claim.Head.Rev
		if byDate {
			return v.datedAway(rev)
		}
		unsure := rev < v.keptFrom() && !w.search.BearsOut(rev)
		if unsure && p.Claim.Kind == model.ClaimCommit && !a.outdated(p) {
			h.unplaced = max(h.unplaced, p.Number)
		}
		return unsure
	}
	for _, p := range parked {
		c, keep, beforeBreak := &p.Claim, true, false
		switch rev := c.Head.Rev; {
		case rev > named:
			keep = rev > w.denied || p.Number > w.question
		case rev == child.Head.Rev: // a #sync of the same head
			if c.Kind == model.ClaimCommit && !byDate {
				child = c
			}
		case buildsOn(child, c) || rev <= v.Vouched:
			child, covered = c, max(covered, p.Number)
		case !byDate && child.Kind == model.ClaimSync && c.Head.Root == child.Head.Root: // the same tree, signed anew
			child, covered = c, max(covered, p.Number)
		case child.Kind == model.ClaimCommit && (rev > child.Since && !child.LacksSince() || child.LacksSince() && roots[child.PrevData]):
			keep = p.Number > covered && (byDate || !sightingOf(child).follows(c)) && !mayBeStray(p) // it came after both the question and that history, so the host may have rewound
		default:
			if keep, beforeBreak = !mayBeStray(p), true; keep {
				child, covered = c, max(covered, p.Number)
			}
		}
		if keep {
			h.kept = append(h.kept, p)
		} else {
			h.strays = append(h.strays, p)
			h.undone = h.undone || !byDate && (inStep || !beforeBreak) && c.Kind == model.ClaimSync && v.announces(c.Head.Rev)
		}
	}
	return h
}

func buildsOn(child, parent *model.Claim) bool {
	return parent.Head.Rev == child.Since || child.LacksSince() && parent.Head.Root == child.PrevData
}

// awaitsEvidence reports unplaced commits that a second reading or a search may yet place, and calls for that.
func (m *Machine) awaitsEvidence(a open, h *lineage7) bool {
	searched := h.search != nil && h.search.Question >= h.unplaced
	m.change(a).Move.Unplaced = h.unplaced != 0 && (m.readAgain(a) || !searched)
	if a.Move.Unplaced {
		a.Move.Confirmed = h.head.Rev
	}
	return a.Move.Unplaced
}

// dropStrays7 leaves the break's #sync to stand in for those that are unplaced.
func (m *Machine) dropStrays7(a open, h lineage7) {
	k, v := &m.change(a).Parked, &a.Move
	k.Rev, k.Sync, v.Unplaced, v.Confirmed = 0, 0, false, 0
	for _, p := range h.kept {
		k.include(&p.Claim)
	}
	for _, p := range h.strays {
		m.unpark(a, p)
		if c := &p.Claim; c.Head.Rev > v.Denied.Rev && (c.Head.Rev > h.head.Rev || m.Reached(model.Version7)) {
			v.Denied = model.Relayed{Host: c.Host, Epoch: c.Epoch, Seq: c.HostSeq, Rev: c.Head.Rev}
		}
	}
	if k.Mislaid.Rev > h.head.Rev && k.Mislaid.Rev <= h.denied {
		k.Mislaid = mislaid{}
	}
}
