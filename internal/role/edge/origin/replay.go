package origin

import (
	"context"
	"time"
	"weak"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/cache"
	"driftwood.example/driftwood/internal/role/edge/follow"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// Events newer than recent are scanned here, since a crowd that returns shares that.
	recent = time.Minute
	// scanStride events are scanned before the origin is asked again.
	scanStride = 1 << 13
	// So many consumers at once have the origin search its log.
	maxSearches = 32
)

// replay has the origin pick a narrow filter's events from its guides, so that days of the whole feed need not travel. It only ever saves time.
type replay struct {
	*Origin
	ctx        context.Context
	selection  model.Selection
	redactions func() uint64
	scanUntil  model.Seq

	// The collector may take the last answer, and its rendering, so a crowd that stalls holds no memory.
	picked        render.Want
	frames, shown weak.Pointer[block.Block]
}

// Begin implements cache.Origin.
func (o *Origin) Begin(ctx context.Context, selection model.Selection, redactions func() uint64) cache.Replay {
	return &replay{Origin: o, ctx: ctx, selection: selection, redactions: redactions}
}

// Get is narrow.Replay's.
func (r *replay) Get(want render.Want) (_ *block.Block, scan bool) {
	if want.After < r.scanUntil || want.Filter == nil || !want.Filter.Narrow() {
		return nil, true
	} else if b := r.usable(r.shown, want); b != nil && want.Form == r.picked.Form {
		return b, false
	} else if !want.Wait {
		return nil, r.picked.Filter == nil
	}
	frames := r.usable(r.frames, want)
	if frames == nil {
		frames = r.pick(want)
	}
	if frames != nil {
		if b, err := render.FromFrames(frames, want.Form, want.After); err == nil {
			r.picked, r.frames, r.shown = want, weak.Make(frames), weak.Make(b)
			return b, false
		}
	}
	r.picked, r.scanUntil = render.Want{}, want.After+scanStride
	return nil, true
}

func (r *replay) usable(held weak.Pointer[block.Block], want render.Want) *block.Block {
	if b := held.Value(); b != nil && want.Filter == r.picked.Filter && b.After <= want.After && want.After < b.Last && b.Redactions >= r.redactions() {
		return b
	}
	return nil
}

// pick returns nil where the scan is to go on. That meets any fault.
func (r *replay) pick(want render.Want) *block.Block {
	s, err := r.held()
	if err != nil || s.lacksWord(time.Now()) || want.After >= s.word.Bounds.Rewritten {
		return nil
	} else if lately, known := r.times.before(s.word.Bounds.NextMicros - recent.Microseconds()); known && want.After >= lately {
		return nil
	} else if !wait.Send(r.ctx, r.searching, struct{}{}) {
		return nil
	}
	defer func() { <-r.searching }()
	frame, err := r.fetch(r.ctx, follow.Span{After: want.After, Last: s.word.Bounds.Rewritten, Selection: r.selection, Filter: want.Filter.Portable()})
	if err != nil {
		return nil
	}
	b, err := frame(work.Replay)
	if err != nil || b.Redactions < r.redactions() {
		return nil
	}
	return b
}
