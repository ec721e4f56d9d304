package render

import (
	"cmp"
	"errors"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// Stream picks one consumer's messages from the shared renderings. It holds no
// block between calls, and is not safe for concurrent use.
type Stream struct {
	Form   Form // the best that the consumer accepts
	Shard  model.Shard
	Filter *filter.Filter
	Start  Start

	topics []filter.Interest
}

// Start leaves out the messages before a time, among the events up to the head at which it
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
	case s.Filter.DIDs()+s.Filter.Subjects().Len() > 0: // compressing all events would cost more than its few are worth
		form.Compression = Uncompressed
	case form.Compression == Deflate && !s.WantsAll():
		form.Compression = DeflateEach
	}
	return form
}

// Want names a block: that in a form which continues from a seq.
type Want struct {
	Form  Form
	After model.Seq
	// Filter lets a block in which it wants no account come in any form, so that it need not be rendered.
	Filter *filter.Filter
	// Wait allows I/O.
	Wait bool
	// InTurn says that the caller has a slot at the cores, and so may not even wait for a rendering.
	InTurn bool
	// Live says that a live consumer waits for it, though it may have become history meanwhile.
	Live bool
}

// Unwanted looks at shard keys alone.
func (w Want) Unwanted(b *block.Block) bool {
	return w.Filter != nil && w.Filter.DIDs() > 0 && nextWithKey(b.Events, b.FirstAbove(w.After), w.Filter.Authors()) == len(b.Events)
}

// Blocks returns a block, or nil if it does not exist yet or would have to be waited for.
type Blocks func(Want) (*block.Block, error)

// One write looks at no more than this.
const maxScanBytes, maxScanBlocks = 6 << 20, 1024

// Fill adds to a batch that has just been reset, until it is full or the next block is not at hand.
func (s *Stream) Fill(batch *block.Batch, blocks Blocks) error {
	for count, size := 0, 0; count < maxScanBlocks && size < maxScanBytes && !batch.Full; count++ {
		b, err := s.add(batch, blocks, Want{Form: s.Current(), After: batch.End().Through, Filter: s.Filter, Wait: count == 0})
		if b == nil || err != nil {
			return err
		}
		size += len(b.Data)
	}
	batch.Full = true
	return nil
}

func (s *Stream) add(batch *block.Batch, blocks Blocks, want Want) (*block.Block, error) {
	b, err := blocks(want)
	switch {
	case b == nil || err != nil:
		return nil, err
	case want.Unwanted(b):
		batch.Pass(b)
		return b, nil
	case want.Form.Compression != Deflate:
	case batch.End().CanInflate(b) && s.startsBefore(b):
	default: // the consumer lacks this block's context, and so gets the rest of it as it is
		last := b.Last
		want.Form.Compression = Uncompressed
		if b, err = blocks(want); b == nil || err != nil {
			return nil, err
		}
		b = b.Until(last)
	}
	if s.WantsAll() && s.startsBefore(b) {
		batch.Add(b, func(i int) int { return i })
	} else {
		batch.Add(b, s.pick(b).next)
	}
	return b, nil
}

// startsBefore reports whether Start leaves out nothing of a block.
func (s *Stream) startsBefore(b *block.Block) bool {
	return len(b.Events) == 0 || s.Start.admits(&b.Events[0])
}

var errNotFound = errors.New("the leader that answered lacks the message that was begun")

// Reread returns a large message again.
func (s *Stream) Reread(blocks Blocks, lost block.Tail) (block.Tail, error) {
	form := s.Current()
	if !lost.Deflated && form.Compression != Zstd {
		form.Compression = Uncompressed
	}
	b, err := blocks(Want{Form: form, After: lost.Start.Through, Wait: true})
	if b == nil || err != nil {
		return block.Tail{}, cmp.Or(err, errNotFound)
	}
	return b.Tail(lost)
}
