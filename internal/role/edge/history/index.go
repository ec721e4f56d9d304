package history

import (
	"container/list"
	"slices"
	"sort"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
)

// piece is a stretch of the log that is planned, and perhaps built.
type piece struct {
	plan      assemble.Plan
	build     *job            // nil until a reader comes near
	selection model.Selection // of the build
	size      int64
	used      time.Time
	queue     *list.List // nil once it is dropped
	place     *list.Element
}

// weight is what the piece counts for in reading ahead. Even a tiny one costs requests.
func (p *piece) weight(selection model.Selection) int64 {
	return max(p.plan.Size(selection), pieceBytes/2)
}

// index holds pieces that do not overlap, and chooses which to drop. It is not
// safe for concurrent use.
type index struct {
	pieces []*piece // by seq
	size   int64
	// Each queue has its least recently used piece in front. Spent pieces go
	// first, so that a fast reader does not push out what a slow one is about to read.
	wanted, spent list.List
}

func (x *index) search(after model.Seq) int {
	return sort.Search(len(x.pieces), func(i int) bool { return x.pieces[i].plan.Last > after })
}

// find returns the piece that continues from after, or nil.
func (x *index) find(after model.Seq) *piece {
	if i := x.search(after); i < len(x.pieces) && x.pieces[i].plan.After <= after {
		return x.pieces[i]
	}
	return nil
}

// insert adds consecutive plans, as far as the next piece that it already has.
func (x *index) insert(plans []assemble.Plan, now time.Time) {
	const pieceSize, recordSize = 1024, 128
	for _, plan := range plans {
		i := x.search(plan.After)
		if i < len(x.pieces) {
			plan = plan.Until(x.pieces[i].plan.After)
		}
		if plan.Last <= plan.After {
			return
		}
		p := &piece{plan: plan, used: now, queue: &x.wanted}
		p.place = x.wanted.PushBack(p)
		x.pieces = slices.Insert(x.pieces, i, p)
		x.grow(p, pieceSize)
		for _, record := range plan.Records {
			x.grow(p, recordSize+int64(len(record.Inline)))
		}
	}
}

func (x *index) grow(p *piece, size int64) {
	if p.queue != nil {
		p.size += size
		x.size += size
	}
}

// use puts a piece at the back of one of the two queues.
func (x *index) use(p *piece, queue *list.List, now time.Time) {
	p.used = now
	if p.queue == queue {
		queue.MoveToBack(p.place)
		return
	}
	p.queue.Remove(p.place)
	p.queue, p.place = queue, queue.PushBack(p)
}

func (x *index) drop(p *piece) {
	if p.queue == nil {
		return
	}
	i := x.search(p.plan.After)
	x.pieces, x.size = slices.Delete(x.pieces, i, i+1), x.size-p.size
	p.queue.Remove(p.place)
	p.queue = nil
}

// dropFrom drops a piece, and those after it that no reader has come near.
func (x *index) dropFrom(p *piece) {
	if p.queue == nil {
		return
	}
	x.drop(p)
	for next := x.find(p.plan.Last); next != nil && next.build == nil; next = x.find(next.plan.Last) {
		x.drop(next)
	}
}

// shrink drops pieces until the rest fit, and all that were last used before stale.
func (x *index) shrink(capacity int64, stale time.Time) {
	for _, queue := range []*list.List{&x.spent, &x.wanted} {
		for queue.Len() > 0 {
			p := queue.Front().Value.(*piece)
			if x.size <= capacity && !p.used.Before(stale) {
				break
			}
			x.drop(p)
		}
	}
}
