package hosts

import (
	"iter"

	"driftwood.example/driftwood/internal/cluster/model"
)

func (h *Row) unlisted() bool {
	return h.Admission == admitted && (!h.Swept || h.Partial) && !h.banned()
}

// UnlistedHosts yields those that may have accounts which the relay does not know.
func (q Queries) UnlistedHosts(after model.HostID) iter.Seq[model.Host] {
	return func(yield func(model.Host) bool) {
		q.m.rows(after, 1, noEnd)(func(h *Row) bool { return !h.unlisted() || yield(h.export(q.m.Totals.Now)) })
	}
}
