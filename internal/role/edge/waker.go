package edge

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/pace"
)

const (
	// maxWakePause is short, since a round of the waker writes nothing.
	maxWakePause = 20 * time.Millisecond
	maxWakeScan  = 8192 // events
)

// waker watches the head for the consumers that want only some accounts. It looks
// each event up once for all of them, and wakes only those that may want it.
type waker struct {
	index  *filter.Index
	pause  func() time.Duration // of the other consumers
	blocks []*block.Block
	owners []uint32
}

func (w *waker) round(seats []*seat, after model.Seq) (ended outcome) {
	events := 0
	anyReader := seats[0].consumer.reader
	ended.later, ended.held = anyReader.Scan(after, func(b *block.Block) bool {
		w.blocks, events = append(w.blocks, b), events+len(b.Events)
		return events < maxWakeScan
	})
	if ended.held {
		w.wake(seats, after)
	}
	clear(w.blocks)
	w.blocks = w.blocks[:0]
	if events < maxWakeScan {
		ended.pause = min(pace.RecordsPause(max(w.pause(), pace.Pause(len(seats)))), maxWakePause)
	}
	return ended
}

func (w *waker) wake(seats []*seat, after model.Seq) {
	byOwner := make(map[uint32]*seat, len(seats))
	for _, s := range seats {
		byOwner[s.consumer.owner()] = s
	}
	passed := block.Progress{Position: block.Position{Through: after}}
	for _, b := range w.blocks {
		for _, ev := range b.Events[b.FirstAbove(passed.Through):] {
			w.owners = w.index.Owners(w.owners[:0], ev.ShardKey)
			for _, owner := range w.owners {
				if s := byOwner[owner]; s != nil {
					s.pass(passed, ev.Seq)
				}
			}
			passed.Through, passed.Time, passed.Micros = ev.Seq, ev.Time, ev.Micros
		}
		passed.Through = b.Last
	}
	for _, s := range seats {
		s.pass(passed, 0)
	}
}

// pass moves the consumer on, and wakes it if it has yet to read the wanted seq.
func (s *seat) pass(passed block.Progress, wanted model.Seq) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.vacant() {
		return
	}
	position := s.consumer.position.Load()
	if passed.Through > position {
		s.consumer.moveTo(passed)
	}
	if wanted > position {
		s.leave(nil)
	}
}
