package hosts

import (
	"maps"

	"driftwood.example/driftwood/internal/cluster/model"
)

// HostSums are sums over all hosts.
type HostSums struct {
	Hosts                  int
	ByNode                 map[model.NodeID]int
	Accounts, Marked, Held int64
	Unlisted               int64 // hosts
}

// share is what one row adds to them.
type share struct {
	node                   model.NodeID
	accounts, marked, held int32
	admitted, unlisted     bool
}

func (h *Row) share() share {
	return share{h.Node, int32(h.Accounts), int32(h.Marked), int32(h.Held), h.Admission == admitted, h.unlisted()}
}

func (s *HostSums) add(one share, times int) {
	if !one.admitted {
		return
	}
	if s.ByNode[one.node] += times; s.ByNode[one.node] == 0 {
		delete(s.ByNode, one.node)
	}
	s.Hosts += times
	s.Accounts += int64(times) * int64(one.accounts)
	s.Marked += int64(times) * int64(one.marked)
	s.Held += int64(times) * int64(one.held)
	if one.unlisted {
		s.Unlisted += int64(times)
	}
}

// tally has the sums as of each row's last count.
type tally struct {
	sums   HostSums
	shares []share // by ID - 1
}

func (t *tally) count(h *Row) {
	if missing := int(h.ID) - len(t.shares); missing > 0 {
		t.shares = append(t.shares, make([]share, missing)...)
	}
	if last, now := &t.shares[h.ID-1], h.share(); *last != now {
		t.sums.add(*last, -1)
		t.sums.add(now, +1)
		*last = now
	}
}

// recount takes in the rows that have yet to be stored.
func (m *Machine) recount() {
	for h := range m.dirty.settings {
		m.tally.count(h)
	}
	for h := range m.dirty.progress {
		m.tally.count(h)
	}
}

// SumHosts looks only at the rows that have changed.
func (q Queries) SumHosts() HostSums {
	q.m.Mu.Lock()
	defer q.m.Mu.Unlock()
	q.m.recount()
	sums := q.m.tally.sums
	sums.ByNode = maps.Clone(sums.ByNode)
	return sums
}
