package pace

import "driftwood.example/driftwood/internal/cluster/model"

// Priority is a consumer's place in the line of writes, where the lowest seq goes first. So an edge that is short of cores
// keeps its consumers at one place, where they share each block, and none is later than it must be.
//
// Only ground that the edge has cost a consumer counts, or anyone could pass the others with an old cursor.
// It wins the rest back with what they leave. The zero value is ready.
type Priority struct{ own model.Seq }

// Rank takes its position, the rank that was last served, and the head. Live says that it has had the live feed, and has not slipped since.
func (s *Priority) Rank(position, served, head model.Seq, live bool) model.Seq {
	if !live {
		s.own = max(s.own, served-position)
	}
	s.own = max(min(s.own, head-position), 0)
	return position + s.own
}
