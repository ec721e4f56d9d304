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
	// pinnedFor is how long a host stays with a node that reaches it, after another did not.
	pinnedFor = time.Hour
)

var (
	retriesIfLively = backoff.Doubling{First: 10 * time.Second, Most: 6 * time.Hour}
	retriesIfQuiet  = backoff.Doubling{First: 5 * time.Minute, Most: 6 * time.Hour}
)

// retrial is what a term knows of a host that may be unreachable only from its reader.
type retrial struct {
	lively  bool      // it has been read in this term, or was sending just before
	failing time.Time // since when with its present reader; zero while it is connected
	moves   int       // since it was last connected
	pinned  time.Time // until when
}

type retrials map[model.HostID]*retrial

// retry moves each host that its reader has long failed to connect to on to the next reader.
func (all retrials) retry(p *placement, hosts iter.Seq[HostLoad], now time.Time) {
	left := retriesInARound
	for h := range hosts {
		r := all[h.ID]
		if r == nil {
			r = &retrial{lively: h.Cost >= quietCost}
			all[h.ID] = r
		}
		switch {
		case h.Reach == Connected && r.moves > 0:
			*r = retrial{lively: true, pinned: now.Add(pinnedFor)}
		case h.Reach == Connected:
			r.lively, r.failing = true, time.Time{}
		case h.Reach != Failing:
		case r.failing.IsZero():
			r.failing = now
		case left > 0 && now.Sub(r.failing) >= r.patience():
			if to := p.readerAfter(h.Node); to != nil {
				p.give(h, to)
				r.failing, r.moves, left = time.Time{}, r.moves+1, left-1
			}
		}
	}
}

func (r *retrial) patience() time.Duration {
	if r.lively {
		return retriesIfLively.After(r.moves + 1)
	}
	return retriesIfQuiet.After(r.moves + 1)
}

func (all retrials) pins(id model.HostID, now time.Time) bool {
	r := all[id]
	return r != nil && now.Before(r.pinned)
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
