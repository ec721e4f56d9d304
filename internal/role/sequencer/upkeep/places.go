package upkeep

import (
	"fmt"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// splitPatience is longer than the nodes take to read a new stamp, or to give up on that.
const splitPatience = 15 * time.Second

// places compares the stamps that the nodes find at the cluster's archive. The zero value is a new leader's. It is safe for concurrent use.
type places struct {
	mu          sync.Mutex
	differSince time.Time
	differ      bool // for longer than a new stamp explains
}

// compare returns the stamp that the nodes which are up find, or why they may not all look at the same place. As many
// stores as sync a batch must find it, or one would be compared with itself. Nodes before Version5 state no stamp.
//
// A node whose looks fail states its last stamp, which any store's start outdates. So that only upholds a difference that has lasted.
func (p *places) compare(view *model.View, archive uint64, access func(model.NodeID) model.ArchiveAccess, now time.Time) (stamp uint64, split string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stores, first := 0, ""
	for _, n := range view.Nodes {
		if n.Down || !n.Roles.ReadsWindow() {
			continue
		}
		found := access(n.ID)
		if n.Roles.Has(model.Store) && found.ID == archive {
			stores++
		}
		switch {
		case found.Pending:
			split = n.Addr + " has yet to reach the bucket"
		case found.Stamp == 0, found.ID != archive && (found.ID != 0 || !p.differ):
		case stamp == 0:
			stamp, first = found.Stamp, n.Addr
		case found.Stamp != stamp:
			if p.differSince.IsZero() {
				p.differSince = now
			}
			p.differ = now.Sub(p.differSince) > splitPatience
			return 0, fmt.Sprintf("%s and %s have different copies of the archive, or one cannot reach it: give every node the same --archive and endpoint", first, n.Addr)
		}
	}
	p.differSince, p.differ = time.Time{}, false
	if stamp != 0 && stores < view.SyncCopies {
		split = "too few stores can read the archive"
	}
	return stamp, split
}

func (l *Leader) comparePlaces() (stamp uint64, split string) {
	summary := l.State.Summary()
	return l.places.compare(summary.View, summary.Archive, func(id model.NodeID) model.ArchiveAccess { return l.Vitals(id).Archive }, l.Now())
}

// splitWarning is "" while a split may be only a store's new stamp on its way. The caller holds mu.
func (l *Leader) splitWarning(split string) string {
	if split == "" {
		l.splitSince = time.Time{}
	} else if l.splitSince.IsZero() {
		l.splitSince = l.Now()
	} else if l.Now().Sub(l.splitSince) > splitPatience {
		return "segments stay on the stores, because " + split
	}
	return ""
}
