package edge

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// Newest is the seq of the last event that the edge has taken from the live feed.
func (e *Edge) Newest() model.Seq { return e.feed.Check(time.Now()).Last }
