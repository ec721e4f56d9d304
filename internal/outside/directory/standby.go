package directory

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/system/work"
)

const (
	// preferGap is how often the first server is tried while another is in use.
	preferGap = time.Minute
	// standbyGap is how often the place at a server that is not in use is moved on.
	standbyGap = 10 * time.Minute
)

// tendStandbys keeps a recent place at each server that is not in use, since every event would wait for the search. It
// goes back to the first once that answers, since the others may be replicas that trail it.
func (f *feedReader) tendStandbys(ctx context.Context, now time.Time) {
	for i, s := range f.sources {
		if s == f.source || s.absent || s.preparing || now.Before(s.prepareAt) || f.newest == 0 && i > 0 {
			continue
		}
		s.preparing, s.prepareAt = true, now.Add(preferGap)
		from, millis := s.at, f.newest-rewind.Milliseconds()
		if s.seekTo != 0 {
			from = position{}
		}
		needed := f.newest != 0 && from.Millis < millis
		go func() {
			at, err := from, s.probe(ctx)
			if err == nil && needed {
				at, err = seek(from, millis, func(after position, count int) ([]entry, error) {
					if err := s.awaitTurn(ctx); err != nil {
						return nil, err
					}
					return s.page(ctx, work.Live, after, count)
				})
			}
			f.send(ctx, func(now time.Time) { f.prepared(s, from, at, err, now) })
		}()
	}
}

// prepared takes the outcome of a search that began at a place.
func (f *feedReader) prepared(s *source, from, at position, err error, now time.Time) {
	if s.preparing = false; err != nil || s == f.source {
		return
	}
	if unmoved := s.at == from || s.seekTo != 0; unmoved && at != from && s.wentBackAt == 0 {
		s.resume(cursor{position: at, Floor: at.Millis}, f.newest)
		s.unsaved, s.seekTo, s.emitted.Seq = true, 0, 0
	}
	if s == f.sources[0] {
		f.use(s)
	} else {
		s.prepareAt = now.Add(standbyGap)
	}
}
