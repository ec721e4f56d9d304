package entries

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/system/places"
)

const (
	// A job holds two files for as long as its entry takes, which can be hours.
	nodeJobs, hostJobs = 256, 32
	// One that gives way begins again later. It does so after jobGrace for an owner of hosts that has fewer, and after longestJob for one that has none.
	jobGrace, longestJob = time.Minute, 30 * time.Minute
)

func newPlaces() *places.Places { return places.NewLasting(nodeJobs, jobGrace, longestJob) }

// takePlace calls giveWay if the job is to end for another's sake.
func (s *Sender) takePlace(h *host, giveWay context.CancelFunc) (leave func(), err error) {
	if err := h.jobs.Acquire(h.ctx, 1); err != nil {
		return nil, err
	}
	place, err := s.places.TakeFor(h.ctx, s.Owner(h.id), giveWay)
	if err != nil {
		h.jobs.Release(1)
		return nil, err
	}
	return func() { place.Leave(); h.jobs.Release(1) }, nil
}
