package entries

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/atproto/export"
	"driftwood.example/driftwood/internal/cluster/model"
)

// An export that a resync has verified waits so long for its #sync. Those that wait have at most
// so many tree nodes between them, each of which takes up to 30 bytes.
const (
	offerLife               = 20 * time.Second
	maxOffers, offeredNodes = 64, 4_000_000
)

// Export is a repository that was downloaded for another purpose.
type Export interface {
	Proved() bool
	Nodes() int
	Records(context.Context) (*export.List, error)
	Close() error
}

type offer struct {
	Export
	copy       *watched
	made       time.Time
	redactions uint64
}

func (o *offer) discard() {
	o.copy.close()
	_ = o.Close() // its files have no names
}

// Expect comes before a download whose records may soon be owed. Its result must be called once, and takes over the export.
func (s *Sender) Expect(id model.HostID, did string) func(Export) {
	w := s.copies.watch(hosted{id, did})
	return func(e Export) {
		o := &offer{Export: e, copy: w, made: time.Now()}
		if left := s.keep(o); left != nil {
			left.discard()
		}
	}
}

// keep returns any offer that is left over.
func (s *Sender) keep(o *offer) *offer {
	s.mu.Lock()
	defer s.mu.Unlock()
	did, nodes := o.copy.did, 0
	for _, other := range s.offers {
		nodes += other.Nodes()
	}
	if !o.Proved() || len(s.offers) >= maxOffers || nodes+o.Nodes() > offeredNodes {
		return o
	}
	o.redactions = s.redactions
	s.offers[did], o = o, s.offers[did]
	return o
}

func (s *Sender) takeOffer(did string) *offer {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.offers, did)
	return s.offers[did]
}

func (s *Sender) dropOffers(unwanted func(*offer) bool) {
	var dropped []*offer
	s.mu.Lock()
	for did, o := range s.offers {
		if unwanted(o) {
			dropped = append(dropped, o)
			delete(s.offers, did)
		}
	}
	s.mu.Unlock()
	for _, o := range dropped {
		o.discard()
	}
}
