package narrow

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

const (
	// One request passes over up to readGap that is not wanted, since another would cost more, and ends at maxRead.
	readGap, maxRead = 32 << 10, 256 << 10
	// A store is asked for up to maxScattered guesses at once, however far apart, if each has at most maxPages.
	maxScattered, maxPages = 128, 16 << 10
)

// errand is a span that a round wants.
type errand struct {
	part part
	span segment.Span
	// proofs, if there are any, are wanted with it.
	proofs segment.Span
	// A guess may come damaged, or not at all.
	guess bool
	// It is needless once the round's last seq has fallen to after.
	after model.Seq
	use   func(data, proofs []byte) error

	list   *errandList
	number uint64 // 0 once it has left the line
}

// errandList is those of one step of a round.
type errandList struct {
	ctx    context.Context
	end    context.CancelCauseFunc
	last   *atomic.Int64
	unseen []errand
	open   atomic.Int64
}

func (e *errand) isDue() bool { return e.list.ctx.Err() == nil && e.after < e.list.last.Load() }

func (e *errand) isScattered() bool { return e.guess && !e.part.Archived }

// settle ends the list at its first failure, or with its last errand.
func (e *errand) settle(err error) {
	if err != nil {
		e.list.end(err)
	} else if e.list.open.Add(-1) == 0 {
		e.list.end(errAllRun)
	}
}

func byPlace(a, b *errand) int {
	if a.part.ID != b.part.ID {
		return cmp.Compare(a.part.ID, b.part.ID)
	}
	return cmp.Or(cmp.Compare(a.span.Offset, b.span.Offset), cmp.Compare(b.number, a.number))
}

// line holds the errands that wait for a request. The rounds take turns at naming the next, which also runs all that lie
// near it, whoever wants them. So the longer the line, the more a crowd shares. It is not safe for concurrent use.
type line struct {
	lists    []*errandList
	waiting  *btreemap.BTreeMap[*errand, struct{}]
	numbered uint64
}

func newLine() *line {
	const degree = 16
	return &line{waiting: btreemap.New[*errand, struct{}](degree, byPlace)}
}

func (l *line) add(list *errandList) {
	list.open.Store(int64(len(list.unseen)))
	for i := range list.unseen {
		e := &list.unseen[i]
		l.numbered++
		e.list, e.number = list, l.numbered
		l.waiting.ReplaceOrInsert(e, struct{}{})
	}
	l.lists = append(l.lists, list)
}

func (l *line) remove(e *errand) {
	l.waiting.Delete(e)
	e.number = 0
}

// first returns the errand whose turn it is, or nil. It settles the needless ones before that.
func (l *line) first() *errand {
	for ; len(l.lists) > 0; l.lists[0], l.lists = nil, l.lists[1:] {
		for list := l.lists[0]; len(list.unseen) > 0; list.unseen = list.unseen[1:] {
			switch e := &list.unseen[0]; {
			case e.number == 0:
			case e.isDue():
				return e
			default:
				l.remove(e)
				e.settle(nil)
			}
		}
	}
	return nil
}

// take returns the errands of the next request, in the order of their offsets.
func (l *line) take() (taken request) {
	first := l.first()
	if first == nil {
		return taken
	}
	l.lists = append(l.lists[1:], first.list)
	from := *first
	from.number = l.numbered + 1 // before all at its offset
	l.waiting.AscendFunc(btreemap.GE(&from), btreemap.Max[*errand](), func(e *errand, _ struct{}) bool {
		if e.part.ID != first.part.ID {
			return false
		}
		if e.guess != first.guess || e.proofs != first.proofs || e.part.carried != first.part.carried {
			return e.span.Offset-first.span.Offset <= maxRead
		}
		return taken.add(e)
	})
	for _, e := range taken.errands {
		l.remove(e)
	}
	return taken
}

// request is the errands that one read serves.
type request struct {
	errands []*errand
	spans   []segment.Span // in order, and apart
	size    uint32
}

// add takes an errand at or beyond the last one's offset, if it fits.
func (r *request) add(e *errand) bool {
	switch n := len(r.spans); {
	case n == 0, e.isScattered() && e.span.Offset > r.spans[n-1].End() && n < maxScattered && e.span.Length <= maxPages:
		r.spans, r.size = append(r.spans, e.span), r.size+e.span.Length
	case e.span.End() <= r.spans[n-1].End():
	case e.span.Offset <= r.spans[n-1].End()+readGap && r.size+e.span.End()-r.spans[n-1].End() <= maxRead, e.span.Offset == r.spans[0].Offset:
		more := e.span.End() - r.spans[n-1].End()
		r.spans[n-1].Length, r.size = r.spans[n-1].Length+more, r.size+more
	default:
		return false
	}
	r.errands = append(r.errands, e)
	return true
}
