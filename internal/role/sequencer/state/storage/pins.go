package storage

import (
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Parked commits keep an extent that the window no longer needs for parkTime. If its
// room is wanted they keep it only for parkGrace, in which a gap may close by itself.
const parkTime, parkGrace = time.Hour, 5 * time.Second

// confirmTime is how long after a jump the stores have to show that. A resync then goes on without the commits.
const confirmTime = 2 * time.Minute

// Pin counts the parked commits in an extent.
func (m *Machine) Pin(id model.ExtentID, delta int) {
	if e := m.extents[id]; e != nil {
		e.Pins += delta
		m.changeExtent(e)
	}
}

// RecheckPinned has the stores show again that they hold the parked commits. A lost part of
// the log may have deleted them, and one that is released without its bytes stops the feed.
func (m *Machine) RecheckPinned() {
	for _, e := range m.extents {
		if e.Pins > 0 {
			e.Stores, e.Whole, e.Recheck, e.ReportsDue = e.Holders(), nil, true, m.Totals.Now+reportTime
			m.changeExtent(e)
		}
	}
}

func (e *Row) Unconfirmed() bool { return e != nil && e.Recheck && len(e.Whole) == 0 }

// Missing reports an extent that is gone, or that no store has confirmed in good time.
func (m *Machine) Missing(id model.ExtentID) bool {
	e := m.extents[id]
	return e == nil || e.Unconfirmed() && m.Totals.Now >= e.ReportsDue
}

func (m *Machine) AwaitsStores() bool {
	jumps := m.Totals.Jumps
	return len(jumps) > 0 && m.At.Sub(time.UnixMicro(jumps[len(jumps)-1].UntilMicros)) < confirmTime
}

// Pinned returns, in rising order, the sealed extents up to an id that hold parked commits.
// They may have events that are yet to be rewritten too, as they do again after each release.
func (q Queries) Pinned(through model.ExtentID) (extents []model.ExtentID) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	for e := range q.Catalog().Expiring(0, control.NoEnd) {
		if e.ID <= through && q.m.extents[e.ID].Pins > 0 {
			extents = append(extents, e.ID)
		}
	}
	slices.Sort(extents)
	return extents
}

// Overstayed returns, in rising order, the extents that may be kept no longer for their parked commits, given those whose room is wanted.
func (q Queries) Overstayed(wanted []model.ExtentID) (extents []model.ExtentID) {
	q.m.Mu.RLock()
	defer q.m.Mu.RUnlock()
	for spent := range q.Catalog().Expiring(0, q.m.spentThrough()) {
		e := q.m.extents[spent.ID]
		idle := q.m.Totals.Now - e.Used
		due := idle >= parkTime && !e.isShelf() || idle >= parkGrace && slices.Contains(wanted, e.ID) || q.m.overridesPins(e, pinGrace/2)
		if e.Pins > 0 && due && (!e.Unconfirmed() || !q.m.AwaitsStores()) {
			extents = append(extents, e.ID)
		}
	}
	slices.Sort(extents)
	return extents
}
