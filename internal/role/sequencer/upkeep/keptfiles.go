package upkeep

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

// missedKept are the kept files that no store has, as the keeper last said. The zero value is a new leader's.
type missedKept struct {
	at           time.Time
	ids, givenUp []model.ExtentID
}

func (m *missedKept) awaited(now time.Time) []model.ExtentID {
	if now.Sub(m.at) > recentLoss {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.ids), func(id model.ExtentID) bool { _, found := slices.BinarySearch(m.givenUp, id); return found })
}

func (m *missedKept) problems(now time.Time) []string {
	if count := len(m.awaited(now)); count > 0 {
		return []string{fmt.Sprintf("no store has %d files of kept records, so backfills fail until their records have been fetched again: "+
			"put the files back or, to give up what their hosts no longer have, run driftwood cluster skip-lost records --yes", count)}
	}
	return nil
}

// MissKept answers control.MissKept.
func (l *Leader) MissKept(_ context.Context, ids *[]model.ExtentID) (*[]model.ExtentID, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := &l.missedKept
	m.at, m.ids = l.Now(), slices.Sorted(slices.Values(*ids))
	m.givenUp = slices.DeleteFunc(slices.Clone(m.givenUp), func(id model.ExtentID) bool { _, missed := slices.BinarySearch(m.ids, id); return !missed })
	return new(m.givenUp), nil
}

func (l *Leader) giveUpKept(ids []model.ExtentID) error {
	if len(ids) == 0 {
		return nil
	} else if _, err := l.Commit(&state.Command{Keep: &storage.KeepCommand{GiveUp: ids}}); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.missedKept.givenUp = slices.Sorted(slices.Values(slices.Concat(l.missedKept.givenUp, ids)))
	return nil
}

// ListStandIns answers control.ListStandIns.
func (l *Leader) ListStandIns(context.Context, *control.None) (*[]control.StandIn, error) {
	var files []control.StandIn
	l.orphans.eachUnknown(l.State.Summary(), func(holder model.Node, file control.OrphanFile) {
		if holder.ID != 0 && !holder.Down || model.IsKeptObject(file.Last) {
			files = append(files, control.StandIn{OrphanFile: file, Store: holder.ID})
		}
	})
	return &files, nil
}

// needsStandIns reports whether a kept file is missing, or may be. A search would delete the unknown ones that have its rows.
func (l *Leader) needsStandIns() bool {
	l.mu.Lock()
	heard := l.hasSurveyed()
	l.mu.Unlock()
	for seqs := (model.SeqRange{Last: control.NoEnd}); ; {
		files := l.State.Kept(control.KeptQuery{SeqRange: seqs}).Files
		if len(files) == 0 || !heard || slices.ContainsFunc(files, func(f control.PlacedFile) bool { return f.Unheld }) {
			return len(files) > 0
		}
		seqs.After = files[len(files)-1].Last
	}
}

// renewUnknown keeps the unknown files from expiring while they may have the only copy of some kept records:
// while a listed file is missing, and until the import that follows has read them.
func (l *Leader) renewUnknown(summary *state.Summary) error {
	retention := l.Retention()
	halfGone := len(summary.Unknown) > 0 && summary.Now-summary.Unknown[0].Since > retention/2
	if !halfGone || summary.Now < time.Duration(l.nextRenewal.Load()) {
		return nil
	}
	l.nextRenewal.Store(int64(summary.Now + retention/10))
	l.mu.Lock()
	lacksObjects := len(l.shortfall().kept) > 0
	l.mu.Unlock()
	if !lacksObjects && !l.State.Kept(control.KeptQuery{}).ImportsAfterLoss() && !l.needsStandIns() {
		return nil
	}
	_, err := l.Commit(&state.Command{Segment: &state.SegmentChange{RenewUnknown: true}})
	return err
}
