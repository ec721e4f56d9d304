package hosts

import (
	"iter"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// dormantPage is about how many dormant hosts one turn of HostsInTurn has.
const dormantPage = 4096

// Dormancy changes which hosts are dormant. It needs Version6.
type Dormancy struct {
	Begin []model.HostID `cbor:",omitempty"`
	End   []model.HostID `cbor:",omitempty"`
}

func (m *Machine) NoteDormancy(d *Dormancy) {
	for i, id := range slices.Concat(d.Begin, d.End) {
		if h := m.ByID(id); h != nil && h.Admission == admitted && h.Node != 0 {
			m.setDormant(h, i < len(d.Begin))
		}
	}
}

func (m *Machine) setDormant(h *Row, dormant bool) {
	if h.Dormant != dormant {
		h.Dormant = dormant
		m.awake.SetTo(uint(h.ID), !dormant)
		m.changeHost(h)
	}
}

// nextRow returns the first row from an id on that is awake, or lies on a page of ids. It is nil if there is none.
func (m *Machine) nextRow(from, page, pageEnd model.HostID) *Row {
	if page <= from && from < pageEnd {
		return m.ByID(from)
	}
	next, found := m.awake.NextSet(uint(from))
	if from < page && (!found || uint(page) < next) {
		return m.ByID(page)
	} else if !found {
		return nil
	}
	return m.ByID(model.HostID(next))
}

// HostsInTurn is Hosts for work that is done again and again. Of the dormant ones it yields
// only a page, so it costs the same however many they are. Successive turns have successive pages.
func (q Queries) HostsInTurn(turn int) iter.Seq[model.Host] {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	pages := 1 + (len(q.m.hosts)-int(q.m.awake.Count()))/dormantPage
	span := 1 + len(q.m.hosts)/pages
	page := model.HostID(1 + turn%pages*span)
	return q.m.hostsOf(admitted, 0, page, page+model.HostID(span))
}
