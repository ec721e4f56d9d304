package ingest

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/ingest/triage"
)

// charges returns what a batch must tell the sequencer of the disk that its hosts have used: those of its items, and any others.
func (s *submitter) charges(items []*triage.Item, others ...*host) (charges []model.HostCharge) {
	q, now := s.loop.queue, time.Now()
	note := func(h *host) {
		if use, due := q.Unrecorded(&h.lane, now); due {
			charges = slices.DeleteFunc(charges, func(c model.HostCharge) bool { return c.Host == h.id && c.Assignment == h.assignment })
			charges = append(charges, model.HostCharge{Host: h.id, Assignment: h.assignment, Bytes: use.Bytes, Recent: use.Recent})
		}
	}
	q.Lock()
	defer q.Unlock()
	for _, it := range items {
		if it.Err == nil {
			h := it.Source.Reader().(*host)
			h.lane.Pack(it)
			note(h)
		}
	}
	for _, h := range others {
		note(h)
	}
	return charges
}
