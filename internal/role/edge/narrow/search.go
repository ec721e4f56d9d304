package narrow

import (
	"context"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/edge/filter"
)

// search is what a round asks of the guides. It goes by the filter's accounts if that names any, else by its subjects, and else by its collections.
type search struct {
	*Replay
	redactions model.Redactions
	redacted   *assemble.Redacted
}

func (r *Replay) search() (s search, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, readTimeout)
	defer cancel()
	s = search{Replay: r, redactions: r.config.Redactions()}
	s.redacted, err = r.archive.Redacted(ctx, s.redactions)
	return s, err
}

func (s search) wantsTopic(name string) bool {
	return name == segment.AnyTopic || s.filter.Interest(name) == filter.Wanted
}

// accounts returns the shard keys whose every event above after is wanted. Until it is erased, no guide knows that a redacted event has become a takedown.
func (s search) accounts(after model.Seq) []uint32 {
	if s.filter.DIDs() == 0 && s.redacted != nil && after < s.redactions.Through && s.wantsTopic("#account") {
		return s.redacted.Keys()
	}
	return s.filter.Authors().Keys()
}
