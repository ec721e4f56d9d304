package cache

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// Skipper takes a reader of a few accounts past the blocks of segments that have none
// of their events, without reading them. It is not safe for concurrent use.
type Skipper struct {
	assembler *assemble.Assembler
	wanted    func(shardKey uint32) bool
	unwanted  []assemble.Plan
	sifted    model.Seq // the end of the segment that they are in
	done      bool      // the reader has left the segments behind
}

// Skipper returns one for the accounts whose shard keys pass a test.
func (c *Cache) Skipper(wanted func(shardKey uint32) bool) *Skipper {
	return &Skipper{assembler: c.config.Assembler, wanted: wanted}
}

// Skip returns nil if the events that follow after must be read. Otherwise it
// returns a block to pass over, which has no data and only its last event.
func (s *Skipper) Skip(ctx context.Context, after model.Seq) (passed *block.Block) {
	if after >= s.sifted && !s.done {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		s.unwanted, s.sifted, _ = s.assembler.Unwanted(ctx, after, s.wanted) // the read that follows meets any fault
		s.done = s.sifted == after
	}
	for through := after; len(s.unwanted) > 0 && s.unwanted[0].After <= through; s.unwanted = s.unwanted[1:] {
		if b := s.unwanted[0].Block; b.Last > through {
			through = b.Last
			passed = &block.Block{After: after, Last: b.Last, Events: []block.Event{{Seq: b.Last, Time: b.LastTime, Micros: b.LastWall}}}
		}
	}
	return passed
}
