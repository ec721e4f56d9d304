package upkeep

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// One look into a carried guide spares the search of a whole run of segments. So an erasure first goes through the
// guides, once. Any segment that they do not clear, for whatever reason, is then searched by itself.

// clearance is which parts of a carrier the guides have cleared.
type clearance uint8

const (
	ownEvents clearance = 1 << iota
	carriedGuide
)

// NextGuides returns carriers for a store to consult.
func (e *Erasure) NextGuides(s State) (carriers []model.Segment) {
	for carrier := range s.SegmentsOf(storage.Carriers, e.consulted) {
		if carrier.After >= e.target.Through || len(carriers) == control.MaxPage {
			break
		}
		carriers, e.consulted = append(carriers, carrier), carrier.Last
	}
	return carriers
}

// Consulted takes what guides say of the accounts of the first so many redactions.
func (e *Erasure) Consulted(s State, redactions uint64, found []control.Sightings) {
	if redactions == 0 || redactions != e.target.Made {
		return
	}
	for _, sightings := range found {
		carrier := segmentAfter(s, sightings.Carrier.Last-1)
		if carrier.ID != sightings.Carrier.ID {
			continue
		}
		if len(sightings.Seqs) == 0 {
			e.clear(&carrier, carriedGuide)
		}
		for segment := range s.SegmentsAbove(carrier.Carried.After) {
			if segment.Last > carrier.Carried.Last {
				break
			}
			holds := func(seq model.Seq) bool { return segment.After < seq && seq <= segment.Last }
			if segment.After >= carrier.Carried.After && !slices.ContainsFunc(sightings.Seqs, holds) {
				e.clear(&segment, ownEvents)
			}
		}
	}
}

func (e *Erasure) clear(s *model.Segment, part clearance) {
	if s.Carried != nil && s.Carried.Place.Exists() {
		if e.cleared[s.ID] |= part; e.cleared[s.ID] != ownEvents|carriedGuide {
			return
		}
	}
	if _, searched := e.matches[s.ID]; !searched {
		e.matches[s.ID] = false
	}
}
