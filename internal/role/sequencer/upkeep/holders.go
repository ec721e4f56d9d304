package upkeep

import (
	"errors"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// After a jump any store may have events in files that the catalog does not list.

// absentStores are those that have not returned since a restore, while the window has events from before it.
func absentStores(summary *state.Summary) model.AwaitedStores {
	if summary.Bounds.Trimmed >= summary.RestoredHead {
		return nil
	}
	return summary.Awaited
}

// unheard names a store that may have such files, and has not said so.
func (l *Leader) unheard(summary *state.Summary) error {
	members := summary.View.Nodes
	if absent := absentStores(summary); len(absent) > 0 {
		return fmt.Errorf("some events cannot be read, and the store %s has not returned since the restore: %s", absent[0].Addr, absent[0].Advice())
	}
	for _, n := range members {
		if l.hasFiles(n) && n.Down && !n.WrittenOff && summary.MayHaveUnknown() {
			return fmt.Errorf("some events cannot be read, and the store %s may have them: start it or, if it is lost for good, run cluster drain on it", n.Addr)
		}
	}
	if !slices.ContainsFunc(members, func(n model.Node) bool { return n.Roles.Has(model.Store) }) {
		return errors.New("some events cannot be read, and no store has joined yet")
	}
	return nil
}

// OrphansOn counts the files of a member that the catalog does not list, and without which events could be lost.
func (l *Leader) OrphansOn(n model.Node) int {
	summary := l.State.Summary()
	if n.Draining && !n.WrittenOff && l.hasFiles(n) && summary.MayHaveUnknown() && !l.plans.hasTold(n.ID) {
		return 1 // until it has told this leader
	}
	o, files := &l.orphans, map[model.ExtentID]bool{}
	for _, b := range l.bequests(n) {
		files[b.ID] = true
	}
	o.mu.RLock()
	defer o.mu.RUnlock()
	for _, run := range o.offers[n.ID] { // which are stale if it is down
		if needed(l.State, &summary.Bounds, &run) || n.Draining && !n.Down { // it is about to be a bequest
			files[run.ID] = true
		}
	}
	for _, file := range o.spared[n.ID] {
		if file.Problem != "" && !n.WrittenOff && awaitsOrphans(&summary.Bounds, file.ID) {
			files[file.ID] = true
		}
	}
	return len(files)
}

// hasFiles also goes by a node's heartbeats, since the state knows no former store before Version5.
func (l *Leader) hasFiles(n model.Node) bool { return n.HasFiles() || l.Vitals(n.ID).Stored > 0 }
