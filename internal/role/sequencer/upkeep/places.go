package upkeep

import (
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// splitPatience is longer than the nodes take to read a new stamp.
const splitPatience = 15 * time.Second

// comparePlaces returns the stamp that the nodes which are up have last found at the cluster's archive, or why they may not all look
// at the same place. As many stores as sync a batch must find it now, or one would be compared with itself. Nodes before Version5 state no stamp.
func (l *Leader) comparePlaces() (stamp uint64, split string) {
	summary, stores, first := l.State.Summary(), 0, ""
	for _, n := range summary.View.Nodes {
		if n.Down || !n.Roles.ReadsWindow() {
			continue
		}
		found := l.Vitals(n.ID).Archive
		if n.Roles.Has(model.Store) && found.ID == summary.Archive {
			stores++
		}
		switch {
		case found.Pending:
			split = n.Addr + " has yet to reach the bucket"
		case found.ID != 0 && found.ID != summary.Archive, found.Stamp == 0:
		case stamp == 0:
			stamp, first = found.Stamp, n.Addr
		case found.Stamp != stamp:
			return 0, fmt.Sprintf("%s and %s have different copies of the archive, or one cannot reach it: give every node the same --archive and endpoint", first, n.Addr)
		}
	}
	if stamp != 0 && stores < summary.View.SyncCopies {
		split = "too few stores can read the archive"
	}
	return stamp, split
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
