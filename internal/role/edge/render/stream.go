package render

import (
	"slices"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// Stream picks one consumer's messages from the shared renderings. It holds no
// block between calls, and is not safe for concurrent use.
type Stream struct {
	Cache   *Cache
	Form    Form // the best that the consumer accepts
	Shard   model.Shard
	Filter  *filter.Filter
	Untimed model.Untimed
	Start   Start

	// followed names the renderings with a deflate context that went into the last
	// batch. The consumer has had all their messages up to its position.
	followed, following []uint64
	collections         []bool
	view                event.View
}

// Start leaves out the records before a time, among the events up to the head at which it
// was asked for. A time in the future thus holds nothing back.
type Start struct {
	Micros int64
	Head   model.Seq
}

func (s Start) admits(ev *block.Event) bool { return ev.Micros >= s.Micros || ev.Seq > s.Head }

// WantsAll reports whether the consumer takes every message.
func (s *Stream) WantsAll() bool { return s.Shard.Of <= 1 && s.Filter.WantsAll() }

// Current is the form that the consumer mostly gets under its present filter.
func (s *Stream) Current() Form {
	form := s.Form
	switch {
	case form.Compression == Zstd:
	case s.Filter.DIDs() > 0: // compressing all events would cost more than its few are worth
		form.Compression = Uncompressed
	case form.Compression == Deflate && !s.WantsAll():
		form.Compression = DeflateEach
	}
	return form
}

// Fill adds to a batch that has just been reset, from blocks that continue from
// its position, until it is full.
func (s *Stream) Fill(batch *block.Batch, blocks []*block.Block) error {
	s.followed, s.following = s.following, s.followed[:0]
	for _, source := range blocks {
		if room, err := s.add(batch, source); !room || err != nil {
			return err
		}
	}
	return nil
}

func (s *Stream) add(batch *block.Batch, source *block.Block) (room bool, err error) {
	if !s.mayWant(source, batch.Position().Through) {
		batch.Pass(source)
		return true, nil
	}
	form := s.Current()
	if form.Compression == Deflate {
		r, err := s.Cache.get(source, form, s.Untimed)
		if err != nil {
			return false, err
		}
		if slices.Contains(s.followed, r.id) || s.startsWith(r, batch.Position()) {
			s.following = append(s.following, r.id)
			return r.addTo(batch, nil), nil
		}
		form.Compression = Uncompressed // until the next block: the consumer lacks this one's context
	}
	if form == (Form{}) {
		return batch.Add(source, s.frameTest(source)), nil
	}
	r, err := s.Cache.get(source, form, s.Untimed)
	if err != nil {
		return false, err
	}
	if form.Records {
		return r.addTo(batch, s.recordTest(r)), nil
	}
	return r.addTo(batch, s.frameTest(source)), nil
}

func (r *rendering) addTo(batch *block.Batch, wanted func(int) bool) (room bool) {
	room = batch.Add(&r.Block, wanted)
	if room && !r.passed.Load() {
		r.passed.Store(true)
	}
	return room
}

// mayWant looks at shard keys alone, so that a block without a wanted account is never rendered.
func (s *Stream) mayWant(source *block.Block, after model.Seq) bool {
	return s.Filter.DIDs() == 0 ||
		slices.ContainsFunc(source.Events[source.FirstAbove(after):], func(ev block.Event) bool { return s.Filter.MayWantKey(ev.ShardKey) })
}

func (s *Stream) startsWith(r *rendering, at block.Position) bool {
	return len(r.Events) == 0 || at.Part == 0 && at.Through < r.Events[0].Seq && s.Start.admits(&r.Events[0])
}

func (s *Stream) frameTest(source *block.Block) func(int) bool {
	if s.WantsAll() {
		return nil
	}
	return func(i int) bool {
		key := source.Events[i].ShardKey
		if !s.Shard.Has(key) || !s.Filter.MayWantKey(key) {
			return false
		}
		// A frame that cannot be read is sent, since a consumer can drop it but not get it back.
		return s.Filter.DIDs() == 0 || s.view.Load(source.Frame(i)) != nil || s.wantsLoaded(key)
	}
}

func (s *Stream) wantsLoaded(key uint32) bool {
	defer func() { s.view = event.View{} }() // it points into the block
	return s.Filter.WantsAccount(key, filter.FingerprintOf(s.view.DID))
}

func (s *Stream) recordTest(r *rendering) func(int) bool {
	if s.WantsAll() && (len(r.Events) == 0 || s.Start.admits(&r.Events[0])) {
		return nil
	}
	s.collections = s.collections[:0]
	for _, name := range r.collections {
		s.collections = append(s.collections, s.Filter.WantsCollection(name))
	}
	return func(i int) bool {
		ev, about := &r.Events[i], &r.subjects[i]
		return s.collections[about.collection] && s.Start.admits(ev) && s.Shard.Has(ev.ShardKey) &&
			s.Filter.WantsSize(int(about.size)) && s.Filter.WantsAccount(ev.ShardKey, about.account)
	}
}

// Prepare starts to render a block that the consumer will soon read, and reports whether to go on.
func (s *Stream) Prepare(source *block.Block) bool {
	form := s.Current()
	return form != (Form{}) && (!s.mayWant(source, 0) || s.Cache.prepare(source, form, s.Untimed))
}

// Reread returns the rest of a large message, from a block that holds its event.
func (s *Stream) Reread(source *block.Block, lost block.Tail, size int) (block.Tail, error) {
	form := s.Current()
	if !lost.Deflated && form.Compression != Zstd {
		form.Compression = Uncompressed
	}
	if form == (Form{}) {
		return source.Tail(lost, size)
	}
	r, err := s.Cache.get(source, form, s.Untimed)
	if err != nil {
		return block.Tail{}, err
	}
	return r.Tail(lost, size)
}
