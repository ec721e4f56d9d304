package accounts

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// lineage sorts an account's parked commits by what a head shows of them.
type lineage struct {
	named namedHead
	// signed is the rev in the head's commit. An import makes up a higher one for the host's answers.
	signed tid.TID
	// head and oldest are the ends of the parked chain that leads to the head. They are nil if that is not parked.
	head, oldest *parkedCommit

	led    []*parkedCommit // this head or an earlier one leads back to them
	sure   []*parkedCommit // they are not in doubt
	strays []*parkedCommit // the host has left them
	cutOff []*parkedCommit // a break lies between them and the head
	later  []*parkedCommit // they may build on the head
	// overtaken says that the host has sent a lower rev since it answered, so it may have gone back.
	overtaken bool
}

// followBack also records the commits to which the head leads, so that no later break or late commit undoes that.
func (m *Machine) followBack(a open, named namedHead) lineage {
	var parked []*parkedCommit
	m.eachParked(a, a.Parked.From, func(p *parkedCommit) bool { parked = append(parked, p); return true })
	l := lineageOf(a.account, parked, named)
	for _, p := range l.led {
		if !p.Led {
			p.Led = true
			m.Write.Visible.Set(p.key(), codec.Marshal(p))
		}
	}
	return l
}

func lineageOf(a *account, parked []*parkedCommit, named namedHead) lineage {
	l := lineage{named: named, signed: named.Rev}
	if a.hasHead() && named.Commit == a.Told.Head.Commit {
		l.signed = min(l.signed, a.Told.Head.Rev)
	}
	bearers := map[cid.CID]int{a.Told.Head.Root: 1} // how many commits have each tree
	for _, p := range parked {
		if p.Claim.Head.Commit == named.Commit {
			l.signed = min(l.signed, p.Claim.Head.Rev)
		}
		if p.Claim.Kind == model.ClaimCommit && p.Claim.Head.Rev > a.Told.Head.Rev {
			bearers[p.Claim.Head.Root]++
		}
	}
	// A #sync stands before the commit that it repeats.
	slices.SortStableFunc(parked, func(p, q *parkedCommit) int {
		return cmp.Or(cmp.Compare(q.Claim.Head.Rev, p.Claim.Head.Rev), cmp.Compare(q.Claim.Kind, p.Claim.Kind))
	})
	var others []*parkedCommit
	var earlier *parkedCommit // the oldest so far to which only an earlier head leads
	for _, p := range parked {
		linked := func(child *parkedCommit) bool {
			return child != nil && buildsExactlyOn(&child.Claim, &p.Claim, bearers)
		}
		switch {
		case l.isHead(&p.Claim):
			l.head, l.oldest, l.led = p, p, append(l.led, p)
		case linked(l.oldest):
			l.oldest, l.led = p, append(l.led, p)
		case linked(earlier), p.Led && p.Claim.Head.Rev <= named.Rev:
			earlier, l.led = p, append(l.led, p)
		case a.doubts(p.Claim.Head.Rev):
			others = append(others, p)
		default:
			l.sure = append(l.sure, p)
		}
	}
	l.sortOthers(a, others, l.base(a, bearers))
	return l
}

func (l *lineage) isHead(c *model.Claim) bool {
	return c.Head.Rev == l.signed && (l.named.Commit.IsZero() || l.named.Commit == c.Head.Commit)
}

// buildsExactlyOn reports a link. A #sync names no parent, and neither does a tree that several commits have.
func buildsExactlyOn(child, parent *model.Claim, bearers map[cid.CID]int) bool {
	switch {
	case child.Head == parent.Head:
		return true
	case child.Kind != model.ClaimCommit || child.PrevData != parent.Head.Root:
		return false
	case child.LacksSince():
		return bearers[parent.Head.Root] <= 1
	default:
		return child.Since == parent.Head.Rev
	}
}

// base is the rev above which the head's chain is known, so that any other commit there is a fork.
func (l *lineage) base(a *account, bearers map[cid.CID]int) tid.TID {
	if l.oldest == nil {
		return max(l.signed, 1) - 1
	}
	switch c := &l.oldest.Claim; {
	case c.Kind == model.ClaimCommit && !c.LacksSince():
		return c.Since
	case c.LacksSince() && c.PrevData == a.Told.Head.Root && bearers[c.PrevData] == 1:
		return a.Told.Head.Rev
	default:
		return c.Head.Rev - 1
	}
}

// sortOthers takes the commits in doubt that do not lead to the head, highest first.
func (l *lineage) sortOthers(a *account, others []*parkedCommit, base tid.TID) {
	descendants := map[cid.CID]bool{} // by their trees
	if l.head != nil {
		descendants[l.head.Claim.Head.Root] = true
	}
	for _, p := range slices.Backward(others) {
		rev, isNew := p.Claim.Head.Rev, p.Number > l.named.question
		if rev <= l.named.Rev {
			l.overtaken = l.overtaken || isNew && l.cameAfterHead(p)
			if rev > base || a.outdated(p) {
				l.strays = append(l.strays, p)
			} else {
				l.cutOff = append(l.cutOff, p)
			}
			continue
		}
		descends := descendants[p.Claim.PrevData]
		descendants[p.Claim.Head.Root] = descends
		passed := l.head != nil && !l.cameAfterHead(p) && !descends // a fast clock has dated it
		if passed || !isNew && rev <= l.named.lacksThrough {
			l.strays = append(l.strays, p)
		} else {
			l.later = append(l.later, p)
		}
	}
}

// cameAfterHead goes by the host's stream, which a second reading brings out of order, and across a break in that by arrival.
func (l *lineage) cameAfterHead(p *parkedCommit) bool {
	if l.head == nil {
		return false
	}
	if head := sightingOf(&l.head.Claim); head.sameStream(&p.Claim) {
		return head.precedes(&p.Claim)
	}
	return p.Number > l.head.Number
}

// passesAll reports that the stream has brought the head, and that nothing from before it is still in doubt.
func (l *lineage) passesAll() bool {
	return l.head != nil && !slices.ContainsFunc(l.later, func(p *parkedCommit) bool { return !l.cameAfterHead(p) })
}

// endsAtSync reports a break that the host has announced, and that its stream will therefore not close.
func (l *lineage) endsAtSync() bool { return l.oldest != nil && l.oldest.Claim.Kind == model.ClaimSync }
