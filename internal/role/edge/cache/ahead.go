package cache

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// maxReadAhead is what a reader takes while a bucket answers twice, for an index and for a block.
	maxReadAhead = 96 << 20
	// A smaller block is not worth rendering on another core.
	worthwhile = 32 << 10
	maxFollows = 3
	// These hold a crowd that follows one reader to 5,000 wake-ups a second, or else to four each.
	trailEach, maxTrail = 200 * time.Microsecond, 250 * time.Millisecond
)

// ahead is what is being made for a reader before it gets there.
type ahead struct {
	// window is in bytes. It is earned by waiting for blocks in a row, so that one who connects and hangs up, never
	// reads, or skips, costs a piece or two. It is lost by waiting for others' in a row, so that of a crowd only the first reads ahead.
	window  int64
	reached model.Seq
	follows int
	counted *period

	mu      sync.Mutex
	pieces  []piece
	walking bool
}

// leaders counts the readers that have lately read ahead, who share the room for that.
type leaders struct{ present atomic.Pointer[period] }

type period struct {
	began  time.Time
	before int64 // the count of the last
	count  atomic.Int64
}

func (l *leaders) tend(now time.Time) {
	const length = 2 * time.Second
	if last := cmp.Or(l.present.Load(), new(period)); now.Sub(last.began) >= length {
		l.present.Store(&period{began: now, before: last.count.Load()})
	}
}

// note takes the period in which a reader was last counted.
func (l *leaders) note(counted **period) {
	if p := l.present.Load(); p != *counted {
		*counted = p
		p.count.Add(1)
	}
}

func (l *leaders) count() int64 {
	p := l.present.Load()
	return max(p.before, p.count.Load(), 1)
}

type piece struct {
	last   model.Seq
	weight int64
}

// trail lets the reader in front get ahead. A crowd that woke for each block as it was made would cost several times what making it does.
func (r *Reader) trail() {
	defer r.trailing.Add(-1)
	r.onHeels = false
	wait.Sleep(r.ctx, min(time.Duration(r.trailing.Add(1))*trailEach, maxTrail))
}

// readAhead notes that the reader has come to a block, and tops its window up.
func (r *Reader) readAhead(want render.Want, b *block.Block, head model.Seq) {
	a := &r.ahead
	switch {
	case len(b.Data) == 0: // one who has skipped is likely to skip again
		a.window, a.reached = 0, 0
		return
	case b.After > a.reached || a.reached == 0 || b.Last >= head:
		a.window = 0
	case r.led && b.Last > a.reached:
		a.window, a.follows = 2*a.window+2*pieceBytes, 0
	case r.followed && a.follows < maxFollows: // the other may only have been quicker to the next piece
		a.window, a.follows = 2*a.window, a.follows+1
	case r.followed:
		a.window = 0
	}
	a.window, a.reached = min(a.window, maxReadAhead, r.config.Bytes/3/r.leaders.count()), b.Last
	if a.window == 0 {
		return
	}
	r.leaders.note(&a.counted)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pieces = slices.DeleteFunc(a.pieces, func(p piece) bool { return p.last <= b.Last })
	room := a.window
	want.After, want.Wait, want.InTurn = b.Last, true, false
	for _, p := range a.pieces {
		want.After, room = p.last, room-p.weight
	}
	if a.walking || room < a.window/4 || want.After >= head {
		return
	}
	a.walking = true
	walker := search{Cache: r.Cache, Needs: r.Needs, ctx: r.ctx, reader: r.reader, sent: want.Form, live: want.Live, early: true}
	r.jobs.Go(func() {
		pieces := walker.walk(want, head, room)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.pieces, a.walking = append(a.pieces, pieces...), false
	})
}

// walk starts to make what is missing of the blocks that follow. The reader meets any error itself.
func (s search) walk(want render.Want, head model.Seq, room int64) (pieces []piece) {
	var plans []assemble.Plan
	for room > 0 && want.After < head {
		job := s
		next, due := s.atHand(want)
		if next.last == 0 {
			plans = slices.DeleteFunc(plans, func(p assemble.Plan) bool { return p.Last <= want.After })
			if len(plans) == 0 {
				plans, _ = s.plans(want.After, room)
			}
			if len(plans) == 0 || !plans[0].IsArchived() && plans[0].Purpose() == rpc.History && s.stores.room.isTight() { // it would only make other readers wait
				break
			}
			job.plan, next, due = new(plans[0]), piece{plans[0].Last, weightOf(plans[0], s.Selection)}, true
		}
		if wanted := want; due {
			s.jobs.Go(func() { job.prepare(wanted, next.last) })
		}
		pieces, want.After, room = append(pieces, next), next.last, room-next.weight
	}
	return pieces
}

// prepare makes the blocks of a piece. A page has several. Where records swell, it leaves the rest to the reader.
func (s *search) prepare(want render.Want, last model.Seq) {
	for size := 0; want.After < last && size < pieceBytes; {
		b, _ := s.get(want)
		if b == nil {
			return
		}
		want.After, size = b.Last, size+len(b.Data)
	}
}

// inTurn runs early jobs a few at a time. Otherwise one deep window would fill
// the gate's queue, and every other replay would wait behind it for each write.
func (s *search) inTurn(job func() (*block.Block, error)) (*block.Block, error) {
	if s.early {
		if err := s.turns.Acquire(s.ctx, 1); err != nil {
			return nil, err
		}
		defer s.turns.Release(1)
	}
	return job()
}

// atHand returns the piece that needs neither the stores nor the archive, if any, and whether to render it now.
func (s *search) atHand(want render.Want) (next piece, due bool) {
	for form := want.Form; ; form = form.Source() {
		if e := s.find(form, want.After, s.Selection); e != nil {
			select {
			case <-e.done:
				if e.err == nil {
					return piece{e.seqs.Last, max(e.block.Size(), worthwhile)}, form != want.Form && len(e.block.Data) >= worthwhile
				}
			default:
			}
			return piece{e.seqs.Last, pieceBytes}, form != want.Form
		}
		if p := s.page(form, want.After); p != nil {
			return piece{p.Range().Last, pieceBytes}, form != want.Form
		}
		if form == (render.Form{}) {
			return piece{}, false
		}
	}
}
