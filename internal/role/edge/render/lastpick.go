package render

import (
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// LastPick is the last batch that was picked for one filter and shard, which serves the next consumer who is at the same place.
// It holds blocks, and hears of no redaction, so it must last only a moment. The zero value is empty.
type LastPick struct {
	key   pickKey
	batch block.Batch
}

type pickKey struct {
	form  Form
	start Start
	from  block.Bookmark
	limit int
}

// Forget empties it, for another filter or shard.
func (m *LastPick) Forget() { m.key = pickKey{} }

// FillUntil is Fill with no I/O, which stops with the block that has a seq.
func (s *Stream) FillUntil(batch *block.Batch, blocks Blocks, until model.Seq, last *LastPick) error {
	key := pickKey{form: s.Form, from: batch.End(), limit: batch.Limit}
	if key.from.Through < s.Start.Head {
		key.start = s.Start
	}
	// A large message may have to be read again, by the reader that found it.
	if key == last.key && last.batch.End().Through >= until && last.batch.Pins == 0 {
		batch.Copy(&last.batch)
		return nil
	}
	err := s.Fill(batch, func(want Want) (*block.Block, error) {
		want.Wait = false
		if want.After >= until {
			return nil, nil
		}
		return blocks(want)
	})
	last.key = key
	last.batch.Copy(batch)
	return err
}
