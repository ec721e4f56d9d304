package plan

import (
	"iter"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/backoff"
)

const (
	// Each move costs a host that is simply down a few quick dials, so they are rare.
	retriesInARound = 20
	// A host that connects promptly after a move was not simply down. It is then kept from the nodes that failed for barredFor.
	promptly, barredFor = 4 * time.Second, time.Hour
	// A reader that was left with no connection that way is given no host for balance for shunnedFor.
	shunnedFor = 5 * time.Minute
)

var (
	retriesIfLively = backoff.Doubling{First: 10 * time.Second, Most: 6 * time.Hour}
	retriesIfQuiet  = backoff.Doubling{First: 5 * time.Minute, Most: 6 * time.Hour}
)

// retrial is what a term knows of a host that may be unreachable only from its reader.
type retrial struct {
	lively  bool           // it has been read in this term, or was sending just before
	read    bool           // in this term
	failing time.Time      // since when with its present reader; zero while it is connected
	failed  []model.NodeID // the readers that it has left since it was last connected
	moved   time.Time
	bar     *bar
}

type bar struct {
	nodes []model.NodeID
	ends  time.Time
}

// retrials finds the hosts and the readers that do not reach each other. The zero value is ready for use.
type retrials struct {
	hosts   map[model.HostID]*retrial
	shunned map[model.NodeID]time.Time // until when
}

// retry moves each host that its reader has long failed to connect to on to the next reader. It then takes the weight
// from each reader that has no connection and has failed where another did not, or may be about to: such a one only looks idle.
func (all *retrials) retry(p *placement, hosts iter.Seq[HostLoad], now time.Time) {
	if all.hosts == nil {
		all.hosts, all.shunned = map[model.HostID]*retrial{}, map[model.NodeID]time.Time{}
	}
	connected, onTrial, outdone := map[model.NodeID]bool{}, map[model.NodeID]bool{}, map[model.NodeID]bool{}
	leftAwake, leftDormant := retriesInARound, retriesInARound // the dormant ones can fill every round for hours
	for h := range hosts {
		left := &leftAwake
		if h.Dormant {
			left = &leftDormant
		}
		r := all.hosts[h.ID]
		if r == nil {
			r = &retrial{lively: h.Cost >= quietCost}
			all.hosts[h.ID] = r
		}
		switch {
		case h.Reach == Connected:
			if len(r.failed) > 0 && now.Sub(r.moved) <= promptly {
				for _, id := range r.failed {
					outdone[id] = true
				}
				r.bar = &bar{slices.Compact(slices.Sorted(slices.Values(append(r.failed, r.bars(now)...)))), now.Add(barredFor)}
			}
			r.lively, r.read, r.failing, r.failed, connected[h.Node] = true, true, time.Time{}, nil, true
		case h.Reach == Unknown, h.Reach == Dialling && !r.read:
		case r.failing.IsZero():
			r.failing = now
		case *left > 0 && now.Sub(r.failing) >= r.patience():
			if to := p.readerAfter(h.Node); to != nil {
				p.give(h, to)
				r.failing, r.failed, r.moved, *left = time.Time{}, append(r.failed, h.Node), now, *left-1
			}
		}
		if id := r.suspect(h.Node, now); id != 0 {
			onTrial[id] = true
		}
	}
	for _, r := range p.readers {
		switch {
		case connected[r.id]:
			delete(all.shunned, r.id)
		case outdone[r.id]:
			all.shunned[r.id] = now.Add(shunnedFor)
		}
		if !connected[r.id] && onTrial[r.id] || now.Before(all.shunned[r.id]) {
			r.weight = 0
		}
	}
}

// suspect returns the first reader to fail with a host that was being read, until the next has had its chance, or else 0.
func (r *retrial) suspect(reader model.NodeID, now time.Time) model.NodeID {
	switch {
	case r.read && len(r.failed) == 0 && now.Sub(r.failing) <= r.patience():
		return reader
	case r.read && len(r.failed) == 1 && now.Sub(r.moved) <= promptly:
		return r.failed[0]
	}
	return 0
}

func (r *retrial) patience() time.Duration {
	if r.lively {
		return retriesIfLively.After(len(r.failed) + 1)
	}
	return retriesIfQuiet.After(len(r.failed) + 1)
}

// bars returns the nodes that the host is not to be given to for balance.
func (r *retrial) bars(now time.Time) []model.NodeID {
	if r == nil || r.bar == nil || now.After(r.bar.ends) {
		return nil
	}
	return r.bar.nodes
}

// readerAfter returns the next in turn that can take a host, or nil.
func (p *placement) readerAfter(id model.NodeID) *reader {
	at := slices.IndexFunc(p.readers, func(r *reader) bool { return r.id == id })
	if at < 0 {
		return nil
	}
	for _, r := range slices.Concat(p.readers[at+1:], p.readers[:at]) {
		if r.free() > 0 && r.weight > 0 {
			return r
		}
	}
	return nil
}
