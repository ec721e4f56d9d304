package upkeep

import (
	"fmt"

	"driftwood.example/driftwood/internal/cluster/model"
)

// ArchiveReaders compares what the nodes find at their --archive with the cluster's.
//
// The first segment leaves the stores only when all of them can read it, those that are down too.
// From then on a node that cannot is unhealthy, and to wait for it would only fill the stores.
func ArchiveReaders(s State, access func(model.NodeID) model.ArchiveAccess) (status model.ArchiveStatus) {
	summary := s.Summary()
	s.EachSegment(0, func(segment *model.Segment) bool {
		if segment.Archived {
			status.InUse = summary.Archive
		}
		return status.InUse == 0 && summary.Archive != 0
	})
	given, lacking := false, ""
	for _, n := range summary.View.Nodes {
		found := access(n.ID)
		switch given = given || found != (model.ArchiveAccess{}); {
		case !n.Roles.ReadsWindow():
		case found.ID != 0 && found.ID == summary.Archive:
			status.Readable = status.Readable || !n.Down
		case lacking == "" || found.Problem != "":
			lacking = fmt.Sprintf("%s cannot read the archive: %s", n.Addr, found.Fault())
		}
	}
	switch {
	case status.InUse == 0 && given && lacking != "":
		status.Held, status.Warning = true, "segments stay on the stores, because "+lacking
	case status.InUse != 0 && !status.Readable:
		status.Warning = "old events cannot be replayed, because " + lacking
	}
	return status
}
